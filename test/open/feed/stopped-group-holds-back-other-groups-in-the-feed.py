"""
While one group has no majority, a running `verdict watch` leaves out some new decisions of the healthy groups, for as long as that outage lasts.
The client leaves a node that says "waiting". What is decided while it changes nodes is left to the catch-up, and that goes through the groups in order and
stops at the first one without a majority. The same holds for what is decided during any restart of the watcher.

docs/feed.md: "`waiting`: why the cursor does not move, such as a group without a majority. New decisions of the other groups still come."
Cause: feed.catchUp.cover retries the stuck group alone (width = 1), and client.watch.progress changes nodes after 5 s, 15 s, 45 s and so on.

It behaves if every decision that a caller was told is printed within 20 s. CONTROL=1 kills two nodes of the group, and not three.
"""
import re, signal, subprocess, threading, time
from bookslib import CONTROL, CutFleet
from fleetlib import SetupError, main, wait_for

def scene():
    with CutFleet(10, 5, 200) as f:
        dead = [f.nodes[name] for name in f.placement()[1][:2 if CONTROL else 3]]
        live, told, stop = [n for n in f.up() if n not in dead], [], threading.Event()
        env = dict(f.environment(), VERDICT_ENDPOINTS=",".join(n.address for n in live))
        p = subprocess.Popen([f.command, "watch", "--progress", "pay/"], env=env, stdout=open(f.path("feed"), "w"))
        try:
            if wait_for(lambda: '"complete"' in open(f.path("feed")).read(), 30) is None: raise SetupError("the feed did not begin")
            f.stop(dead, signal.SIGKILL); time.sleep(2)
            def caller(k):
                for i in range(10 ** 4):
                    if stop.wait(.02): return
                    slots = [f"pay/{k}-{i}-{j}" for j in range(10)]
                    told.extend(s for s, r in zip(slots, f.batch([{"propose": {"slot": s, "value": "v"}} for s in slots], 1)) if r)
            threads = [threading.Thread(target=caller, args=(k,), daemon=True) for k in range(100)]
            for t in threads: t.start(); time.sleep(.015)
            time.sleep(20); stop.set()
            for t in threads: t.join()
            missing = lambda: set(told) - set(re.findall(r'"slot":"(.*?)"', open(f.path("feed")).read()))
            wait_for(lambda: not missing(), 20, 1)
            if not told or p.poll() is not None: raise SetupError("no decisions, or no watcher")
            return not missing(), f"{'WRONG: ' * bool(missing())}{len(missing())} of {len(told)} new decisions of healthy groups were not printed"
        finally: p.kill()

main(scene)
