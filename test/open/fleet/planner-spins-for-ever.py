"""
The planner goes into an endless loop on the nodes of the control group. Each burns a core and does no more healing until it is restarted, even after all nodes are back.

A node is added, and one that is up is removed: the usual way to swap a machine. Just after a grant, a node dies (two, in groups of five: FIVE=1).
When healing marks the dead node as away, its plan never ends. The dead node then returns, the swap ends, and a spare is added.
Then it dies again, and is never healed, while the status goes on saying what it said before the loop. (Of five, the other restarted node heals it, and the rest spin on.)

Broken: docs/members.md, "A node that has been down for five minutes is marked away in the map, and its seats go to other nodes".

Cause: topology/planner.go, vacate. The group has a granted seat c>f that f cannot claim, and two seats that must move but have no node to go to.
For the dead holder's seat, vacate gives c>f back to c (stalled). For the live holder's seat, it gives it to f again (keeper = s.Node). Each counts as a
move made, so the loop in plan never ends. It runs on the goroutine of members/healer.go: watch, and takes no context.

CONTROL=1 leaves the removal out until the dead node is back.
"""
import os, signal, time
from fleetlib import SetupError, main, wait_for
from memberslib import CONTROL, Members, say, seats

SIZE = 5 if os.environ.get("FIVE") else 3

def cores(nodes):
    used = lambda n: sum(map(int, open(f"/proc/{n.process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    before = [used(n) for n in nodes]; time.sleep(2)
    return {n.name: round((used(n) - b) / 2, 2) for n, b in zip(nodes, before)}

def scene():
    for attempt in range(8):
        with Members([""] * SIZE, groups=20, heal_after="8s") as f:
            old, new = list(f.nodes.values()), f.new("")
            dead, rest = old[:SIZE // 2], old[SIZE // 2:]
            f.fill(1000)
            f.must("node", "add", "--detach", new.spec); f.fetch_map()
            with open(f.path(old[0].name + ".log")) as log:
                f.start([new], serve=False)
                if wait_for(lambda: "version=2 " in log.read(), 15, 0) is None: raise SetupError("no seat was granted")
            # The new node is held for a moment, so that the others die between the grant and its claim.
            new.process.send_signal(signal.SIGSTOP); f.kill(dead); time.sleep(1.5); new.process.send_signal(signal.SIGCONT); time.sleep(1.5)
            givers = {s.split(">")[0] for row in f.map()["placement"].values() for s in row if ">" in s} & {n.name for n in rest}
            if not givers: say("the new node had claimed its seats already; once more"); continue
            leaver = next(n for n in reversed(rest) if givers - {n.name})
            say(f"{[n.name for n in dead]} died just after {new.name} was granted seats of {sorted(givers)}")
            if not CONTROL: say(f.must("node", "remove", "--detach", leaver.name).strip())
            time.sleep(10)
            say("cores in use, with no caller:", cores(f.up()))
            f.start(dead)
            code = f.cli("node", "remove", leaver.name, timeout=30)[0]
            if code != 0: return False, f"WRONG: with every node up, the removal does not end (exit {code})"
            f.kill([leaver]); spare = f.new("")
            f.must("node", "add", "--spare", spare.spec); f.fetch_map(); f.start([spare])
            if f.wait_well(30) is None: return False, "WRONG: with every node up, the cluster is not well"
            say("every node is back, the swap has ended, and there is a spare. Cores in use:", cores(f.up()))
            # The nodes that died have started afresh, so one of those is the next to go.
            victim = dead[0]; f.kill([victim]); f.route(add=[new])
            took = wait_for(lambda: seats(f.map())[victim.name] == 0, 30, .5)
            busy = {name: use for name, use in cores(f.up()).items() if use > .12}
            say("healing says:", f.status()["healing"])
            if took is None: return False, f"WRONG: {victim.name} has been dead for 30 s, heal-after is 8 s, a spare is free, and it has lost no seat; spinning: {busy}"
            return not busy, f"{victim.name} was healed in {took:.0f} s; spinning: {busy}"
    raise SetupError("the moment after a grant was never met")
main(scene)
