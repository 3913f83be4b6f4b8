"""Scenes with enough data for checkpoints, merges and shipped tables. Each fault waits until the nodes show that the work which it is to interrupt has begun."""
import concurrent.futures, hashlib, json, os, random, re, shutil, subprocess, sys, threading, time
from collections.abc import Callable, Iterable
from pathlib import Path

from cluster import Cluster, address, probe, verdict, within

MIXED = {"name": "mixed", "why": "Values of all sizes, and callers who go back to old slots.", "seed": 1, "nodes": 5, "phases": [{
    "seconds": 3600, "rate": 500, "racers": {"1": 0.9, "3": 0.098, "40": 0.002}, "race_spread_ms": 2, "same_value_share": 0.1,
    "reads_per_slot": 0.5, "reproposals_per_slot": 0.3, "undecided_reads_per_slot": 0.1, "zipf": 0.5,
    "value_bytes": {"0": 0.01, "32": 0.8, "2048": 0.185, "65536": 0.005}, "names": ["payment/{r}", "batch/{n}"]}]}


def say(*words: object) -> None:
    print(time.strftime("%T"), *words, file=sys.stderr, flush=True)


def record(c: Cluster) -> None:
    Path("mixed.json").write_text(json.dumps(MIXED))
    c.record(recorders=1, workload="mixed.json")
    assert within(30, Path("record.1").exists), "the recorder does not start"
    time.sleep(1)


def metric(c: Cluster, node: int, series: str) -> float:
    """Returns the sum of the series that a pattern matches, or 0 if the node does not answer."""
    return sum(map(float, re.findall(rf"^verdict_{series} (\S+)$", c.ask(node, "GET", "/metrics")[1].decode(), re.M)))


def show_stores(c: Cluster) -> None:
    for i in c.members:
        say(f"n{i}", *(f"{name} {metric(c, i, name):.0f}" for name in ("records", "store_runs", "store_table_bytes", "store_table_written_bytes_total", "copied_records_total")))


