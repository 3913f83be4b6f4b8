"""The scenes of audit/run. Each runs in a folder and a network namespace of its own, and prints its reports as lines of JSON."""
import collections, contextlib, json, os, re, shutil, subprocess, sys, time
from functools import partial
from pathlib import Path

import probes, programs
from cluster import AUDIT, Cluster, address, probe, report, verdict, within


def chaos(*args):
    report(*args, "--tls", "--pin", "--out", ".")


def freeze(seconds, *nodes):
    c = Cluster()
    c.record(seconds=seconds + 35)
    time.sleep(8)
    c.pause(*nodes)
    time.sleep(seconds)
    c.resume(*nodes)
    c.judge()


def put_back(copy, folder):
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(copy, folder)


def restored_with_its_counter():
    """Nodes 0 to 2 decide alone. Node 0 comes back from a backup that holds its counters too, beside the two that missed it all."""
    c, folders = Cluster(), ("data.0", "data.0.counter", "data.0.state")
    c.record(rate=1000)
    time.sleep(3)
    c.kill(3, 4)
    c.pause(0)
    saved = [folder for folder in folders if os.path.exists(folder)]
    for folder in saved:
        shutil.copytree(folder, folder + ".backup")
    c.resume(0)
    time.sleep(4)
    c.pause(1, 2)
    c.kill(0)
    with c.fault("restore", 0):
        for folder in saved:
            put_back(folder + ".backup", folder)
    c.start(0, 3, 4)
    time.sleep(5)
    c.resume(1, 2)
    c.wind_down()
    c.judge()


def all_five_without_their_disks(backup):
    """All five reboot onto copies of a backup, or with their volumes not mounted. Later they get their real disks back."""
    c = Cluster()
    everyone = c.members
    c.record(rate=1000)
    time.sleep(3)
    if backup:
        c.pause(*everyone)
        for i in everyone:
            shutil.copytree(f"data.{i}", f"data.{i}.backup")
        c.resume(*everyone)
    time.sleep(4)
    c.reboot(*everyone)
    with c.fault("wipe", *everyone):
        for i in everyone:
            os.rename(f"data.{i}", f"data.{i}.real")
            if backup:
                shutil.copytree(f"data.{i}.backup", f"data.{i}")
    c.start(*everyone)
    time.sleep(7)
    status, body = c.ask(0, "GET", "/readyz")
    probe("five disks that were all emptied or restored do not vote", status == 503, body)
    c.reboot(*everyone)
    for i in everyone:
        shutil.rmtree(f"data.{i}", ignore_errors=True)
        os.rename(f"data.{i}.real", f"data.{i}")
    c.start(*everyone)
    if not within(12, c.ready):  # each has run elsewhere meanwhile, which docs/failures.md lets cost an operator's word
        print("accepting the loss, which with all five up must lose nothing", file=sys.stderr)
        for i in everyone:
            verdict("node", "accept-loss", "--yes", "--endpoints", address(i), stdout=sys.stderr)
    c.wind_down()
    c.judge()


def reboot_during_a_change(size):
    """Node 2 reboots once some seats have changed hands and others are about to. Of three nodes, one is being
    replaced and is still up. Of five, one is down and a sixth is being added."""
    c, new = Cluster(zones=("",) * size), size
    c.fill(150_000)
    c.endpoints += "," + address(new)
    c.record(rate=1000, recorders=2)
    time.sleep(3)
    if size == 5:
        c.kill(1)
    with c.fault("add", new) if size == 5 else c.fault("replace", 0, to=[new]):
        ended = c.begin_change(new, "", *(["add"] if size == 5 else ["replace", "n0"]))
        assert within(30, lambda: c.status(new))
    voting = lambda: sum(replica["state"] == "voting" for replica in c.status(new).get("replicas") or [])
    moved = within(60, voting, pause=0.005)
    c.reboot(2)
    assert moved, "no seat changes hands"
    print(f"{moved} seats had changed hands before the reboot", file=sys.stderr)
    time.sleep(1)
    c.start(2)
    with c.fault("settle"):
        probe("a change of members ends unaided through one reboot", ended())
    if size == 5:
        c.start(1)
    c.members = [1, 2, new] if size == 3 else [*c.members, new]
    os.environ["VERDICT_ENDPOINTS"] = address(2)
    c.wind_down()
    c.judge()


