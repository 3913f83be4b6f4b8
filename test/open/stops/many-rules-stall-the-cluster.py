"""
With a retention rule for each of many tenants, a healthy and nearly idle cluster refuses proposals, and calls its own nodes dead, whenever the
rules take a step. Every rule with a period of some days steps at the same instant, on the hour. The script adds a few seconds to
365 days, so that this instant comes soon. The rules' prefixes are empty, and the proposals are for other names.

Promise 4: "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered within two seconds."
Cause: books.Keeper.retain begins the steps of all rules at once. Each has every node run one Advance for each group, and each of those
probes the other seats with all the closed spans so far. So the work grows with the square of the rules.

It behaves if every proposal is answered within 2 s. CONTROL=1 has the rules step half an hour later.
"""
import os, re, threading, time
from bookslib import CONTROL, CutFleet, say
from fleetlib import SetupError, each, main
E = os.environ.get
RULES, NODES = int(E("RULES", 200)), int(E("NODES", 3))

def scene():
    with CutFleet(NODES, 1, 200, threads=4) as f:
        due = int(time.time()) + 15 + RULES // 3
        period = 365 * 86400 + (due + 1800 * CONTROL) % 3600
        each(lambda i: f.must("retention", "set", "--yes", f"tenant-{i}/", f"{period}s"), range(RULES), 6)
        if time.time() > due - 5: raise SetupError("the rules took too long to set")
        say(f"{RULES} rules are set"); time.sleep(due - 5 - time.time())
        calls, nodes = [], f.up()
        def propose(i):
            began = time.time(); answer = f.ask(nodes[i % NODES], f"other/{i}", "v")[0]
            calls.append((began - due, time.time() - began, answer))
        threads = [threading.Thread(target=propose, args=(i,)) for i in range(20 * int(E("SECONDS_", 45)))]
        for t in threads: t.start(); time.sleep(.05)
        for t in threads: t.join()
        for first in range(-5, int(max(calls)[0]), 5):
            part = [c for c in calls if first <= c[0] < first + 5]
            say(f"from {first:+3} s: {sum(c[2] != 'won' or c[1] > 2 for c in part):3} of {len(part)} refused or late; the longest took {max(c[1] for c in part):.2f} s")
        say("peak memory of the nodes, in MiB:", [int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{n.process.pid}/status").read()).group(1)) >> 10 for n in nodes])
        bad = [c for c in calls if c[2] != "won" or c[1] > 2]
        return not bad, f"WRONG: with no fault, {len(bad)} of {len(calls)} proposals were refused or late" if bad else f"all {len(calls)} proposals were answered in time"

main(scene)