class OldSlots:
    """Slots whose names, keys and values follow from their numbers, so that this script needs no record and no judge to check them."""
    BATCH = 200

    def __init__(self, c: Cluster, sizes: tuple[int, ...]) -> None:
        self.c, self.sizes, self.count = c, sizes, 0

    def proposal(self, number: int) -> dict[str, str]:
        digest = hashlib.sha256(str(number).encode()).hexdigest()
        size = self.sizes[number % len(self.sizes)]
        return {"slot": f"{digest[:12]}/old", "key": f"key-{number}", "value": (digest * (size // 64 + 1))[:size]}

    def send(self, node: int, calls: list[tuple[dict, dict]]) -> list[str]:
        """Repeats each call until it is answered, and returns the answers that differ from the result beside the call."""
        wrong, end = [], time.time() + 120
        while calls:
            status, body = self.c.ask(node, "POST", "/v2/batch", json.dumps({"calls": [call for call, _ in calls]}))
            if status == 200:
                results = list(zip(calls, json.loads(body)["results"], strict=True))
                wrong += [f"n{node}: {call!s:.120} got {result!s:.120}" for (call, wanted), result in results if result != wanted and "problem" not in result]
                calls = [call for call, result in results if "problem" in result]
            if calls and time.time() > end:
                raise TimeoutError(f"n{node} has not answered for two minutes: {body[:500]!r}")
            time.sleep(0.1 * bool(calls))
        return wrong

    def run(self, promise: str, jobs: Iterable[tuple[int, int]], call: Callable[[int, dict[str, str]], tuple[dict, dict]]) -> None:
        """Each job is a node, and the first number of the batch that it is sent."""
        def batch(job: tuple[int, int]) -> None:
            node, first = job
            wrong = self.send(node, [call(n // len(self.sizes) + node, self.proposal(n)) for n in range(first, first + self.BATCH)])
            for line in wrong[:3]:
                say("BROKEN:", promise, line)
            os.write(1, json.dumps({"promises": {promise: {"tested": self.BATCH, "broken": len(wrong)}}}).encode() + b"\n")

        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(batch, jobs))

    def decide(self, count: int, nodes: list[int]) -> None:
        jobs = [(nodes[i % len(nodes)], first) for i, first in enumerate(range(self.count, self.count + count, self.BATCH))]
        self.count += count
        self.run("a proposal without a rival wins", jobs, lambda _, p: ({"propose": p}, {"propose": {"value": p["value"], "won": True}}))

    def check(self) -> None:
        """Asks every node about every slot. Each slot meets a read, a late rival and its winner's retry, at different nodes."""
        def call(turn: int, p: dict[str, str]) -> tuple[dict, dict]:
            return [({"read": {"slot": p["slot"]}}, {"read": {"value": p["value"], "decided": True}}),
                    ({"propose": {**p, "key": "rival", "value": "rival"}}, {"propose": {"value": p["value"], "won": False}}),
                    ({"propose": p}, {"propose": {"value": p["value"], "won": True}})][turn % 3]

        self.run("an old slot keeps its value and its winner at every node", [(i, first) for first in range(0, self.count, self.BATCH) for i in self.c.members], call)


def expect_ready(c: Cluster) -> None:
    began = time.time()
    probe("a node with a full store becomes ready unaided", ready := within(90, c.ready), f"after {time.time() - began:.1f} s")
    assert ready, "the next fault could lose data through no fault of the cluster's"


def conclude(c: Cluster, old: OldSlots) -> None:
    c.wind_down()
    show_stores(c)
    c.judge()
    old.check()
    logs = "".join(path.read_text() for path in Path().glob("n*.log"))
    probe("no node panics, or finds a slot decided twice", not re.search(r"^(panic|fatal error):", logs, re.M) and not any(metric(c, i, "conflicting_slots") for i in c.members))


def tables(node: int) -> set[Path]:
    return set(Path(f"data.{node}").glob("store-v*-*/*.sst"))


def damaged() -> list[str]:
    return sorted(path.stem for path in Path().glob("n*.log") if re.search("damaged files aside|copied the logs aside", path.read_text()))


def watch_merges(c: Cluster) -> dict[int, int]:
    """Returns, and keeps up to date, how often each node's number of runs has been seen to fall."""
    merged = dict.fromkeys(c.members, 0)

    def watch(node: int) -> None:
        last = 0.0
        while True:
            runs = metric(c, node, "store_runs") or last
            merged[node] += runs < last
            last = runs
            time.sleep(0.5)

    for i in c.members:
        threading.Thread(target=watch, args=(i,), daemon=True).start()
    return merged


def merges() -> None:
    """Nodes are killed or lose power just after one has begun a table, until all have merged. Then two tables rot, and two disks are put back."""
    c, draw = Cluster(bad_disks=True), random.Random(os.environ["FRESH_SEED"])
    old = OldSlots(c, (0, 32, 500, 4000, 20_000))
    record(c)
    merged = watch_merges(c)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        filling, strikes = pool.submit(old.decide, 40_000, c.members), 0
        while strikes < 12 and not filling.done():
            watched, decided = draw.choice(c.members), metric(c, 0, "records")
            within(60, lambda: filling.done() or metric(c, 0, "records") > decided + 2000)
            before = tables(watched)
            within(60, lambda: filling.done() or tables(watched) - before, pause=0.002)
            struck, end = draw.choice([[watched], [watched, (watched + 1) % 5], c.members]), draw.choice([c.kill, c.lose_power])
            end(*struck)
            say(end.__name__, struck, "at", decided, "records")
            c.start(*struck)
            expect_ready(c)
            strikes += 1
        filling.result()
    c.pause(3, 4)
    for i in 3, 4:
        shutil.copytree(f"data.{i}", f"data.{i}.backup")
    c.resume(3, 4)
    old.decide(10_000, c.members)
    show_stores(c)
    assert within(60, lambda: all(merged.values())), f"some node has merged nothing: {merged}"
    say("merges seen:", merged)
    probe("a kill or a loss of power damages no store", not damaged(), damaged())
    c.kill(0, 1)
    for i in 0, 1:
        for path in tables(i):  # all of them, since a start deletes a table that was being written
            if size := path.stat().st_size:
                with open(path, "r+b") as file:
                    at = draw.randrange(size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)
    with c.fault("wipe", 0, 1):
        pass
    c.start(0, 1)
    probe("a table that has rotted is found and set aside", within(90, lambda: damaged() == ["n0", "n1"]), damaged())
    expect_ready(c)
    c.kill(3, 4)
    with c.fault("restore", 3, 4):
        for i in 3, 4:
            shutil.rmtree(f"data.{i}")
            os.rename(f"data.{i}.backup", f"data.{i}")
    c.start(3, 4)
    expect_ready(c)
    conclude(c, old)


def await_copying(c: Cluster, node: int, records: int) -> None:
    assert within(60, lambda: c.status(node).get("copied", 0) >= records or c.ready(node), pause=0.005), f"n{node} copies nothing"
    status = c.status(node)
    say(f"n{node} has copied {status.get('copied')} records, has {len(tables(node))} tables, and votes in {votes(c, node)} groups")


def votes(c: Cluster, node: int) -> int:
    return sum(replica["state"] == "voting" for replica in c.status(node).get("replicas") or [])


def refills() -> None:
    """Every node is emptied in turn, so that in the end each record has come through a copy. The receiver or its sources fail during each refill."""
    c = Cluster(groups=4, bad_disks=True)  # so that a group fills more than one table
    old = OldSlots(c, (0, 32, 500, 2000, 8000))
    record(c)
    old.decide(30_000, c.members)
    c.kill(3, 4)
    old.decide(10_000, [0, 1, 2])  # only three nodes have these, and two of the three are emptied
    c.kill(0, 1)
    c.wipe(0, 1)
    c.start(0, 1, 3, 4)
    await_copying(c, 0, 15_000)
    c.kill(2)
    time.sleep(3)
    c.start(2)
    expect_ready(c)
    for node, end, struck in (2, c.kill, [2]), (3, c.lose_power, [3]), (4, c.kill, [0, 1, 2, 3]), (0, c.kill, c.members):
        c.kill(node)
        c.wipe(node)
        c.start(node)
        for records in 8000, 22_000:
            await_copying(c, node, records)
            end(*struck)
            c.start(*struck)
        expect_ready(c)
    c.lose_power(*c.members)
    c.start(*c.members)
    expect_ready(c)
    probe("a kill or a loss of power damages no store", not damaged(), damaged())
    conclude(c, old)


def only_copy() -> None:
    """Three nodes decide alone. One of them is emptied or put back, and is refilled while the two that missed those decisions can reach only that node.
    The moment that it votes, the other two of the three are emptied. Whatever its refill left out is then lost for good."""
    c = Cluster(groups=4, bad_disks=True)
    old = OldSlots(c, (0, 32, 100, 1000, 8000))
    record(c)
    for bridge, restored in (0, False), (3, True), (1, False):
        others = [(bridge + i) % 5 for i in range(1, 5)]
        sources, absent = others[:2], others[2:]
        c.kill(*absent)
        old.decide(16_000, [bridge, *sources])
        with c.isolate(sources, absent):
            c.kill(bridge)
            c.wipe(bridge)
            if restored:
                os.rename("data.backup", f"data.{bridge}")
            c.start(bridge, *absent)
            for end in c.kill, c.lose_power:
                await_copying(c, bridge, old.count // 3)
                if (bridge, end) == (0, c.lose_power):  # the next turn puts node 3 back to the middle of this copy
                    c.pause(3)
                    shutil.copytree("data.3", "data.backup")
                    c.resume(3)
                end(bridge)
                c.start(bridge)
            assert within(90, lambda: all(votes(c, i) == 4 for i in (bridge, *absent)), pause=0.002), "the refill does not end"
            c.kill(bridge, *sources)
        say("the nodes that were absent hold", [metric(c, i, "records") for i in absent], "records")
        c.wipe(*sources)
        c.start(bridge, *sources)
        expect_ready(c)
    conclude(c, old)


def granted(c: Cluster, node: int) -> int:
    return len(re.findall(r"n\d+>n\d+", c.administer(node, "/v1/cluster").decode()))


def moves() -> None:
    """Each founding node is replaced in turn. Others fail while the learner copies, at the first grant, and as the new holder begins to vote in a further group."""
    c = Cluster(groups=16, bad_disks=True)
    old = OldSlots(c, (0, 32, 100, 500, 3000))
    old.decide(40_000, c.members)
    c.endpoints = ",".join(map(address, range(10)))
    record(c)
    for leaving, new in enumerate(range(5, 10)):
        others = [i for i in c.members if i != leaving]
        everyone = [*c.members, new]
        end, struck = [(c.kill, [new]), (c.kill, [leaving]), (c.lose_power, [new, others[0]]), (c.kill, everyone), (c.reboot, everyone)][leaving]
        os.environ["VERDICT_ENDPOINTS"] = ",".join(map(address, others))
        with c.fault("replace", leaving, to=[new]):
            ended = c.begin_change(new, "", "replace", f"n{leaving}")
        voting = 0
        for stage, reached in (("copy", lambda: c.status(new).get("copied", 0) > 5000), ("grant", lambda: granted(c, others[-1]) or votes(c, new)),
                               ("vote", lambda: votes(c, new) > min(voting, 15))):
            assert within(90, reached, pause=0.002), f"n{new} does not get to its {stage}"
            seen = f"{granted(c, others[-1])} granted, {(voting := votes(c, new))} voting"
            end(*struck)
            say(end.__name__, struck, f"at the {stage} of n{new}: {seen}")
            c.start(*struck)
        with c.fault("settle"):
            probe("a move ends unaided through a failure at each stage", done := ended(), end.__name__, struck)
        assert done
        c.kill(leaving)
        shutil.rmtree(f"data.{leaving}")
        c.members = [*others, new]
        expect_ready(c)
    conclude(c, old)


def seats_come_and_go() -> None:
    """Nodes are added and removed in turn, so that seats return to nodes that still hold their records or are discarding them. The seed draws the faults."""
    c, draw = Cluster(groups=12, bad_disks=True), random.Random(os.environ["FRESH_SEED"])
    old = OldSlots(c, (0, 32, 100, 500, 3000))
    old.decide(36_000, c.members)
    c.endpoints = ",".join(map(address, range(8)))
    record(c)

    def harass(ended: Callable[[], bool], nodes: list[int]) -> None:
        forgetful = draw.choice(nodes)  # one disk in each change, since a second might leave a group too few
        for _ in range(4):
            time.sleep(draw.uniform(0.02, 0.3))
            within(draw.uniform(0, 2), lambda: granted(c, nodes[0]), pause=0.002)
            struck, fault = draw.sample(nodes, draw.choice([1, 1, 2, 3, len(nodes)])), draw.choice(["kill", "kill", "power", "pause", "wipe", "full"])
            struck = [forgetful] if fault == "wipe" else struck
            say(fault, struck, f"with {granted(c, nodes[0])} granted")
            if fault == "pause":
                c.pause(*struck)
                time.sleep(draw.uniform(0.2, 2.5))
                c.resume(*struck)
            elif fault == "full":
                with c.full_disks(*struck):
                    time.sleep(draw.uniform(0.2, 2.5))
                    c.kill(*struck)  # a node exits if a write fails
                c.start(*struck)
            else:
                (c.lose_power if fault == "power" else c.kill)(*struck)
                if fault == "wipe":
                    c.wipe(*struck)
                c.start(*struck)
        with c.fault("settle"):
            probe("a move ends unaided through faults at random", done := ended())
        assert done, verdict("status").stdout + verdict("node", "map").stdout

    for new in 5, 6, 7:
        with c.fault("add", new):
            ended = c.begin_change(new, "", "add")
            assert within(30, lambda: c.status(new))
        c.members.append(new)
        harass(ended, c.members)
        expect_ready(c)
        time.sleep(draw.uniform(0, 12))
        say("spare records:", [c.status(i).get("spare_records") for i in c.members])
        leaving, everyone = draw.choice(c.members), list(c.members)
        c.members.remove(leaving)
        os.environ["VERDICT_ENDPOINTS"] = ",".join(map(address, c.members))
        with c.fault("remove", leaving):
            verdict("node", "remove", f"n{leaving}", "--detach", check=True)
        harass(lambda: verdict("node", "remove", f"n{leaving}", "--timeout", "1m", stdout=sys.stderr).returncode == 0, everyone)
        expect_ready(c)
        c.kill(leaving)
    conclude(c, old)


def control_group_stopped() -> None:
    """Three of the control group's five nodes die while a tenth node is being added."""
    c = Cluster(zones=("",) * 9, groups=18, bad_disks=True)
    old = OldSlots(c, (0, 32, 100, 500, 3000))
    old.decide(45_000, c.members)
    c.endpoints += "," + address(9)
    record(c)
    control = [int(name[1:]) for name in json.loads(verdict("status", "--json").stdout)["control"]["nodes"]]
    Path("data.9.disk").write_text(json.dumps({"Flush": 200_000_000}))  # or every move may have ended before the kill
    with c.fault("add", 9):
        ended = c.begin_change(9, "", "add")
    moving = re.findall(r"^  0: {(\d)", Path("cluster.yaml").read_text(), re.M)
    *dead, witness = [i for seat, i in enumerate(control) if str(seat) not in moving][:4]
    assert within(90, lambda: granted(c, witness) or votes(c, 9), pause=0.002), "no seat is granted"
    c.kill(*dead)
    Path("data.9.disk").write_text("{}")
    time.sleep(3)
    layout = verdict("node", "map").stdout
    could_move = [group for group, seats in re.findall(r"^ +(\d+): \[(.*)\]", layout, re.M)
                  if (">" in seats or f"\n  {group}: {{" in layout) and sum(f"n{i}" in seats for i in dead) < 2]
    assert could_move, "no move is under way that only the control group holds up:\n" + layout
    before = c.administer(witness, "/v1/cluster")
    say(f"{dead} are dead: {granted(c, witness)} granted, {votes(c, 9)} voting; groups {could_move} could move")
    c.kill(9)
    c.start(9)
    time.sleep(9)
    shown = json.loads(verdict("status", "--json").stdout)["control"]
    probe("with the control group stopped no seat moves, and the status gives the cure", before and c.administer(witness, "/v1/cluster") == before and shown.get("cure"), shown)
    with concurrent.futures.ThreadPoolExecutor(40) as pool:
        statuses = list(pool.map(lambda n: c.ask(witness, "PUT", f"/v1/slots/meanwhile/{n}", b"v")[0], range(40)))
    probe("with the control group stopped other groups decide", set(statuses) == {201, 503}, statuses)
    c.start(*dead)
    with c.fault("settle"):
        probe("a move ends unaided once the control group is back", ended())
    c.members.append(9)
    conclude(c, old)


def overload() -> None:
    """Beside the recorder, 12,000 callers ask as fast as they are answered, until the filters have outgrown their memory. Nodes fail meanwhile."""
    c = Cluster(groups=32, bad_disks=True, flags=("--filter-memory", "1"))
    old = OldSlots(c, (0, 16, 32, 64, 128))
    old.decide(50_000, c.members)
    record(c)
    floods = [subprocess.Popen([os.environ["VERDICT_BIN"], "bench", "flat-mixed", "--endpoints", c.endpoints, "--credential", "certs/client-audit.pem",
                                "--clients", "4000", "--duration", "50s", "--json", *client], stdout=open(f"flood.{i}", "w"))
              for i, client in enumerate((["--http", "frames"], ["--http", "batch"], ["--go-client"]))]
    time.sleep(12)
    refused = sum(metric(c, i, r'requests_total{.*overloaded.*}') for i in c.members)
    for end, struck in (c.kill, [0]), (c.lose_power, [1, 2]):
        end(*struck)
        time.sleep(2)
        c.start(*struck)
        time.sleep(8)
    c.pause(2, 3, 4)
    time.sleep(3)
    c.resume(2, 3, 4)
    for i, flood in enumerate(floods):
        flood.wait()
        found = json.loads(Path(f"flood.{i}").read_text())
        probe("a flood of callers gets no wrong answer", found["wrong"]["count"] == 0, found["decisions"], "decisions", found["wrong"])
    say(f"{refused:.0f} calls were refused before the first fault")
    conclude(c, old)
    outgrown = all(metric(c, i, "store_filter_wanted_bytes") > metric(c, i, "store_filter_limit_bytes") for i in c.members)
    say("the filters want", metric(c, 0, "store_filter_wanted_bytes"), "bytes")
    if outgrown:  # on few cores the floods decide too little for that
        probe("the old slots were checked with filters that had outgrown their memory", True)
    assert refused, "the nodes were not overloaded"
