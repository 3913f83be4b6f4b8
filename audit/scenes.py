"""The scenes of audit/run. Each runs in a folder and a network namespace of its own, and prints its reports as lines of JSON."""
import collections, concurrent.futures, contextlib, itertools, json, os, re, shutil, subprocess, sys, threading, time
from functools import partial
from pathlib import Path

import books, callers, identity, ledger, names, probes, programs, storage, votes
from cluster import AUDIT, Cluster, address, can_pin, probe, report, verdict, within


def chaos(*args):
    report(*args, "--tls", *["--pin"] * can_pin(), "--out", ".")


def freeze(seconds: int, *nodes: int, size: int = 5, cores_each: int = 1) -> None:
    c = Cluster(zones=("",) * size, cores_each=cores_each)
    if cores_each > 1:  # too few cores are left over, so the recorders also get the time that the nodes leave idle
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    recorders = 4 if seconds <= 8 and size == 5 else 10
    os.environ.update(GOMAXPROCS=str(len(os.sched_getaffinity(0)) // recorders + 1), GOGC="400")  # as senders have; the nodes run already
    c.record(seconds=seconds + 35, recorders=recorders)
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


SLOTS = [f"s/{i}" for i in range(200)]


def rivals(c):
    """Returns the answers that a rival gets for each of SLOTS, from each node."""
    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        return set(pool.map(lambda at: c.ask(at[0], "PUT", "/v1/slots/" + at[1], b"rival"), itertools.product(c.members, SLOTS)))


def refuses(c):
    others = {told for told in rivals(c) if told[0] != 503 and told != (200, b"first")}
    if others:
        print("neither a refusal nor the decision:", others, file=sys.stderr)
    return not others


def recover(c, *options, export: str = ""):
    """Stops every node, recovers the cluster under a new id, starts it with new credentials, and imports any export. Each of SLOTS must then hold "first"."""
    c.kill(*c.members)
    disks = {i: (f"n{i}=data.{i}", "--rollback-counter-dir", f"data.{i}.counter") for i in c.members}
    on_machine = lambda i, *args: verdict("recover", *args, *disks[i], env={**os.environ, "XDG_STATE_HOME": os.path.abspath(f"data.{i}.state")}, check=True)
    for i in c.members:
        Path(f"survey.{i}").write_text(on_machine(i, "survey").stdout)
    verdict("recover", "plan", *options, *(f"survey.{i}" for i in c.members), stdout=sys.stderr, check=True)
    for i in c.members:
        on_machine(i, "apply", "recovery/plan.json")
    shutil.copy("recovery/cluster.yaml", "cluster.yaml")
    os.rename("certs", "certs.old")
    verdict("certs", "--like", "certs.old", check=True)
    c.start(*c.members)
    probe("a recovery lets the groups go on", within(60, c.ready))
    if export:
        probe("an import after a recovery ends well", verdict("import", export, stdout=sys.stderr).returncode == 0)
    probe("a recovery keeps every decision that a disk holds", (told := rivals(c)) == {(200, b"first")}, told)


def all_five_without_their_disks(backup):
    """All five reboot onto copies of a backup, or with their volumes not mounted. Later the cluster is recovered from their real disks."""
    c = Cluster()
    everyone = c.members
    c.record(rate=1000, read_back=False)
    time.sleep(3)
    if backup:
        c.pause(*everyone)
        for i in everyone:
            shutil.copytree(f"data.{i}", f"data.{i}.backup")
        c.resume(*everyone)
    decide(c, 0, SLOTS, b"first")
    time.sleep(4)
    c.reboot(*everyone)
    with c.fault("wipe", *everyone):
        for i in everyone:
            os.rename(f"data.{i}", f"data.{i}.real")
            if backup:
                shutil.copytree(f"data.{i}.backup", f"data.{i}")
    c.start(*everyone)
    time.sleep(7)
    c.end_load()
    probe("five disks that were all emptied or restored do not vote", refuses(c) and not any(map(c.ready, everyone)))
    c.reboot(*everyone)
    for i in everyone:
        shutil.rmtree(f"data.{i}", ignore_errors=True)
        os.rename(f"data.{i}.real", f"data.{i}")
    recover(c)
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
    """P102: a cluster of peer protocol 4 is upgraded under load. One node goes too early, and the rest are stopped or killed. Nodes are then killed as they convert, emptied, rebooted and frozen."""
    new = os.environ["VERDICT_BIN"]
    c = Cluster(binary=programs.release("d01b7dfa"))
    c.fill(20_000)
    c.record(rate=1000, recorders=2)

    def expect_ready():
        probe("the upgraded nodes become ready unaided", within(40, c.ready))

    time.sleep(3)
    c.stop(0)
    c.binaries.update(dict.fromkeys(c.members, new))
    c.start(0)
    time.sleep(2)
    probe("a new node takes no part among old ones", not c.ready(0))
    c.kill(3, 4)
    c.stop(1, 2)
    c.start(1, 2, 3, 4)
    time.sleep(0.05)  # they are opening their old data
    c.kill(2, 3)
    c.start(2, 3)
    expect_ready()
    c.kill(0)
    c.wipe(0)
    c.start(0)
    expect_ready()
    c.pause(0)
    time.sleep(3)
    c.resume(0)
    c.reboot(*c.members)
    c.start(*c.members)
    c.wind_down()
    c.judge()


def mistyped_data():
    """P47: the three that alone hold some decisions run on empty directories. The cluster is then recovered from all five real ones."""
    c, three = Cluster(), (0, 1, 2)
    c.record(rate=1000, recorders=2, read_back=False)
    time.sleep(3)
    c.kill(3, 4)
    decide(c, 0, SLOTS, b"first")
    time.sleep(3)
    c.kill(*three)
    with c.fault("wipe", *three):
        for i in three:
            os.rename(f"data.{i}", f"data.{i}.real")
    c.start(*c.members)
    time.sleep(5)
    c.end_load()
    probe("three empty disks do not vote", refuses(c) and not any(map(c.ready, three)))
    c.kill(*three)
    for i in three:
        shutil.rmtree(f"data.{i}")
        os.rename(f"data.{i}.real", f"data.{i}")
    recover(c)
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
    # A repeat takes a version of the map, by which it fences off older orders. All else must stay, each seat's version included.
    layout = lambda: re.sub(r"^(version|checksum): .*", "", verdict("node", "map").stdout, flags=re.M)
    c.members, text = [2, 3, 4, 5, 6], layout()
    again = verdict("node", "replace", "n0", f"n5={address(5)}", stdout=sys.stderr).returncode
    probe("a change that is interrupted, repeated or run beside another is made once",
          ended == (True, True) and again == 0 and layout() == text and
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


def packages(balancer=None, nodes=5):
    """The Python, Node and Java packages, and behind a balancer the Go client too, beside the load. The balancers know nodes 0 to 2. With over five nodes, the packages place their calls."""
    c, sdks = Cluster(zones=("",) * nodes), os.environ["VERDICT_SDKS"]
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


def take_image(folder):
    """Returns what puts a folder back as if block for block: the files keep their inodes, by way of hard links."""
    shutil.copytree(folder, folder + ".bytes")
    shutil.copytree(folder, folder + ".inodes", copy_function=os.link)

    def roll_back():
        shutil.rmtree(folder)
        os.rename(folder + ".inodes", folder)
        for path in filter(Path.is_file, Path(folder).rglob("*")):
            old, now = Path(folder + ".bytes", path.relative_to(folder)).read_bytes(), path.read_bytes()
            if path.suffix == ".log":  # a truncation would show as a restore of files, and zeros end a log
                old = old.ljust(len(now), b"\0")
            if len(old) != len(now):
                path.write_bytes(old)
                continue
            with open(path, "r+b") as file:
                for at in range(0, len(old), 4096):
                    if old[at:at + 4096] != now[at:at + 4096]:  # a hole that was filled would show too
                        os.pwrite(file.fileno(), old[at:at + 4096], at)
    return roll_back


def conflict():
    """P49: two of the three machines that hold some decisions are rolled back, and vouched for while the third is away."""
    c = Cluster()
    c.kill(3, 4)
    c.pause(0, 1)
    images = [take_image(f"data.{i}{part}") for i in (0, 1) for part in ("", ".state")]
    c.resume(0, 1)
    decide(c, 0, SLOTS, b"first")
    time.sleep(1)
    c.kill(2)
    c.reboot(0, 1)
    for roll_back in images:
        roll_back()
    c.start(0, 1, 3, 4)
    time.sleep(5)
    for i in 0, 1:
        verdict("node", "vouch", "--yes", "--endpoints", address(i), stdout=sys.stderr)
    decide(c, 3, SLOTS, b"second")
    c.start(2)
    began = time.time()
    found = within(20, lambda: all(status == 503 and b"conflicting-decisions" in body for status, body in rivals(c)))
    probe("a slot decided twice is found, and answers only 503", found, f"after {time.time() - began:.0f} s")
    metrics = c.ask(0, "GET", "/metrics")[1].decode()
    shown = verdict("status").returncode, verdict("export", "--output", "export").returncode, bool(re.search(r"^verdict_conflicting_slots [1-9]", metrics, re.M))
    probe("a conflict shows in the status, an export and the metrics", shown == (3, 3, True), shown)
    recover(c, "--keep", ",".join(re.findall(r'(\w+) +\{.*"value":"first"', verdict("conflicts").stdout)))
    c.kill(*c.members)
    c.wipe(3)
    c.start(*c.members)
    probe("the decision that was kept stays", within(30, c.ready) and rivals(c) == {(200, b"first")})


def parked_snapshots() -> None:
    """P158: two drained machines are vouched for while two others are away, and decide with the fifth. Their snapshots then return beside one that was away."""
    c = Cluster(groups=20)
    verdict("node", "drain", "n3", "n4", check=True)
    c.kill(1, 2)
    c.reboot(3, 4)
    images = [take_image(f"data.{i}{part}") for i in (3, 4) for part in ("", ".state")]
    c.start(3, 4)
    assert within(30, lambda: all(c.status(i).get("replicas") for i in (3, 4))), "the drained nodes do not start"
    for i in 3, 4:
        verdict("node", "vouch", "--yes", "--endpoints", address(i), stdout=sys.stderr)
    time.sleep(3)
    probe("a vouch for a drained node waits while two are away", waits := c.ask(0, "PUT", "/v1/slots/trial", b"first")[0] == 503)
    if waits:
        verdict("node", "lost", "--yes", "n2", check=True)
    decide(c, 0, SLOTS, b"first")
    c.kill(0)
    c.reboot(3, 4)
    for roll_back in images:
        roll_back()
    c.members = []
    for returning in [1, 3, 4] if waits else [1, 2, 3, 4], [0]:  # a machine that was declared lost stays off
        c.start(*returning)
        c.members += returning
        time.sleep(8)
        probe("snapshots from before a vouch decide nothing again", refuses(c))


def seal_later() -> None:
    """P159: three nodes decide and seal alone, and lose their disks. The fourth has only just begun to copy from them, and the fifth has nothing."""
    c = Cluster(groups=20, bad_disks=True)
    c.kill(3, 4)
    decide(c, 0, SLOTS, b"first")
    receipt = verdict("seal", "--yes", "s/", check=True).stdout
    verdict("export", "--output", "export", check=True)
    Path("data.3.disk").write_text(json.dumps({"Flush": 100_000_000}))
    c.start(3)
    assert within(30, lambda: storage.metric(c, 3, "records"), pause=0.002), "nothing is copied"
    c.kill(0, 1, 2, 3)
    Path("data.3.disk").unlink()
    c.wipe(0, 1, 2)
    for i in 0, 1, 2:
        os.mkdir(f"data.{i}")
    recover(c, "--seal-later", export="export")
    again = verdict("seal", "--yes", "s/").stdout
    probe("a seal after a recovery and an import has its old count and digest", again == receipt and c.ask(4, "PUT", "/v1/slots/s/new", b"late")[0] == 410, again)


def backup_beside_wrong_clocks() -> None:
    """P160: the nodes' clocks are wrong, and jump, while a backup follows them and nodes are killed and frozen. Every copy of its folder is held to its time."""
    c, calls, stop = Cluster(binary=programs.with_a_clock_to_set(), groups=20), [], threading.Event()

    def keep_deciding(node: int) -> None:
        way = callers.HTTP()
        while not stop.wait(0.01):
            began, ask = time.time(), (f"day/{os.urandom(8).hex()}", "first")
            [answer] = way.http1(node, [ask])
            calls.append(callers.Call("http1", node, *ask, began, time.time(), *answer))
    verdict("backup", "--until-complete", "data.backup", check=True)
    with concurrent.futures.ThreadPoolExecutor(5) as pool, contextlib.ExitStack() as ending:
        ending.callback(stop.set)
        deciding, backup = [pool.submit(keep_deciding, i) for i in c.members], books.spawn("backup", "data.backup")
        ending.callback(backup.kill)
        for turn, seconds in enumerate([1, 2, 5, 600, 3600, 86400, 0, -3600, -2, 0]):  # back last: the stated time then lags, and claims little
            for i in c.members:
                Path(f"clock.n{i}").write_text(str(seconds * (i + 1)))
            time.sleep(1.5)
            end, begin = (c.pause, c.resume) if turn % 2 else (c.kill, c.start)
            end(turn % 5)
            time.sleep(1.5)
            os.mkdir(f"data.backup.{turn}")
            for segment in sorted(Path("data.backup").glob("*.gz")):
                shutil.copy(segment, f"data.backup.{turn}")
            begin(turn % 5)
    for caller in deciding:
        caller.result()
    ledger.Ledger(calls, [], []).judge_stream("a backup beside wrong clocks", map(books.backed_up, Path().glob("data.backup.*")))


def keyless_behind_haproxy() -> None:
    """P161: curl proposes each slot once, without a key, on connections that it reuses, while nodes are killed. So a 200 means that a proposal lost to itself."""
    c = Cluster(groups=20, bad_disks=True)
    for i in c.members:
        Path(f"data.{i}.disk").write_text(json.dumps({"Flush": 30_000_000}))  # so that each kill meets proposals that others have voted for
    with c.balancer("haproxy.cfg") as front:
        curls = [subprocess.Popen(["curl", "-s", "--no-progress-meter", version, "--parallel", "--parallel-max", "20", "--cacert", "certs/ca.pem", "-H", "Authorization: " + callers.token(), "-X", "PUT", "-d", "first",
                                   "-w", "%{stderr}%{http_code} %{url}\\n", f"https://{front}/v1/slots/{n}/[1-1000000]"], stdout=subprocess.DEVNULL, stderr=open(f"record.{n}", "w"))
                 for n, version in ((1, "--http1.1"), (2, "--http2"))]
        for node in (0, 1, 2) * 3:
            time.sleep(2)
            c.kill(node)
            c.start(node)
            assert within(30, c.ready), "a killed node does not return"
        for curl in curls:
            curl.kill()
    for n in 1, 2:
        told = Path(f"record.{n}").read_text().splitlines()
        storage.say(f"HTTP/{n}", statuses := collections.Counter(line[:3] for line in told))
        ledger.hold("behind HAProxy a proposal without a key never loses to itself", ((not line.startswith("200"), line) for line in told))
        assert statuses["201"] and statuses["502"] + statuses["200"], "no kill met a proposal"


def crowd_of_go_clients() -> None:
    """P162: a thousand Go clients, each with a call every second or so, go through a kill and a freeze. 'verdict bench' checks the answers."""
    c = Cluster()
    crowd = books.spawn("bench", "peak", "--endpoints", c.endpoints, "--credential", "certs/client-audit.pem", "--go-client", "--connections", "1000",
                        "--rate", "500", "--duration", "40s", "--read-back", "--json", output=subprocess.PIPE)
    assert within(120, lambda: storage.metric(c, 0, "records") > 500), "the crowd does not begin"
    for end, begin, node in (c.kill, c.start, 0), (c.pause, c.resume, 1):
        time.sleep(5)
        end(node)
        time.sleep(8)
        begin(node)
    found = crowd.communicate()[0]
    probe("a crowd of Go clients gets no wrong answer, and reads all back", crowd.returncode == 0, found)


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
    "full-stores.all": ("storage", partial(chaos, AUDIT / "full-stores.json", *ALL)),
    "merges.all": ("storage", storage.merges),
    "refills.all": ("storage", storage.refills),
    "only-copy.all": ("storage", storage.only_copy),
    "moves.all": ("storage", storage.moves),
    "seats-come-and-go.all": ("storage", storage.seats_come_and_go),
    "control-group-stopped.all": ("storage", storage.control_group_stopped),
    "overload.all": ("storage", storage.overload),
    "books-crashes.all": ("books", books.crashes),
    "books-disks.all": ("books", books.disks),
    "books-fleet.all": ("books", books.fleet),
    "lone-votes": ("books", votes.lone_votes),
    "seal-later": ("books", seal_later),
    "backup-clocks": ("books", backup_beside_wrong_clocks),
    "names-faults.all": ("names", names.faults),
    "names-upgrade.all": ("names", names.rolling_upgrade),
    "names-seals": ("names", names.claims_beside_seals),
    "spare-machine.all": ("identity", identity.spare_machine),
    "twins": ("identity", identity.twins),
    "recovery-under-load.all": ("identity", identity.recovery_under_load),
    "parked-snapshots": ("identity", parked_snapshots),
    "bootstrap": ("identity", identity.bootstrap),
    "lasting-counter": ("identity", identity.lasting_counter),
    "another-cluster": ("identity", identity.another_cluster),
    "packages": ("clients", packages),
    "packages-placed": ("clients", partial(packages, nodes=8)),
    "packages-nginx": ("clients", partial(packages, "nginx.conf")),
    "packages-haproxy": ("clients", partial(packages, "haproxy.cfg")),
    "packages-once": ("clients", once),
    "haproxy-keyless": ("clients", keyless_behind_haproxy),
    "go-crowd": ("clients", crowd_of_go_clients),
    "conflict": ("probe", conflict),
    "doors": ("probe", probes.doors),
    "moved-directory": ("probe", probes.moved_directory),
    "judge": ("probe", probes.judge),
    "removed-node": ("probe", probes.removed_node),
    "fill": ("probe", probes.fill),
    "spare-records": ("probe", spare_records),
    "zones": ("probe", zones),
    # The peak, which tries the deadlines. Senders share the load where one process has too few files for the callers that wait.
    "frozen-majority": ("time", partial(chaos, "frozen-majority", "--senders", 8)),
    "surge.all": ("time", partial(chaos, "surge", *ALL, "--senders", 8)),
    **{name: ("time", partial(chaos, name)) for name in ("far-outage", "peak-replace", "regions-power-loss", "three-return", "slow-disks")},
    **{f"seed-{seed}": ("time", partial(chaos, "--seed", seed, "--rate", 3000, "--senders", senders)) for seed, senders in ((1, 0), (3, 3))},
    **{f"frozen-majority.{kind}": ("time", partial(chaos, "frozen-majority", "--clients", kind, "--patience", "10s", "--senders", 4)) for kind in ("http2", "go")},
    **{f"{name}.all": ("time", partial(chaos, name, *ALL)) for name in ("peak-kill", "peak-two-down", "peak-cut-off", "peak-wipe", "peak-shrink", "regions-cut-off")},
    **{f"{name}.all": ("time", partial(chaos, name, *ALL)) for name in ("hung-reads", "far-slow-disks", "some-groups-down", "regions-move")},
    "freeze-one-8s.all": ("time", partial(freeze, 8, 0)),
    "freeze-three-8s.all": ("time", partial(freeze, 8, 0, 1, 2)),
    "freeze-three-20s.all": ("time", partial(freeze, 20, 0, 1, 2)),
    # The size of node that the pages advise. Three of them take twelve cores, so these need CORES=16 or more.
    **({"four-cores.all": ("cores", partial(freeze, 8, 0, 1, size=3, cores_each=4))} if int(os.environ.get("CORES", 0)) >= 16 else {}),
    # The checker and the simulator, and the tests that rows.py names.
    "replays": ("programs", programs.replays),
    "same-bytes": ("programs", programs.same_bytes),
    "proofs": ("programs", programs.proofs),
    "simulator": ("programs", programs.simulator),
    **{f"tests-{part}": ("tests", partial(programs.tests, part)) for part in programs.PARTS},
}
