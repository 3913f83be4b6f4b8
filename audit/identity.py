"""Scenes in which a machine, a disk or a whole cluster could pass for another: spares, founding, recovery, the lasting counter and exports."""
import base64, concurrent.futures, itertools, json, os, re, shutil, subprocess, sys, threading, time
from pathlib import Path

from cluster import Cluster, address, probe, verdict, within

SLOTS = [f"kept/{i}" for i in range(50)]


def cluster_id() -> str:
    return re.findall(r'^cluster: "(\w+)"', Path("cluster.yaml").read_text(), re.M)[0]


def count(promise: str, tested: int, wrong: list) -> None:
    print(promise, tested, wrong[:10], file=sys.stderr)
    print(json.dumps({"decisions": tested, "promises": {promise: {"tested": tested, "broken": len(wrong)}}}), flush=True)


def change_machine(node: int, leaving: str, coming: str) -> None:
    """Puts away a stopped node's disk and both its counters, and gives it those of another machine. One that has never run has none."""
    for folder in f"data.{node}", f"data.{node}.counter", f"data.{node}.state":
        for old, new in (folder, f"{folder}.{leaving}"), (f"{folder}.{coming}", folder):
            if os.path.exists(old):
                os.rename(old, new)


def propose(c: Cluster, node: int, value: str, slots: list[str] = SLOTS) -> set[tuple[int, bytes]]:
    return {c.ask(node, "PUT", "/v1/slots/" + slot, value, {"Idempotency-Key": value}) for slot in slots}


def win(c: Cluster) -> None:
    assert within(30, lambda: propose(c, 0, "first") == {(201, b"first")}), "nothing is decided"


def spare_machine() -> None:
    """P99: a spare, empty or with a copy, decides with two others alone. Those freeze, and the first machine boots and is vouched for, beside the two that missed it all."""
    c = Cluster()
    c.record(rate=500, recorders=2)
    for copied in False, True:
        time.sleep(2)
        c.reboot(0)
        with c.fault("restore", 0):
            change_machine(0, "first", "none")
            if copied:
                shutil.copytree("data.0.first", "data.0")
        c.start(0)
        assert within(60, c.ready), "the spare does not catch up"
        c.kill(3, 4)
        time.sleep(4)
        c.pause(1, 2)
        c.kill(0)
        with c.fault("restore", 0):
            change_machine(0, f"spare-{copied}", "first")
        c.start(0, 3, 4)
        time.sleep(4)
        verdict("node", "vouch", "--yes", "--endpoints", address(0), stdout=sys.stderr)
        time.sleep(3)
        probe("a machine whose spare has voted does not vote before it has caught up", c.ask(0, "GET", "/readyz")[0] == 503)
        c.resume(1, 2)
        probe("a machine whose spare has voted catches up unaided", within(60, c.ready))
    c.wind_down()
    c.judge()


def twins() -> None:
    """P100: a second machine runs as node 0 beside the first, three times, while others freeze in pairs. Rivals race through both machines and a third."""
    c, numbers, stop, races = Cluster(), itertools.count(), threading.Event(), []
    pool = concurrent.futures.ThreadPoolExecutor(64)

    def race() -> None:
        while not stop.wait(0.2):
            slot = f"race/{next(numbers)}"
            races.append((slot, list(pool.map(lambda i: c.ask(i, "PUT", "/v1/slots/" + slot, str(i)), (0, 5, 1 + len(races) % 4)))))

    racers = [pool.submit(race) for _ in range(12)]
    for turn, frozen in enumerate(((1, 2), (3, 4), (1, 3))):
        data = f"data.twin-{turn}"
        if turn:
            c.pause(0)  # or the others keep their links to it, and never hear the second machine
        twin = subprocess.Popen([os.environ["VERDICT_BIN"], "serve", "--cluster", "cluster.yaml", "--node", "n0", "--listen", address(5), "--peer-listen", address(6),
                                 "--data", data, "--rollback-counter-dir", data + ".counter", "--tls", "certs"],
                                env={**os.environ, "XDG_STATE_HOME": os.path.abspath(data + ".state")}, stdout=subprocess.DEVNULL, stderr=open("twin.log", "a"))
        within(10, lambda: any(replica["state"] == "voting" for replica in c.status(5).get("replicas") or []))
        if turn:
            c.resume(0)
        c.pause(*frozen)
        time.sleep(3)
        c.resume(*frozen)
        time.sleep(8)
        twin.kill()
        twin.wait()
        probe("once its twin has stopped, a node votes again unaided", within(60, c.ready))
    stop.set()
    for racer in racers:
        racer.result()
    assert any(answers[1][0] == 201 for _, answers in races), "the second machine won nothing"
    reads = pool.map(lambda race: c.ask(hash(race[0]) % 5, "GET", "/v1/slots/" + race[0]), races)
    wrong = [(slot, answers, read) for (slot, answers), read in zip(races, reads)
             if [status for status, _ in answers].count(201) > 1 or any(status in (200, 201) and read != (200, value) for status, value in answers)]
    count("two machines under one name give one answer", len(races), wrong)
    probe("one of two machines under one name says so", "another machine is running" in Path("n0.log").read_text() + Path("twin.log").read_text())


