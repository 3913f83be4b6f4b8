"""After a loss of power that one machine does not survive, no pod passes the chart's readiness probe, though sound groups decide.

Seven nodes run with the chart's flags. All lose power, and six return. The groups of the seventh wait for it, as documented. The other
groups vote again, and decide. But each of the six has some replica in a waiting group, so each fails the probe: the Service
"verdict-clients" has no endpoint, and its callers reach no group at all, nor the 503 that names the cure.

Promise, docs/kubernetes.md: "So the Service still leads to the sound groups while one has stopped."
Cause: internal/node/host/status.go, ready, excuses a stopped group only if this node's replica in it votes. A replica that waits
because its group has stopped fails /votingz.
CONTROL=1 brings all seven back.
"""
import os, re, time
from fleetlib import Fleet, SetupError, each, main
from userlib import detail, say, source


def scene():
    probe = re.search(r"readinessProbe:\s+httpGet: .*path: ([^\s}]+)", open(source("deploy/helm/templates/_node.tpl")).read()).group(1)
    with Fleet(int(os.environ.get("NODES", 7)), int(os.environ.get("ZONES", 3)), flags=["--drain-at-stop"], tls=True, threads=1) as f:
        nodes = list(f.nodes.values())
        f.fill(500)
        f.power_off(nodes)
        f.start(nodes if os.environ.get("CONTROL") else nodes[:-1])
        time.sleep(20)
        answers = {n.name: f.http(n, "GET", probe) for n in f.up()}
        ready = [name for name, (code, _) in answers.items() if code == 200]
        codes = each(lambda i: f.http(f.up()[i % len(f.up())], "PUT", f"/v1/slots/pay/{i}", "x")[0], range(100), 25)
        say("status:", f.cli("status")[1].splitlines()[0])
        say(f"sent straight to the pods, {codes.count(201)} of 100 new slots are decided")
        say(probe, {name: code for name, (code, _) in answers.items()}, detail(answers["n0"][1])[:160])
        if not codes.count(201):
            raise SetupError("no group is sound")
        return bool(ready), f"the Service leads to {ready}" if ready else "BROKEN: sound groups decide, but no pod is ready, so the Service leads nowhere"


main(scene)
