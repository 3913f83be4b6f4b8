# The tests of the README's known issues, which are expected to fail: see internal/lab/known.
# Each package gets eight cores. The jobs before this one have installed what the tests need.
# cores: 8
VERDICT_SDKS=$(mktemp -d)
export VERDICT_SDKS
trap 'rm -rf "$VERDICT_SDKS"' EXIT
packages=$(git grep -l -E '^//go:build.*\bknown\b' -- '*_test.go' | xargs -n1 dirname | sort -u | grep -vx test/deadlines)
[[ $packages != *sdk/* ]] || sdk/install-for-tests "$VERDICT_SDKS"
sed 's|.*|go -C & test . -tags known -timeout 15m -run ^TestKnownIssue -v|' <<<"$packages" | .ci/together $(($(nproc) / 8))

# Those about deadlines have the machine to themselves, and share it out in sets of twelve cores.
go test ./test/deadlines -tags known -timeout 15m -v