def upgrade():
    """P61: a cluster of 0.1.0 is upgraded node by node. While the releases are mixed, nodes of both are emptied, rebooted, cut off and frozen, and one goes back."""
    old, new = programs.first_release(), os.environ["VERDICT_BIN"]
    c = Cluster(binary=old)
    c.fill(20_000)
    c.record(rate=1000, recorders=2)

    def run(binary, node, end=c.stop):
        end(node)
        c.binaries[node] = binary
        c.start(node)
        probe("a node of either release becomes ready beside the other", within(40, c.ready), node, binary)

    def empty(node):
        c.kill(node)
        c.wipe(node)

    time.sleep(3)
    run(new, 0)
    run(new, 1, c.kill)
    run(new, 0, empty)
    run(old, 4, empty)
    with c.mute(3):
        time.sleep(1)
        c.kill(2)
        c.binaries[2] = new
        c.start(2)
        time.sleep(0.3)  # it is reading its records for the first time
        c.kill(2)
        c.start(2)
        time.sleep(4)
    run(old, 1)
    run(new, 3, c.reboot)
    c.pause(0)
    time.sleep(3)
    c.resume(0)
    run(old, 4, c.reboot)
    run(new, 1, c.kill)
    c.reboot(*c.members)
    c.binaries[4] = new
    c.start(*c.members)
    c.wind_down()
    c.judge()


def mistyped_data():
    """P47: the three that alone hold some decisions run on empty directories, and then on their real ones. The loss is accepted with all five up."""
    c, three = Cluster(), (0, 1, 2)
    c.record(rate=1000, recorders=2)
    time.sleep(3)
    c.kill(3, 4)
    time.sleep(3)
    c.kill(*three)
    with c.fault("wipe", *three):
        for i in three:
            os.rename(f"data.{i}", f"data.{i}.real")
    c.start(*c.members)
    time.sleep(5)
    probe("three empty disks do not vote", not any(c.ready(i) for i in three))
    c.kill(*three)
    for i in three:
        shutil.rmtree(f"data.{i}")
        os.rename(f"data.{i}.real", f"data.{i}")
    c.start(*three)
    time.sleep(4)
    for i in three:
        verdict("node", "accept-loss", "--yes", "--endpoints", address(i), stdout=sys.stderr)
    probe("an accepted loss lets the groups go on", within(40, c.ready))
    c.wind_down()
    c.judge()


def interrupted_changes():
    """P52: a dead node is replaced by two commands at once, which are killed. Meanwhile a second node dies, and is replaced too."""
    c = Cluster()
    c.fill(50_000)
    c.endpoints += f",{address(5)},{address(6)}"
    c.record(rate=1000, recorders=2)
    time.sleep(3)
    c.kill(0)
    os.environ["VERDICT_ENDPOINTS"] = ",".join(map(address, (2, 3, 4)))
    with c.fault("replace", 0, to=[5]):
        twins = [subprocess.Popen([os.environ["VERDICT_BIN"], "node", "replace", "n0", f"n5={address(5)}"], stdout=sys.stderr) for _ in range(2)]
        assert within(10, lambda: "n5" in verdict("node", "map").stdout)
        for twin in twins:
            twin.kill()
        first = c.begin_change(5, "", "replace", "n0")
    c.kill(1)
    with c.fault("replace", 1, to=[6]):
        second = c.begin_change(6, "", "replace", "n1")
    with c.fault("settle"):
        ended = first(), second()
    c.members, text = [2, 3, 4, 5, 6], verdict("node", "map").stdout
    again = verdict("node", "replace", "n0", f"n5={address(5)}", stdout=sys.stderr).returncode
    probe("a change that is interrupted, repeated or run beside another is made once",
          ended == (True, True) and again == 0 and verdict("node", "map").stdout == text and
          set(re.findall(r'"(n\d)', "".join(re.findall(r"^ +\d+: \[(.*)\]", text, re.M)))) == {f"n{i}" for i in c.members}, ended, again)
    c.wind_down()
    c.judge()


