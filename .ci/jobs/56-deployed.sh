# A surge and a frozen majority as users meet them: mutual TLS, a core for each node, and Go's stock
# client, offering HTTP/2 and then only HTTP/1.1. No proposal may be late for promise 4, and over HTTP/2
# none may be given up. The surge takes nearly all that the nodes' cores can give, so nothing runs beside it.
# cores: 12
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
go build -o "$out/verdict" ./cmd/verdict

# scene VERSION CORES WORKLOAD [FLAG...]
scene() {
	local report
	report=$(taskset -c "$2" "$out/verdict" bench --deployed --data "$out" --http "$1" "${@:3}") || { echo "$report" && false; }
	echo "$report"
	grep -qx 'Proposals late for promise 4: 0' <<<"$report"
	[[ $1 != 2 ]] || grep -qx 'Refused or timed out: 0' <<<"$report"
}
export out
export -f scene

mapfile -t cores < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
	while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
first=$(IFS=, && echo "${cores[*]:0:12}") last=$(IFS=, && echo "${cores[*]: -12}")

.ci/together 1 <<-END
	scene 2 $first surge
	scene 1.1 $first surge
END
.ci/together $((${#cores[@]} / 12)) <<-END
	scene 2 $first frozen-majority --callers patient
	scene 1.1 $last frozen-majority --callers patient
END
