"""
The links of d and e lose a third of their packets. Nodes a, b and c have quick disks and perfect links to each other, and take all the calls, 2,000 a second.
Some of those get 503 after 1.85 s, for as long as the loss lasts. With d and e cut off altogether, none does.

That breaks promise 4, and docs/failures.md: "The two seconds are promised while some majority is at least this quick. The other replicas may be as slow as they like."
The known issues list it only for a majority that is itself impaired, or whose flushes take 150 ms or more.

The likely cause is that of journal/bug-failing-links-on-slow-disks.md: a call gives each lossy replica up to 500 ms (node/call.go, hopeful), and a sound one
then waits a second more after each request of the lossy one's round (host/rivals.go, rivalAtWork), however little time the call has left.
CONTROL=1 drops all their packets. LOSSY names the nodes, and LOSS is in per cent.
"""
import os, time
from corelib import CONTROL, Machines, both, main, now, say, sh
import itertools, threading

LOSSY, LOSS, RATE, SECONDS = os.environ.get("LOSSY", "de"), int(os.environ.get("LOSS", 33)), 2000, 45
def scene():
    with Machines(groups=200) as c:
        c.env["GOMAXPROCS"] = "2"
        sh("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
        c.found()
        c.cut(both(LOSSY, c.names), 100 if CONTROL else LOSS); time.sleep(5)
        serial, missed, threads, began = itertools.count(), [], [], now()
        def send(n):
            slots, sent = ["s/%d" % next(serial) for _ in range(20)], now()
            for slot, r in zip(slots, c.batch(n, [{"propose": {"slot": s, "value": "v" * 16}} for s in slots])):
                if "propose" not in r: missed.append((sent - began, now() - sent, n, slot, next(iter(r.values()), {}).get("detail")))
        for k in range(RATE * SECONDS // 20):
            time.sleep(max(0, began + k * 20 / RATE - now()))
            threads.append(threading.Thread(target=send, args=("abc"[k % 3],))); threads[-1].start()
        [t.join() for t in threads]
        say("%d of %d proposals had no answer, in %d different seconds" % (len(missed), RATE * SECONDS, len({int(m[0]) for m in missed})))
        for m in missed[:3]: say("WRONG: sent at %.1f s, refused after %.2f s by %s: %s: %s" % m)
        return len(missed) >= 3
main(scene)
