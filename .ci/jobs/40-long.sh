# The longer stories about clusters: the tests under the tag "long", but for those of the job "searches".
# Each package gets eight cores.
# cores: 8
# Some tests in test/claims would be skipped without these programs.
for need in strace:strace curl:curl ip:iproute2; do
	command -v "${need%:*}" >/dev/null || { apt-get update -qq && apt-get install -y -qq --no-install-recommends "${need#*:}"; }
done
packages=$(git grep -l -E '^//go:build.* long\b' -- '*_test.go' | xargs -n1 dirname | sort -u | grep -v -E -f .ci/computing)
sed 's|^|.ci/test-long |' <<<"$packages" | .ci/together $(($(nproc) / 8))
