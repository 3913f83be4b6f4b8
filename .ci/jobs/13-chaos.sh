# A fixed share of the fault runs in docs/failures.md: the scripted ones, and the
# first seeds. A failure names a directory that holds its timeline, logs and data.
#: lane deadlines
#: least 8
out=$(mktemp -d)
go build -tags baddisk -o "$out/verdict" ./cmd/verdict

scripted=()
for workload in old-disk rolled-back-machine split long-cut hung-at-start; do
	.ci/judged "$out/verdict" chaos "$workload" --out "$out/$workload" >"$out/$workload.txt" 2>&1 &
	scripted+=($!)
done

status=0
.ci/judged "$out/verdict" chaos --runs 24 --parallel $(($(nproc) / 4)) --duration 15s --out "$out" || status=1

for run in "${scripted[@]}"; do wait "$run" || status=1; done
cat "$out"/*.txt
((status == 0)) && rm -rf "$out"