def recovery_under_load() -> None:
    """P97, P98: all five are killed under load, and two lose their disks. One apply is killed. The new cluster must hold all that the record's callers were told."""
    c = Cluster()
    win(c)
    c.record(rate=1000, recorders=1)
    time.sleep(4)
    c.kill(3, 4)
    time.sleep(5)
    c.kill(0, 1, 2)
    time.sleep(3)
    c.recorders[0].kill()  # it would spend minutes trying to read back from dead nodes
    c.recorders[0].wait()
    requests = [json.loads(line).get("request", {}) for line in open("record.1") if line.endswith("\n")]
    assert not any(r.get("Outcome") in ("won", "decided") for r in requests[-1000:]), "the record may lack its last answers"
    told = {(r["Slot"], base64.b64decode(r.get("Answer") or "")) for r in requests if r.get("Outcome") in ("won", "decided")}
    assert len(told) > 500, "too little was decided to show anything"

    old, surveyed = cluster_id(), (2, 3, 4)  # of these, only node 2 has the last decisions
    for i in 0, 1:
        os.rename(f"data.{i}", f"data.{i}.left-out")

    def on_machine(i: int, *args: str) -> subprocess.Popen[str]:
        return subprocess.Popen([os.environ["VERDICT_BIN"], "recover", *args, f"n{i}=data.{i}", "--rollback-counter-dir", f"data.{i}.counter"],
                                env={**os.environ, "XDG_STATE_HOME": os.path.abspath(f"data.{i}.state")}, stdout=subprocess.PIPE, text=True)

    for i in surveyed:
        Path(f"survey.{i}").write_text(on_machine(i, "survey").communicate()[0])
    verdict("recover", "plan", *(f"survey.{i}" for i in surveyed), stdout=sys.stderr, check=True)
    for seconds in 0.02, 0.05, 0.1, 0.2, 0.4:
        applying = on_machine(2, "apply", "recovery/plan.json")
        time.sleep(seconds)
        applying.kill()
        applying.wait()
    probe("an apply that was killed can be run again", all([on_machine(i, "apply", "recovery/plan.json").wait() == 0 for i in surveyed]))
    shutil.copy("recovery/cluster.yaml", "cluster.yaml")
    os.rename("certs", "certs.old")
    verdict("certs", "--like", "certs.old", check=True)
    shutil.copytree("data.0.left-out", "data.0")
    c.start(0)
    probe("the new id keeps out a disk that was not surveyed", cluster_id() != old and bool(within(20, c.processes[0].poll)))
    c.kill(0)
    c.wipe(0)
    c.start(*c.members)
    probe("a recovery lets the groups go on", within(60, c.ready))

    verdict("export", "--output", "export", check=True)
    held = {(line["slot"], line.get("value", "").encode() or base64.b64decode(line.get("value_base64", ""))) for line in map(json.loads, open("export")) if "slot" in line}
    count("a recovery keeps what callers were told", len(told), sorted(told - held))
    answers = propose(c, 1, "rival"), propose(c, 0, "first")
    probe("a recovery keeps each winner", answers == ({(200, b"first")}, {(201, b"first")}), answers)
    stale = verdict("propose", "--ca", "certs.old/ca.pem", "--credential", "certs.old/client-audit.pem", "stale", "v")
    probe("the new id keeps out a client of the old cluster", stale.returncode in (1, 4) and c.ask(0, "GET", "/v1/slots/stale")[0] == 404, stale)


