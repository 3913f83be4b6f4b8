"""With 10,000 groups and two million small slots, each checkpoint makes a healthy node close the connections of all its clients.

A group of over 128 records has 14 kB of sums. A checkpoint holds them three times at once: as they are, encoded for each group
(store/summing.go, settleOlder), and again in the manifest's buffer (store/manifest.go, encode). With the most groups that 'verdict init'
allows, that is 420 MB, and the heap passes 576 MiB. The server takes that for its clients' memory, and closes connections until none is
left (server/edge/watch.go, makeRoom). There is no fault. The load is the planned peak, and two callers of large values who bring checkpoints on sooner.

Promise 4: "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered within two seconds".
CONTROL=1 has the default of 200 groups."""
import os, re, sys, threading, time
from cluster import say
from storelib import Disks
N = "abc"
with Disks(21500, N, 200 if os.environ.get("CONTROL") else int(os.environ.get("GROUPS_", 10000))) as c:
    c.start(N); c.ready(N)
    fill = c.cli("bench", "fill", "--endpoints", ",".join(map(c.addr, N)), "--slots", "1700000", "--go-client", "--duration", "150s")
    if fill.returncode: say("set-up failed:", fill.stderr[-300:]); sys.exit(2)
    say(fill.stdout.splitlines()[0][:40]); time.sleep(15); c.ready(N)
    before, calls, end = [len(c.lines(n, "memory is short")) for n in N], [], time.time() + 45
    def caller(k):
        """Asks each node in turn, with the same key, until one answers."""
        while (began := time.time()) < end:
            slot, cut = "/v1/slots/light/" + os.urandom(8).hex(), 0
            while c.http(N[(k + cut) % 3], "PUT", slot, b"x" * 60000, {"Idempotency-Key": "k"})[0] != 201 and cut < 1000: cut += 1
            calls.append((time.time() - began, cut)); time.sleep(0.03)
    threads = [threading.Thread(target=caller, args=(k,)) for k in range(2)]
    [t.start() for t in threads]
    peak = c.cli("bench", "peak", "--endpoints", ",".join(map(c.addr, N)), "--go-client", "--duration", "40s").stdout
    [t.join() for t in threads]
    for l in peak.splitlines():
        if re.match("whole run|Proposals late|Refused or", l): say("the peak:", l)
    broken, late = sum(cut for _, cut in calls), [round(took, 1) for took, _ in calls if took > 2]
    say("%d calls: %d tries got no answer, and these calls took over 2 s: %s" % (len(calls), broken, late))
    say("'memory is short: closed the clients' connections' was logged", [len(c.lines(n, "memory is short")) - b for n, b in zip(N, before)], "times")
    sys.exit(1 if broken > 3 else 0)
