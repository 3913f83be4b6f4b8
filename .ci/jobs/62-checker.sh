# The largest claims of docs/checker.md that fit in a few minutes. The first four are
# proved twice: by the search, and from its certificate by a fresh process.
#: lane computing
#: least 16
#: packages ./internal/model/... ./check/...
#: files cmd/verdict/main.go cmd/verdict/check.go cmd/verdict/verify.go cmd/verdict/exit.go cmd/verdict/output.go

# The list above is complete only while the two commands use no other file or package of the program.
go vet cmd/verdict/{check,verify,exit,output}.go
if grep 'verdict-project/verdict/' cmd/verdict/{check,verify,output}.go | grep -v -E '/verdict/(check|internal/model)\b'; then
	echo "add that package to the inputs in $0"
	exit 1
fi

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
go build -o "$out/verdict" ./cmd/verdict

# These proofs leave out runs and renewals, as docs/checker.md and their reports say. The job "ladder" has smaller ones with both.
check() { "$out/verdict" check --runs=false --renewal=false --budget 1h --trace "$out/$$.trace" "$@"; }
certify() { check "$@" --certificate "$out/$$.cert" && "$out/verdict" verify "$out/$$.cert"; }
export out
export -f check certify

# Without these restrictions a proof costs two or three times as much. The first takes them by itself.
cheaper='--restarted --no-joins'
# A new holder dies at any point, and its seat moves on.
dying='--proposers 1 --reads 1 --one-reader --crashes 0 --move --steps --prompt --no-joins'
# Machines go back to snapshots that the others can disprove.
disproved='--proposers 1 --reads 1 --one-reader --crashes 0 --prompt --no-joins --introductions --went-back --cases'

# One search alone leaves many cores idle, but each needs gigabytes. It counts its threads as it starts, and more cores may come later.
GOMAXPROCS=16 .ci/together $((VERDICT_CI_CORES / 10)) <<-END
	certify --replicas 5 --proposers 3 --crashes 2
	certify --replicas 5 --proposers 3 --retries 1 --crashes 0 --prompt --no-joins --cases
	certify --replicas 5 --proposers 2 --retries 1 --crashes 1 $cheaper
	certify --replicas 5 --proposers 2 --crashes 0 --disk-losses 1 $cheaper
	check --replicas 3 --proposers 2 --crashes 0 --disk-losses 1
	check --replicas 3 --proposers 2 --crashes 0 --disk-losses 1 --rehome --prompt
	check --replicas 3 --proposers 2 --crashes 0 --disk-losses 1 --reticent --prompt --no-joins
	check --replicas 3 --proposers 2 --crashes 0 --move
	check --replicas 3 $dying --redirect
	check --replicas 3 $dying --back
	check --replicas 3 --proposers 2 --crashes 0 --slots 2 $cheaper
	check --replicas 3 --proposers 2 --crashes 0 --forming
	check --replicas 5 $disproved --put-back 3
	check --replicas 5 $disproved --put-back 2 --with-memory
	check --replicas 3 --proposers 2 --crashes 1 --stateless
END
