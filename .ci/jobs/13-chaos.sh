# A fixed share of the fault runs in docs/checker.md: the scripted ones, and the
# first seeds. A failure names a directory that holds its timeline, logs and data.
#: lane deadlines
#: least 8
out=$(mktemp -d)
go build -tags baddisk -o "$out/verdict" ./cmd/verdict

scripted=()
for workload in long-cut old-disk rolled-back-machine split hung-at-start; do
	.ci/judged "$out/verdict" chaos "$workload" --watch --out "$out/$workload" >"$out/$workload.txt" 2>&1 &
	scripted+=($!)
done

# The first mostly waits, so it goes on beside the seeds.
status=0
for run in "${scripted[@]:1}"; do wait "$run" || status=1; done
.ci/judged "$out/verdict" chaos --runs 24 --parallel $(($(nproc) / 4)) --duration 15s --out "$out" || status=1

wait "${scripted[0]}" || status=1
cat "$out"/*.txt
((status == 0)) && rm -rf "$out"