def clock_jumps():
    """P43: the nodes' clocks jump apart, and nodes restart and reboot meanwhile. None goes back by more than the day by which certificates are dated back."""
    c = Cluster(binary=programs.with_a_clock_to_set())
    c.record(rate=1000, recorders=2)
    hour = 3600
    for jumps, end, node in ({0: 720 * hour, 1: -20 * hour}, c.kill, 0), ({0: -20 * hour, 2: hour, 3: 720 * hour}, c.reboot, 1), ({3: -hour, 4: 2}, c.reboot, 3):
        time.sleep(3)
        for i, seconds in jumps.items():
            Path(f"clock.n{i}").write_text(str(seconds))
        time.sleep(3)
        end(node)
        c.start(node)
        probe("a node whose clock has jumped becomes ready", within(20, c.ready), node)
    assert time.strftime("%Y-%m-%d", time.localtime(time.time() + 720 * hour)) in Path("n0.log").read_text(), "the clock did not jump"
    c.wind_down()
    c.judge()


def once():
    """P72, P73: the packages run actions and take them over behind HAProxy, and are killed, while nodes are rebooted, emptied, cut off and frozen."""
    c, sdks = Cluster(), os.environ["VERDICT_SDKS"]
    with c.balancer("haproxy.cfg") as front:
        c.record(rate=500, recorders=1)
        calls = subprocess.Popen([f"{sdks}/python/bin/python", "-B", AUDIT / "once.py", sdks],
                                 env={**os.environ, "VERDICT_ENDPOINTS": front, "VERDICT_CREDENTIAL": "certs/client-web.token"})
        time.sleep(6)
        c.kill(0)
        c.wipe(0)
        c.start(0)
        within(20, c.ready)
        with c.mute(1):
            time.sleep(4)
        c.pause(0, 2, 3)
        time.sleep(3)
        c.resume(0, 2, 3)
        time.sleep(2)
        c.reboot(*c.members)
        c.start(*c.members)
        c.wind_down()
        calls.terminate()
        assert calls.wait() == 0, "once.py failed"
    c.judge()


def packages(balancer=None):
    """The Python, Node and Java packages, and behind a balancer the Go client too, beside the load. The balancers know nodes 0 to 2."""
    c, sdks = Cluster(), os.environ["VERDICT_SDKS"]
    with c.balancer(balancer) if balancer else contextlib.nullcontext(c.endpoints) as front:
        caller = {**os.environ, "VERDICT_ENDPOINTS": front, "VERDICT_CREDENTIAL": "certs/client-web.token"}
        c.record(rate=1000, recorders=2)
        time.sleep(1)
        calls = subprocess.Popen([f"{sdks}/python/bin/python", AUDIT / "packages.py", sdks], env=caller, stdout=open("calls.json", "w"))
        go = balancer and subprocess.Popen([os.environ["VERDICT_BIN"], "chaos", "--endpoints", front, "--clients", "go", "--rate", "200", "--duration", "36s",
                                            "--json", "--out", "out.go"], env=caller, stdout=subprocess.PIPE, text=True)
        time.sleep(6)
        c.kill(0)
        time.sleep(2)
        c.start(0)
        time.sleep(3)
        with c.mute(1):
            time.sleep(8)
        time.sleep(3)
        c.pause(2)
        time.sleep(6)
        c.resume(2)
        time.sleep(7)
        calls.terminate()
        assert calls.wait() == 0, "a package's driver failed"
        if go:
            found = json.loads(go.communicate()[0])
            # This recorder is told of no fault, so it judges safety alone. A balancer's own 502 is no answer of a node's.
            del found["promises"]["every answer is one that the contract allows"]
            print(json.dumps(found), flush=True)
    for recorder in c.recorders:
        recorder.terminate()
    c.judge()
    with open("record.1") as record:
        first, [last] = next(record), collections.deque(record, 1)
    summary = json.loads(last)
    summary["summary"].update(Polls=[], Findings={}, Unsent=0, Decisions=0)
    Path("record.p").write_text(first + Path("calls.json").read_text() + json.dumps(summary) + "\n")
    report("judge", "record.p", "--fault-log", "faults.json", "--out", "out.packages")


def decide(c, node, slots, value):
    for slot in slots:
        assert within(15, lambda: c.ask(node, "PUT", "/v1/slots/" + slot, value)[0] in (200, 201)), "nothing is decided"


