"""
All five nodes are up, ready and idle. A job is run again, and repeats proposals whose slots are decided already. When it has all
its answers, the next proposal for a new slot gets 503, "no majority of its voting replicas answered in time", within milliseconds.

That breaks promise 4: "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered".

Cause: host/asks.go, group.ask, charges every proposal to the flusher's backlog, also one that is answered from a known decision and
writes nothing. Only a flush resets that count. Past 64 MiB, flusher.stalled takes the idle disk for a stalled one, so the replica refuses the
next call (canRunRound), and call.go never asks a replica again that has refused.
CONTROL=1 reads the slots in place of proposing again. SMALL=1 uses values of 16 bytes, and more repeats.
"""
import json, os, time
from corelib import CONTROL, Machines, SetupError, main, now, say
from concurrent.futures import ThreadPoolExecutor

SIZE, SLOTS = (16, 1000) if os.environ.get("SMALL") else (60000, 10)
def scene():
    with Machines(groups=200) as c:
        c.found()
        job = [{"propose": {"slot": "job/%d" % i, "value": "v" * SIZE, "key": "job"}} for i in range(SLOTS)]
        if not all(r.get("propose", {}).get("won") for r in c.batch("a", job)): raise SetupError("the job's slots were not decided")
        again = json.dumps({"calls": [{"read": {"slot": call["propose"]["slot"]}} for call in job] if CONTROL else job})
        def repeat(n):
            for _ in range((66 << 20) // (SLOTS * (SIZE + 256))):
                if c.http(n, "POST", "/v2/batch", again)[0] != 200: raise SetupError("a repeat was refused")
        time.sleep(12)
        refused = 0
        for round in range(6):
            with ThreadPoolExecutor(5) as pool: list(pool.map(repeat, c.names))
            time.sleep(0.1)
            if not c.is_ready(c.names): raise SetupError("a node is not ready")
            began = now(); status, body = c.put("a", "new/%d" % round, "x", "key")
            say("all five are ready and idle; a new proposal gets %d after %.0f ms: %s" % (status, 1000 * (now() - began), body[:250].strip()))
            refused += status == 503
        say("WRONG: %d of 6 were refused" % refused if refused else "all were answered")
        return refused
main(scene)
