"""
A package's `watch` that goes on from a stored cursor is given the same decisions for ever. Its cursor never moves, most decisions never come, `waiting` stays
empty and no error is raised. It takes no fault: the watcher was stopped while it caught up, more was decided meanwhile, and its polls keep opening a new feed.
Any one of these does that, chosen by WHY:
  rate     its identity has a rate limit of 100, as in docs/security.md (the default)
  haproxy  it is behind the shipped HAProxy, with no rate limit and values of 1,000 bytes
  slow     it takes 11 s over each large update, with no rate limit and values of 1,000 bytes

sdk/README.md: "`watch` gives every decision under a prefix, old and new, at least once". internal/server/watch/pages.go: "a client makes progress even
if a load balancer never sends it to one node twice".

Cause: page.full (internal/server/watch/pages.go) ends a new feed's first page after 1.5 s or 15 MiB, even if the cursor has not moved. And watcher.catchUp
(internal/node/feed/catchup.go) first gives all of the cursor's part that is "ahead", with no step that moves the cursor. Under a rate limit, the feed's
own pacing (paceOf) makes admitWatch refuse the next poll with 429, and the package then begins anew at another node.

CONTROL=1 has none of the three.
"""
import os, sdks, sys, time
from clientslib import CONTROL, running, set_up_failed
from cluster import say
os.environ.setdefault("DEPLOY", os.environ.get("VERDICT_SOURCE", ".") + "/deploy")
import balancer

WHY = "" if CONTROL else os.environ.get("WHY", "rate")
FILL = """
results = verdict.Client().propose_many([("payment/%d" % i, "x" * int(sys.argv[3])) for i in range(int(sys.argv[1]), int(sys.argv[2]))], timeout=30)
print(all(isinstance(each, verdict.Decision) for each in results))
"""
FIRST_HALF = """
seen = set()
for update in verdict.Client().watch("payment/"):
    seen.update(d.slot for d in update.decisions)
    if len(seen) > 15_000: break
print(update.cursor)
"""
THE_REST = """
seen, given, began, place, since = set(), 0, time.time(), None, 0
for update in verdict.Client().watch("payment/", cursor=sys.argv[1]):
    before = len(seen); seen.update(d.slot for d in update.decisions); given += len(update.decisions)
    if len(update.decisions) > 5000: print("%4.0f s: %d decisions, of which %d are new; waiting: %r" % (time.time() - began, len(update.decisions), len(seen) - before, update.waiting))
    if update.complete or len(seen) > 70_000: print("complete, with", len(seen)); break
    if update.cursor.split(".")[0] != place: place, since = update.cursor.split(".")[0], given
    if given - since > int(sys.argv[3]): print("STUCK: %d decisions came under one cursor, and %d different ones in all" % (given - since, len(seen))); break
    time.sleep(int(sys.argv[2]) * (len(update.decisions) > 5000))
"""
with running(tls=True, start=False) as c:
    c.client("reports", "--read", "payment/", *(["--rate", "100"] if WHY == "rate" else []))
    with balancer.balancer(c, "haproxy.cfg"):
        reader, endpoints = {"VERDICT_CREDENTIAL": c.dir + "/certs/client-reports.token"}, c.addr("web") if WHY == "haproxy" else c.endpoints
        def fill(first, end):
            if (said := sdks.run("python", FILL, c.endpoints, str(first), str(end), "20" if WHY == "rate" else "1000")) != "True": set_up_failed(said)
        fill(0, 30_000)
        cursor, stopped = sdks.run("python", FIRST_HALF, endpoints, **reader), time.time()
        if " " in cursor: set_up_failed(cursor)
        fill(30_000, 90_000); time.sleep(max(stopped + 11 - time.time(), 0))
        say("the watcher stopped half way through 30,000 decisions, and 60,000 more were made. It goes on from its cursor:")
        print(said := sdks.run("python", THE_REST, endpoints, cursor, *(["11", "60000"] if WHY == "slow" else ["0", "200000"]), limit=150, **reader))
        if "STUCK" in said: say("WRONG: the watcher repeats one page, and never gets the rest of 90,000 decisions"); sys.exit(1)
        if "complete" not in said: set_up_failed("the watcher neither ended nor stuck")
