# A short run of every fuzz target. It is bounded by a count, because a run that
# is bounded by time can fail spuriously as its deadline passes.
git grep -E -o '^func Fuzz\w+' -- '*_test.go' | while IFS=': ' read -r file _ target; do
	echo "go test ./$(dirname "$file") -run - -fuzz '^$target\$' -fuzztime 20000x -fuzzminimizetime 100x -parallel 8 | tail -n 20"
done | .ci/together $(($(nproc) / 4))