def decide_twice():
    """Two of the three that hold some decisions are emptied, and the loss is accepted while the third is away."""
    c, slots = Cluster(), [f"s/{i}" for i in range(20)]
    c.kill(3, 4)
    decide(c, 0, slots, b"first")
    time.sleep(1)
    c.kill(0, 1, 2)
    c.wipe(0, 1)
    c.start(0, 1, 3, 4)
    time.sleep(5)
    for i in 0, 1:
        verdict("node", "accept-loss", "--yes", "--endpoints", address(i), stdout=sys.stderr)
    decide(c, 3, slots, b"second")
    return c, lambda: {c.ask(i, "GET", "/v1/slots/" + slot) for i in c.members for slot in slots}


def conflict():
    """P49: a conflict is found, shown and settled."""
    c, answers = decide_twice()
    c.start(2)
    began = time.time()
    found = within(20, lambda: all(status == 503 and b"conflicting-decisions" in body for status, body in answers()))
    probe("a slot decided twice is found, and answers only 503", found, f"after {time.time() - began:.0f} s")
    metrics = c.ask(0, "GET", "/metrics")[1].decode()
    shown = verdict("status").returncode, verdict("export", "--output", "export").returncode, bool(re.search(r"^verdict_conflicting_slots [1-9]", metrics, re.M))
    probe("a conflict shows in the status, an export and the metrics", shown == (3, 3, True), shown)
    verdict("settle", "--yes", *re.findall(r'(\w+) +value "first"', verdict("conflicts").stdout), stdout=sys.stderr)
    settled = within(15, lambda: answers() == {(200, b"first")})
    c.kill(*c.members)
    c.wipe(3)
    c.start(*c.members)
    probe("a conflict stays settled", settled and within(30, c.ready) and answers() == {(200, b"first")})


def conflict_settled_under_faults():
    """P49: under load, a conflict is settled with a node down, and again while nodes are killed. Then two nodes come back from backups that hold only the withdrawn decisions."""
    c, answers = decide_twice()
    time.sleep(1)
    c.pause(3, 4)
    for i in 3, 4:
        shutil.copytree(f"data.{i}", f"data.{i}.backup")
    c.resume(3, 4)
    c.start(2)
    assert within(30, lambda: all(b"conflicting-decisions" in body for _, body in answers())), "no conflict is found"
    load = subprocess.Popen([os.environ["VERDICT_BIN"], "bench", "peak", "--rate", "500", "--duration", "10m", "--go-client", "--endpoints", c.endpoints,
                             "--credential", "certs/client-audit.pem"], stdout=sys.stderr)
    kept = lambda: re.findall(r'(\w+) +value "first"', verdict("conflicts").stdout)
    decisions = kept()
    c.kill(4)
    probe("a conflict is not settled while one of its nodes is down", verdict("settle", "--yes", "--timeout", "2s", *decisions, stdout=sys.stderr).returncode == 4)
    c.start(4)
    within(20, c.ready)
    told = set()
    for turn, (node, delay) in enumerate([(0, 0.015), (2, 0.025), (3, 0.035), (1, 0.05)]):
        settling = subprocess.Popen([os.environ["VERDICT_BIN"], "settle", "--yes", "--timeout", "1s", *decisions[turn::4]], stdout=sys.stderr)
        time.sleep(delay)
        c.kill(node)
        c.start(node)
        settling.wait()
        within(20, c.ready)
        told |= answers()
    if left := kept():
        verdict("settle", "--yes", *left, stdout=sys.stderr)
    settled = within(15, lambda: answers() == {(200, b"first")})
    c.reboot(3, 4)
    for i in 3, 4:
        put_back(f"data.{i}.backup", f"data.{i}")
    c.start(3, 4)
    within(30, lambda: told.update(answers()) or c.ready())
    within(10, lambda: told.update(answers()))
    probe("a conflict stays settled", settled and answers() == {(200, b"first")} and verdict("status").returncode == 0)
    probe("a withdrawn decision is never told again", (200, b"second") not in told, told)
    load.kill()


def spare_records():
    """P54: seats are handed to a sixth node while the fifth is down."""
    c = Cluster()
    c.fill(5000)
    c.kill(4)
    assert c.begin_change(5, "", "add")()
    spare = lambda: sum(c.status(i)["spare_records"] for i in range(4))
    time.sleep(3)
    before = spare()
    time.sleep(20)
    probe("records that were handed over are kept while a replica is down", spare() == before > 1000, before)
    c.start(4)
    probe("and are deleted once all hold everything", within(90, lambda: spare() == 0))


