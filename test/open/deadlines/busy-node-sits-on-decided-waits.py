"""
A read that waits is not answered although its slot was decided long ago and the cluster is healthy, for as long as its node has 64 calls at work.
It takes over 64 awaited slots, a cluster of over five nodes, and a short fault in which the news of the decision is lost: here the node stands
still for 5 s. Links of 20 ms each way and 150 callers keep it "busy". With wait=24h the answer can be a day late.

Promise 4: once a majority has been connected for 5 s, answers come within 2 s. And ?wait= "waits that long for a decision".
Cause: Node.remind (node/wait.go) polls nothing on a busy node, and the poll is the only cure for lost news. It does subscribe again, but
receiveWatch wakes the subscriber only for a slot that is sealed, and not for one that is decided already.
CONTROL=1 has 30 callers in place of 150.
"""
import json, re, signal, subprocess, sys, time
from cluster import say
from doorlib import CONTROL, Door, H2, distant, setup_failed

WAITS, CALLERS = 300, 30 if CONTROL else 150
with Door(9620, tls=False, names="abcdefghij", init=["--groups", "40"]) as c, distant(c, 0.02):
    c.up()
    waits = H2(c, "a")
    for i in range(WAITS): waits.open("GET", "/v1/slots/job/%d?wait=1h" % i)
    open(c.dir + "/urls", "w").write("".join("http://%s/v1/slots/other/%d\n" % (c.addr("a"), i) for i in range(5000)))
    load = subprocess.Popen(["h2load", "-D", "55", "-c", "1", "-m", str(CALLERS), "-i", c.dir + "/urls"], stdout=subprocess.PIPE, text=True)
    try:
        waits.pump(3)
        c.procs["a"].send_signal(signal.SIGSTOP); time.sleep(4)
        body = c.http("b", "POST", "/v2/batch", json.dumps({"calls": [{"propose": {"slot": "job/%d" % i, "value": "v"}} for i in range(WAITS)]}))[1]
        if body.count(b'"won":true') != WAITS: setup_failed("not all were decided")
        time.sleep(1); c.procs["a"].send_signal(signal.SIGCONT); c.ready(c.names)
        say("%d slots were decided while node a stood still; all nodes are ready again" % WAITS)
        left = lambda: sum(not s["ended"] for s in waits.streams.values())
        for _ in range(4):
            waits.pump(10, lambda: not left()); say("%d reads still wait for them" % left())
            if not left(): break
        stuck = left()
        if stuck:
            say("the load:", re.search(r"[\d.]+ req/s", load.communicate()[0]).group())
            waits.pump(3); say("3 s after the load has ended, %d wait" % left())
    finally: load.kill(); load.wait()
    sys.exit(1 if stuck else 0)
