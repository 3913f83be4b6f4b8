# The longer searches and fault runs: the tests that exist only under the tag "long".
# A search takes every core that it can get, and would starve a cluster of processor time.
# So the searches run first, and the clusters afterwards, with eight cores for each package.
# cores: 8
list() { go test "$@" -list '^Test' | grep '^Test' | sort || true; }

# In a package with no such test, the tag makes the ordinary ones larger.
test_long() {
	local tests
	tests=$(comm -13 <(list "./$1") <(list "./$1" -tags long) | paste -sd'|')
	go test "./$1" -tags long -timeout 30m -run "^(${tests:-.*})\$" "${@:2}"
}
export -f list test_long

commands=$(git grep -l -E '^//go:build.* long\b' -- '*_test.go' | xargs -n1 dirname | sort -ur | sed 's/^/test_long /')
crosscheck=check/internal/crosscheck
searching=" ($crosscheck|internal/lab/plant|internal/service/store)\$" # these start no cluster

# The cross-check's many tiny searches queue for the allocator's lock if they share
# a process. So its numbered programs are shared out among ten, by their last digit.
searches() {
	local programs=TestEveryMixOfReductionsAgreesOnRandomPrograms
	grep -E "$searching" <<<"$commands" | sed "\\|$crosscheck|s|\$| -skip $programs|"
	for digit in {0..9}; do
		echo "GOMAXPROCS=4 go test ./$crosscheck -tags long -timeout 30m -run '$programs/$digit\$'"
	done
}

status=0
searches | .ci/together $((3 + $(nproc) / 3)) || status=1
grep -v -E "$searching" <<<"$commands" | .ci/together $(($(nproc) / 8)) || status=1
exit $status
