# A fixed share of the fault runs in docs/failures.md: the scripted ones, and the
# first seeds. A failure names a directory that holds its timeline, logs and data.
# cores: 8
out=$(mktemp -d)
go build -o "$out/verdict" ./cmd/verdict

for workload in long-cut old-disk split rolled-back-machine hung-at-start; do
	echo "$out/verdict chaos $workload --out $out/$workload"
done | .ci/together 2 &
scripted=$!

# Up to 24 seeds. With the two above, each cluster of a large machine has four cores.
cores=$(($(nproc) < 32 ? $(nproc) : 32))
status=0
"$out/verdict" chaos --runs $((3 * (cores / 4))) --parallel $(((cores + 2) / 5)) --duration 15s --out "$out" || status=1

wait "$scripted" || status=1
((status == 0)) && rm -rf "$out"
