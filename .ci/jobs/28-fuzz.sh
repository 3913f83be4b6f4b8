# A short run of every fuzz target. It is bounded by a count, because a run that
# is bounded by time can fail spuriously as its deadline passes. It has cores of its own,
# because Go takes a fuzzing process that is slow to answer for one that has hung.
#: lane clusters
#: cores 4
export GOGC=800 # the targets keep almost nothing, and would spend half their time collecting
git grep -E -o '^func Fuzz\w+' -- '*_test.go' | while IFS=': ' read -r file _ target; do
	echo "go test ./$(dirname "$file") -run - -fuzz '^$target\$' -fuzztime 20000x -fuzzminimizetime 100x -parallel $((($(nproc) + 1) / 2)) | tail -n 20"
done | .ci/together $((1 + $(nproc) / 4))
