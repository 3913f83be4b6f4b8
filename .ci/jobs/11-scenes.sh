# Two outages at the planned peak. Each keeps three or four cores busy, and is given ten. The other
# scenes at that rate come too near a deadline on a busy machine: see journal/retrying.md.
# With TLS they miss deadlines: the job "known-deadlines" plays some, and audit/run all.
# A failure names a directory that holds its timeline, logs and data.
#: lane deadlines
#: least 8
out=$(mktemp -d)
go build -tags baddisk -o "$out/verdict" ./cmd/verdict

for workload in far-outage three-return; do
	echo ".ci/judged $out/verdict chaos $workload --out $out/$workload"
done | .ci/together $(($(nproc) / 10))
rm -rf "$out"
