# The longer stories about clusters: the tests under the tag "long", but for those of the jobs "claims" and "chaos-long", and the packages that only compute.
#: lane clusters
#: cores 8
#: least 8
#: needs strace curl ip releases
packages=$(git grep -l -E '^//go:build.* long\b' -- '*_test.go' | xargs -n1 dirname | sort -u | grep -v -E -f .ci/computing | grep -vx -e test/claims -e internal/lab/chaos)
xargs -n1 echo .ci/test-long <<<"$packages" | .ci/together $((2 + $(nproc) / 8))