def bootstrap() -> None:
    """P96: all five machines are replaced by new ones, and the deployment runs bootstrap again. Then the first machines come back."""
    c = Cluster()
    win(c)
    again = lambda: verdict("bootstrap", "--cluster", "cluster.yaml", "--timeout", "20s", stdout=sys.stderr).returncode
    probe("bootstrap changes nothing in a cluster that runs", again() == 0 and propose(c, 1, "rival") == {(200, b"first")})
    c.kill(*c.members)
    for i in c.members:
        change_machine(i, "first", "none")
    c.start(*c.members)
    time.sleep(7)
    refuse = lambda: {status for i in c.members for status, _ in propose(c, i, "rival", SLOTS[i:i + 1])} == {503}
    probe("empty disks found nothing", refuse())
    probe("bootstrap does not found a cluster on other disks", again() == 1 and refuse())
    c.kill(*c.members)
    for i in c.members:
        change_machine(i, "new", "first")
    c.start(*c.members)
    probe("the founders' disks still hold every decision", within(60, c.ready) and propose(c, 2, "rival") == {(200, b"first")})


def lasting_counter() -> None:
    """P101: the lasting counter is deleted, and then a file stands where its directory should be."""
    c, state = Cluster(), Path("data.0.state")
    win(c)
    counters = lambda: [path for path in state.rglob("*") if path.is_file()]
    assert counters()
    shutil.rmtree(state)
    probe("a running node writes its lasting counter again", bool(within(3, counters)))
    c.pause(0)
    state.rename("data.0.state.real")
    state.touch()
    c.resume(0)
    probe("a node stops once it cannot write its lasting counter", bool(within(20, c.processes[0].poll)))
    c.kill(0)
    c.start(0)
    probe("a node that cannot write its lasting counter does not start", bool(within(20, c.processes[0].poll)))
    c.kill(0)
    state.unlink()
    os.rename("data.0.state.real", state)
    c.start(0)
    probe("with its lasting counter back, the node votes again", within(60, c.ready) and propose(c, 0, "rival") == {(200, b"first")})


def another_cluster() -> None:
    """P103, P106, P107: a cluster is exported, and another is founded at its addresses."""
    cores, c = os.sched_getaffinity(0), Cluster()
    win(c)
    stated = {"Verdict-Slot": base64.urlsafe_b64encode(b"a//b").rstrip(b"=")}
    statuses = c.ask(0, "PUT", "/v1/slots/a//b", b"v")[0], c.ask(0, "PUT", "/v1/slots/a/b", b"v", stated)[0], c.ask(0, "PUT", "/v1/slots/a//b", b"v", stated)[0]
    probe("a name that a proxy would clean must be stated twice", statuses == (400, 400, 201), statuses)
    verdict("export", "--output", "export", check=True)
    whole, old = Path("export").read_text(), cluster_id()
    c.kill(*c.members)
    os.sched_setaffinity(0, cores)
    os.mkdir("data.second")
    os.chdir("data.second")
    c = Cluster()

    Path("both.pem").write_text(Path("certs/ca.pem").read_text() + Path("../certs/ca.pem").read_text())
    strays = [verdict("propose", "--ca", "both.pem", *options, "stray", "v").returncode for options in (
        ["--credential", "../certs/client-audit.pem"], ["--credential", "../certs/client-web.token"], ["--credential", "certs/client-audit.pem", "--cluster-id", old])]
    unset = verdict("propose", "stray", "v", env={"VERDICT_ENDPOINTS": c.endpoints}).returncode
    probe("a client knows its cluster, and decides nothing in another", set(strays) <= {1, 4} and unset == 2 and c.ask(0, "GET", "/v1/slots/stray")[0] == 404, strays, unset)

    def imports(text: str, *options: str) -> int:
        Path("import").write_text(text)
        return verdict("import", *options, "import", stdout=sys.stderr).returncode

    lines = whole.splitlines(keepends=True)
    exits = [imports("".join(part)) for part in ([], lines[:1], lines[:20], whole[:len(whole) // 2], lines[:-1], lines[:5] + lines[6:], lines[10:])]
    probe("an export that was cut short or has lost lines fails to import", set(exits) == {1}, exits)
    probe("a whole export imports, and its winners win again", imports(whole) == 0 and propose(c, 1, "first") == {(201, b"first")})
    probe("an export keeps a key to its owner", verdict("propose", "--credential", "certs/client-audit.pem", "--key", "first", SLOTS[0], "first").returncode == 3)
    twice = "".join(json.dumps({"slot": f"twice/{i}", "value": value, "key": value}) + "\n" for i in range(50) for value in ("one", "two"))
    probe("an import with two decisions for one slot decides nothing", imports(twice, "--identity", "web") == 1 and
          propose(c, 2, "rival", [f"twice/{i}" for i in range(50)]) == {(201, b"rival")})
