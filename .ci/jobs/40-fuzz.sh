# A short run of every fuzz target. It is bounded by a count, because a run that
# is bounded by time can fail spuriously as its deadline passes.
git grep -E -o '^func Fuzz\w+' -- '*_test.go' | while IFS=': ' read -r file _ target; do
	echo "$target in $(dirname "$file")"
	go -C "$(dirname "$file")" test -run '^$' -fuzz "^$target\$" -fuzztime 20000x -fuzzminimizetime 100x </dev/null | tail -n 20
done
