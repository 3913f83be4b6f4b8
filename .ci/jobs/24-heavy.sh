# The packages that have heavy tests, again and with those: see internal/lab/heavy. The job "clients" has sdk/conformance,
# and the job "core" internal/core.
#: lane clusters
#: cores 8
#: needs chromium prometheus rsync
git grep -l -E 'internal/lab/heavy"|^//go:build.* heavy' -- '*_test.go' | xargs dirname | sort -u | grep -v -E '^(sdk/conformance$|internal/core/)' |
	sed 's|^|./|' | xargs go test -tags heavy -timeout 15m
