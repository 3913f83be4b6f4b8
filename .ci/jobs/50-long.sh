# The longer searches and fault runs: the tests that exist only under the tag "long".
# Packages take turns, so that a search does not starve a cluster of processor time.
# cores: 8
list() { go test "$@" -list '^Test' | grep '^Test' | sort || true; }

status=0
for package in $(git grep -l -E '^//go:build.* long\b' -- '*_test.go' | xargs -r -n1 dirname | sort -u); do
	tests=$(comm -13 <(list -C "$package") <(list -C "$package" -tags long) | paste -sd'|')
	go test -C "$package" -tags long -timeout 30m -run "^(${tests:-.*})\$" || status=1
done
exit $status
