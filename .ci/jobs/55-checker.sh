# The largest claims of docs/checker.md that fit in a few minutes. The first three are
# proved twice: by the search, and from its certificate by a fresh process.
# cores: 16
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
go build -o "$out/verdict" ./cmd/verdict
check() { "$out/verdict" check --trace "$out/violation.trace" "$@"; }

check --replicas 5 --proposers 3 --crashes 2 --certificate "$out/safe.cert"
"$out/verdict" verify "$out/safe.cert"
check --replicas 5 --proposers 2 --retries 1 --each --crashes 1 --certificate "$out/safe.cert"
"$out/verdict" verify "$out/safe.cert"

check --replicas 5 --proposers 2 --crashes 0 --disk-losses 1 --certificate "$out/safe.cert"
"$out/verdict" verify "$out/safe.cert"

check --replicas 3 --proposers 2 --crashes 0 --disk-losses 1
check --replicas 3 --proposers 2 --crashes 0 --move
check --replicas 3 --proposers 2 --crashes 0 --slots 2
check --replicas 3 --proposers 2 --crashes 0 --forming
check --replicas 3 --proposers 2 --crashes 1 --stateless
