# The tests of docs/known-issues.md, which are expected to fail: see internal/lab/known.
#: lane clusters
#: cores 8
#: least 8
#: needs sdks modules strace curl ip
. .ci/sdks
git grep -l -E '^//go:build.*\bknown\b' -- '*_test.go' | xargs -n1 dirname | sort -u | grep -vx test/deadlines |
	sed 's|.*|go -C & test . -tags known -timeout 15m -run ^TestKnownIssue -v|' | .ci/together $(($(nproc) / 4))
