# A fixed set of seeds must keep every promise, and each planted bug must be found. See docs/simulation.md.
#: lane computing
#: least 8
#: packages ./cmd/simulate ./internal/lab/sim/world
#: files internal/lab/sim/testdata
export GOGC=400 # for the compiler, which builds the simulator again for each bug
out=$(mktemp -d)
go build -o "$out/simulate" ./cmd/simulate
"$out/simulate" --seeds 3000 --dir "$out"

find_bug() {
	local status=0 said
	said=$("$1/simulate" --plant "$2" --seeds 20000 --no-shrink --dir "$1/${2##*/}" 2>&1) || status=$?
	if ((status != 3)); then
		printf '%s\nNOT FOUND: %s\n' "$said" "$2"
		return 1
	fi
	echo "${2##*/}: $(grep -m1 BROKEN <<<"$said")"
}
export -f find_bug
printf '%s\n' internal/lab/sim/testdata/*.diff home-ballot-after-restart every-seat-is-home \
	settle-passes-over-a-paused-seat heir-never-copies-the-old-holder |
	xargs -P 4 -n 1 bash -c 'find_bug "$@"' - "$out"
rm -r "$out"
