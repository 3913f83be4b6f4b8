# The longer searches and fault runs: the tests that exist only under the tag "long".
# A search takes every core that it can get, and would starve a cluster of processor time.
# So the searches run first, and the clusters afterwards, with eight cores for each package.
# cores: 8
list() { go test "$@" -list '^Test' | grep '^Test' | sort || true; }

# In a package with no such test, the tag makes the ordinary ones larger.
test_long() {
	local tests
	tests=$(comm -13 <(list "./$1") <(list "./$1" -tags long) | paste -sd'|')
	go test "./$1" -tags long -timeout 30m -run "^(${tests:-.*})\$"
}
export -f list test_long

commands=$(git grep -l -E '^//go:build.* long\b' -- '*_test.go' | xargs -n1 dirname | sort -ur | sed 's/^/test_long /')
searches=' (check/.*|internal/lab/plant|internal/service/store)$' # these start no cluster
status=0
grep -E "$searches" <<<"$commands" | .ci/together 3 || status=1
grep -v -E "$searches" <<<"$commands" | .ci/together $(($(nproc) / 8)) || status=1
exit $status
