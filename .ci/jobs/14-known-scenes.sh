# The audit's scenes that show the missed deadlines of docs/known-issues.md, whose causes are in journal/late-after-a-freeze.md.
# Each is late only while a node's core is full, which depends on the machine. They need root.
#: lane deadlines
#: least 12
#: needs ip nft
#: only-in-all
out=$(mktemp -d)
export OUT=$out VERDICT_BIN=$out/verdict
go build -tags baddisk -o "$VERDICT_BIN" ./cmd/verdict

play() {
	local line kind
	line=$(audit/run "$1" | awk -v scene="$1" '$2 == scene') || true # the line has the result
	case ${line%% *} in
	late) kind='EXPECTED FAILURE' ;;
	pass) kind='NOT SHOWN THIS TIME' ;;
	WRONG) echo "$line" && return 1 ;;
	unsure) kind=INCONCLUSIVE ;;
	*) kind='NOT RUN' ;;
	esac
	echo "$kind: ${line:-$1 was not played}" | tr -s ' ' | tee -a "${VERDICT_CI_NOTES:-/dev/null}"
}
export -f play
printf 'play %s\n' freeze-{one-8s,three-20s,three-8s}.all frozen-majority regions-power-loss seed-3 surge.all three-return | .ci/together 3
rm -rf "$out"
