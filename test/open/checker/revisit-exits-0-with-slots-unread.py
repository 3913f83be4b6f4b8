"""`verdict bench --revisit` exits 0 if it is stopped early, or its time is up, though most slots were never read and half are missing.

A cluster holds the first 20,000 of 40,000 slots. A whole revisit exits 3. One that gets SIGTERM, as from a job runner, and one that
is given --duration, both exit 0 with "Wrong answers: 0", and say nothing of the slots left. That breaks `verdict bench --help`:
without --rate it checks "all", and "Exit 4: --read-back or --revisit got no answer for some slot". Cause: conclude
(cmd/verdict/bench.go) looks only at report.Missed for a revisit, and a slot that was never asked for is no miss. --read-back
compares its counts. With CONTROL=1 the revisit runs to its end.
"""
import json, signal, subprocess, sys, time
from checkerlib import CONTROL, failed
from cluster import BIN, Cluster, say

HELD, ALL = 20000, 40000
with Cluster(7400, names="abc") as c:
    c.start("abc"); c.ready("abc")
    def bench(slots, *flags):
        return subprocess.Popen([BIN, "bench", "fill", "--endpoints", ",".join(map(c.addr, "abc")), "--prefix", "year1/", "--slots", str(slots), "--json", *flags],
                                cwd=c.dir, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    def result(what, p):
        out, err = p.communicate(timeout=100)
        report = json.loads(out) if out.strip() else {"reads": {"count": 0}, "decisions": 0}
        say("%s: exit %d, %d decided, %d of %d read. %s" % (what, p.returncode, report["decisions"], report["reads"]["count"], ALL, err.strip()))
        return p.returncode, report
    if result("fill", bench(HELD, "--clients", "64", "--callers", "persistent"))[1]["decisions"] != HELD: failed("the fill missed slots")
    if CONTROL:
        codes = [result("a whole revisit", bench(ALL, "--revisit", "--clients", "8"))[0]]
    else:
        stopped = bench(ALL, "--revisit", "--clients", "1")
        time.sleep(0.5); stopped.send_signal(signal.SIGTERM)
        codes = [result("a revisit that got SIGTERM", stopped)[0],
                 result("a revisit whose time was up", bench(ALL, "--revisit", "--clients", "1", "--duration", "200ms"))[0]]
sys.exit(1 if 0 in codes else 0)