def zones():
    """P56: six nodes in three zones, of which one is replaced and one more added."""
    c = Cluster(zones=("@x", "@x", "@y", "@y", "@z", "@z"))

    def check():
        text = verdict("node", "map", check=True).stdout
        zone = dict(re.findall(r'name: "(\w+)".*zone: "(\w+)"', text))
        groups = [collections.Counter(zone[name] for name in re.findall(r'"(n\d)', seats)) for seats in re.findall(r"^ +\d+: \[(.*)\]", text, re.M)]
        probe("no zone holds a majority of a group", groups and all(group.total() == 5 and max(group.values()) <= 2 for group in groups))

    check()
    assert c.begin_change(6, "@x", "add")()
    check()
    assert c.begin_change(7, "@x", "replace", "n4")()
    check()
    verdict("node", "remove", "n0", "--timeout", "1m", check=True)
    check()


ALL = "--clients", "all"

# Each name has its group, and what plays it. Callers speak HTTP/1.1 unless the name says otherwise.
SCENES = {
    # The faults behind wrong answers, losses and halts that have been found.
    "restored-with-its-counter.all": ("safety", restored_with_its_counter),
    "all-five-restored.all": ("safety", partial(all_five_without_their_disks, backup=True)),
    "all-five-unmounted.all": ("safety", partial(all_five_without_their_disks, backup=False)),
    "two-rollbacks-long-pause.all": ("safety", partial(chaos, AUDIT / "two-rollbacks-long-pause.json", *ALL)),
    "reboot-during-add.all": ("safety", partial(reboot_during_a_change, 5)),
    "reboot-during-replace.all": ("safety", partial(reboot_during_a_change, 3)),
    **{f"{name}.all": ("safety", partial(chaos, name, *ALL)) for name in ("old-disk", "rolled-back-machine", "blackout", "bad-blocks")},
    "upgrade.all": ("safety", upgrade),
    "mistyped-data.all": ("safety", mistyped_data),
    "interrupted-changes.all": ("safety", interrupted_changes),
    "clock-jumps.all": ("safety", clock_jumps),
    "fresh-seed.all": ("safety", lambda: chaos("--seed", os.environ["FRESH_SEED"], "--rate", 3000, *ALL)),
    "packages": ("clients", packages),
    "packages-nginx": ("clients", partial(packages, "nginx.conf")),
    "packages-haproxy": ("clients", partial(packages, "haproxy.cfg")),
    "packages-once": ("clients", once),
    "conflict": ("probe", conflict),
    "conflict-settled-under-faults": ("probe", conflict_settled_under_faults),
    "doors": ("probe", probes.doors),
    "moved-directory": ("probe", probes.moved_directory),
    "judge": ("probe", probes.judge),
    "removed-node": ("probe", probes.removed_node),
    "fill": ("probe", probes.fill),
    "spare-records": ("probe", spare_records),
    "zones": ("probe", zones),
    # The peak, which tries the deadlines.
    **{name: ("time", partial(chaos, name)) for name in ("frozen-majority", "far-outage", "peak-replace", "regions-power-loss", "three-return", "slow-disks")},
    **{f"seed-{seed}": ("time", partial(chaos, "--seed", seed, "--rate", 3000)) for seed in (1, 3)},
    **{f"frozen-majority.{kind}": ("time", partial(chaos, "frozen-majority", "--clients", kind, "--patience", "10s")) for kind in ("http2", "go")},
    **{f"{name}.all": ("time", partial(chaos, name, *ALL)) for name in ("peak-kill", "peak-two-down", "peak-cut-off", "peak-wipe", "peak-shrink", "regions-cut-off")},
    **{f"{name}.all": ("time", partial(chaos, name, *ALL)) for name in ("surge", "hung-reads", "far-slow-disks", "some-groups-down", "regions-move")},
    "freeze-one-8s.all": ("time", partial(freeze, 8, 0)),
    "freeze-three-8s.all": ("time", partial(freeze, 8, 0, 1, 2)),
    "freeze-three-20s.all": ("time", partial(freeze, 20, 0, 1, 2)),
    # The checker and the simulator, and the tests that rows.py names.
    "replays": ("programs", programs.replays),
    "same-bytes": ("programs", programs.same_bytes),
    "proofs": ("programs", programs.proofs),
    "simulator": ("programs", programs.simulator),
    **{f"tests-{part}": ("tests", partial(programs.tests, part)) for part in programs.PARTS},
}
