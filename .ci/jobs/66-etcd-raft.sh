# The checker on etcd's Raft. Each release is a module of its own.
#: lane computing
#: least 8
#: needs modules
#: packages ./check/...
#: files examples/etcd-raft
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
for module in v3.6 v3.7; do
	go -C "examples/etcd-raft/$module" build -o "$out/$module" .
done
cd "$out" || exit

# expect CODE TEXT COMMAND... requires an exit code, and some words in the output.
expect() {
	local code=0
	"${@:3}" >output || code=$?
	if ((code != $1)) || ! grep -m1 -- "$2" output; then
		echo "${*:3}: want exit $1 and '$2', got exit $code:" && cat output && return 1
	fi
}

only_reads=(-proposals 0 -heartbeats 0 -crashes 0)
only_crashes=(-proposals 0 -heartbeats 0 -reads 0)
expect 3 'broken:  linearizable reads' ./v3.6
expect 3 'happened again' ./v3.6 -replay violation.trace
expect 4 'not a proof' ./v3.7 "${only_reads[@]}" -samples 2000000
expect 0 'safe, and complete' ./v3.7 "${only_reads[@]}" -reads 0 -elections 1 -samples 0
for version in v3.6 v3.7; do
	expect 3 'broken:  one leader in a term' ./$version "${only_crashes[@]}" -misuse vote
	expect 3 'broken:  one entry at an index' ./$version "${only_crashes[@]}" -misuse append
done
