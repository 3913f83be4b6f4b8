# A fixed set of seeds must keep every promise, and each planted bug must be found. See docs/checker.md.
#: lane computing
#: least 8
#: packages ./cmd/simulate ./internal/lab/sim/world
#: files internal/lab/sim/testdata
export GOGC=400 # for the compiler, which builds the simulator again for each bug
out=$(mktemp -d)
go build -o "$out/simulate" ./cmd/simulate
"$out/simulate" --seeds 2800 --dir "$out"
# Stamps expose most rollbacks at once, so the defences behind them need seeds without.
"$out/simulate" --seed 2801 --seeds 200 --dir "$out" --mixed-stamps
# The seven kinds of call take the seeds in turn.
"$out/simulate" --seeds 70 --dir "$out" --overload
"$out/simulate" --seeds 32 --dir "$out" --overload --plant internal/lab/sim/testdata/draws/overloads-of-proposals.diff
# This diff is no bug: it gives every seed a cut during a partial partition.
"$out/simulate" --seeds 400 --dir "$out" --plant internal/lab/sim/testdata/draws/one-way-cuts.diff
# Nor is this: it has most seeds regroup, which hardly any other does.
"$out/simulate" --seeds 120 --dir "$out" --plant internal/lab/sim/testdata/draws/regrouping.diff
# Nor this: rivals race on slow disks, across a cut link or with a distant node.
"$out/simulate" --seeds 20 --dir "$out" --plant internal/lab/sim/testdata/draws/duels.diff

# Some bugs take a thousand seeds to find. So the seed that last found one is tried first, and then all in order.
export lucky=${XDG_CACHE_HOME:-$HOME/.cache}/verdict-ci/seeds
mkdir -p "$lucky"
find_bug() {
	local status=0 said name=${2##*/} plant
	plant=("$1/simulate" --plant "$2" --mixed-stamps --no-shrink --dir "$1/$name")
	[[ ! -s $lucky/$name ]] || said=$("${plant[@]}" --seed "$(<"$lucky/$name")" 2>&1) || status=$?
	((status == 3)) || said=$("${plant[@]}" --seeds 20000 2>&1) || status=$?
	if ((status != 3)); then
		printf '%s\nNOT FOUND: %s\n' "$said" "$2"
		return 1
	fi
	sed -n 's/^seed \([0-9]*\): BROKEN: .*; history .*/\1/p' <<<"$said" >"$lucky/$name"
	echo "$name, in $SECONDS s: $(tail -n 1 <<<"$said")"
}
export -f find_bug
printf '%s\n' internal/lab/sim/testdata/*.diff home-ballot-after-restart every-seat-is-home \
	settle-passes-over-a-paused-seat new-holder-never-copies-the-old-holder equal-claims-do-not-tie restarted-new-holder-claims behind-source-taken-for-empty \
	old-pages-outlast-a-new-doubt |
	xargs -P 4 -n 1 bash -c 'find_bug "$@"' - "$out"
rm -r "$out"
