"""Scenes in which seals, retirements, a retention rule, the feed and a backup meet each other and faults. Each ends with the site destroyed under load, and restored."""
import collections, concurrent.futures, contextlib, gzip, json, os, random, re, shutil, subprocess, sys, threading, time
from collections.abc import Callable, Iterator
from pathlib import Path

from callers import HTTP, UNKNOWN, Answer, Ask, Callers
from cluster import Cluster, address, probe, report, verdict, within
from ledger import RETENTION_S, Ledger, Order, covers, hold, seconds, value_of
from storage import expect_ready, metric, say, votes

READER = "--credential", "certs/client-web.token"


def spawn(*words: str, output: object = sys.stderr) -> subprocess.Popen[str]:
    return subprocess.Popen([os.environ["VERDICT_BIN"], *words], stdout=output, text=True)


def insist(*words: str) -> str:
    """Repeats a command while it says that the cluster is unavailable."""
    for _ in range(4):
        if (done := verdict(*words)).returncode != 4:
            break
    done.check_returncode()
    return done.stdout


def fed() -> Iterator[dict]:
    for line in open("record.w"):
        with contextlib.suppress(json.JSONDecodeError):  # a kill can leave half a line
            yield json.loads(line)


def backed_up(folder: Path) -> Iterator[dict]:
    """Reads the segments itself, and takes only the stated times from 'backup verify'."""
    verified = verdict("backup", "verify", "--json", folder)
    probe("a backup that was killed is undamaged", verified.returncode == 0, verified.stdout)
    for segment in folder.glob("*.gz"):
        header, *decisions = map(json.loads, gzip.open(segment))
        yield from ({"retired": span} for span in header.get("retired", []))
        yield from decisions
    yield json.loads(verified.stdout)


def found_for_a_restore(c: Cluster) -> None:
    """Puts three new nodes with other groups in the place of a cluster that has been stopped."""
    c.members = [10, 11, 12]
    Path("cluster.yaml").write_text(verdict("init", "--for-restore", "--groups", 5, *(f"n{i}={address(i)}" for i in c.members), check=True).stdout)
    os.rename("certs", "certs.old")
    verdict("certs", "--like", "certs.old", check=True)
    os.environ["VERDICT_ENDPOINTS"] = ",".join(map(address, c.members))
    c.start(*c.members)
    insist("bootstrap", "--cluster", "cluster.yaml", "--timeout", "60s")


class Site:
    """A cluster with its callers, and a watch and a backup that are killed again and again."""

    def __init__(self, nodes: int = 5) -> None:
        self.c = Cluster(zones=("",) * nodes, groups=14, bad_disks=True)
        self.orders: list[Order] = []
        self.listings: list[tuple[Order, dict[str, bytes]]] = []
        self.draw, self.destroyed, self.interrupted = random.Random(os.environ["FRESH_SEED"]), threading.Event(), 0
        insist("retention", "set", "--yes", "dated/", f"{RETENTION_S}s")
        insist("backup", "--until-complete", "data.backup")
        self.c.record(rate=50, recorders=1, read_back=False)
        self.callers = Callers(self.c)
        self.followers = [self.callers.pool.submit(self.keep_killing, lambda _: None, "record.w", "watch", *READER, "--progress", "--cursor-file", "cursor", ""),
                          self.callers.pool.submit(self.keep_killing, lambda n: shutil.copytree("data.backup", f"data.backup.{n:03}"), os.devnull, "backup", "data.backup")]
        self.await_answers("won")

    def keep_killing(self, after: Callable[[int], object], output: str, *words: str) -> list[int]:
        exits: list[int] = []
        while not self.destroyed.is_set():
            with open(output, "a") as file:
                process = spawn(*words, output=file)
            self.destroyed.wait(random.uniform(0.05, random.choice([0.5, 4, 8])))
            process.kill()
            exits.append(process.wait())
            after(len(exits))
        return exits

    def await_answers(self, outcome: str, prefix: str = "day/", nodes: list[int] | None = None) -> None:
        """Waits for new answers of a kind: some from each of the nodes, or else a hundred from any."""
        first = len(self.callers.calls)

        def enough() -> bool:
            by = collections.Counter(call.node for call in self.callers.calls[first:] if call.way in ("http1", "batch") and call.outcome == outcome and call.slot.startswith(prefix))
            return all(by[i] >= 3 for i in nodes) if nodes else by.total() >= 100
        if not within(90, enough):
            say(f"too few answers {outcome} under {prefix}")
            ledger = Ledger(self.callers.calls[:], self.orders, [])
            ledger.judge_calls()  # wrong answers may be why
            ledger.judge_rule()
            raise TimeoutError(outcome)

    @contextlib.contextmanager
    def closing(self, verb: str, day: int | None = None, half: bool = False, kill_command: bool = False) -> Iterator[None]:
        """Closes a day, by default the one that callers are racing for. The body runs as soon as the cluster has recorded the order."""
        today = len(self.callers.sizes) - 1
        day = today if day is None else day
        span = {"prefix": f"day/{day}/"}
        self.await_answers("won", f"day/{today}/")
        if half:
            span["before"] = f"day/{day}/{self.callers.sizes[day] // 8:06}"
        words = verb, "--yes", *(["--before", span["before"]] if half else []), span["prefix"]
        witness = self.running()[0]

        def mentions() -> int:
            return self.c.administer(witness, "/v1/books").count(span["prefix"].encode())
        before = mentions()
        self.set_disks({"Flush": 100_000_000})  # so that the order's steps, and the votes in flight, last until the fault
        self.orders.append(order := Order(verb, span, time.time()))
        command = spawn(*words)
        within(20, lambda: command.poll() is not None or mentions() > before, pause=0.001)
        time.sleep(self.draw.uniform(0, 0.2))
        self.interrupted += (under_way := command.poll() is None)
        say(*words, "is under way" if under_way else "has ended before its fault")
        if kill_command:
            command.kill()

        def note_end() -> None:
            if command.wait() == 0:
                order.ended = time.time()
        noted = self.callers.pool.submit(note_end)
        yield
        self.set_disks({})
        noted.result()
        outcome = "sealed" if verb == "seal" else "retired"
        if kill_command:
            self.await_answers(outcome, span["prefix"], self.running())
            probe("an order goes on when its command is killed", True)
        order.receipt = insist(*words)
        order.ended = min(order.ended, time.time())
        if verb == "seal":
            self.take_listing(order)
        if day == today:
            self.await_answers(outcome, span["prefix"], self.running())
            self.callers.next_day()

    def close(self, verb: str, day: int | None = None) -> None:
        with self.closing(verb, day):
            pass

    def set_disks(self, condition: dict[str, int]) -> None:
        for i in self.c.processes:
            Path(f"data.{i}.disk").write_text(json.dumps(condition))

    def running(self) -> list[int]:
        return [i for i in self.c.members if self.c.processes[i].poll() is None]

    def take_listing(self, order: Order) -> None:
        lines = map(json.loads, insist("export", "--prefix", order.span["prefix"]).splitlines())
        self.listings.append((order, {line["slot"]: value_of(line) for line in lines if "slot" in line}))
        probe("a listing has the count and digest of its seal", insist("list", *READER, "--digest", order.span["prefix"]).strip() == order.receipt.strip())

    def destroy_and_restore(self) -> None:
        c, now = self.c, time.time()
        retired = {order.span["prefix"] for order in self.orders if order.verb == "retire"}
        for order in self.orders:
            if order.span["prefix"] not in retired:
                self.take_listing(order)
        self.await_answers("retired", "dated/", self.running())
        probe("the feed catches up though it is killed", within(90, lambda: any(seconds(at) > now for at in re.findall(r'"complete":"([^"\n]+)"', Path("record.w").read_text())), pause=1))
        probe("a backup catches up though it is killed", within(90, lambda: seconds(json.loads(verdict("backup", "status", "--json", "data.backup").stdout)["complete"]) > now, pause=1))
        probe("no node panics, or finds a slot decided twice", not any(metric(c, i, "conflicting_slots") for i in c.members) and
              not any(re.search(r"^(panic|fatal error):", path.read_text(), re.M) for path in Path().glob("n*.log")))
        c.end_load()  # the recorder needs the map to end its record; the callers go on
        c.kill(*c.processes)
        self.destroyed.set()
        self.callers.end()
        report("judge", "record.1", "--fault-log", "faults.json", "--out", ".")
        ledger = Ledger(self.callers.calls, self.orders, open("record.1"))
        ledger.judge_calls()
        ledger.judge_rule()
        ledger.judge_listings(self.listings)
        hold("a watch and a backup run until they are killed", ((code == -9, code) for follower in self.followers for code in follower.result()))
        ledger.judge_stream("the feed", [fed()])
        copies = sorted(Path().glob("data.backup.*"))
        ledger.judge_stream("a backup", map(backed_up, copies[::-max(1, len(copies) // 4)]))
        self.restore(ledger)
        heard = {(call.way, call.outcome) for call in ledger.calls}
        assert not (unheard := {(way, outcome) for way in self.callers.ways for outcome in ("won", "decided", "sealed", "retired")} - heard), f"never seen: {unheard}"
        say(self.interrupted, "of", len(self.orders), "orders were seen under way")
        assert self.interrupted > len(self.orders) / 2, "the faults came too late"

    def restore(self, ledger: Ledger) -> None:
        """Restores the backup into three new nodes with other groups, and asks for every slot that a caller has named."""
        c, (*_, stated) = self.c, backed_up(Path("data.backup"))
        found_for_a_restore(c)
        slots = sorted({call.slot for call in ledger.calls})

        def expect_closed() -> None:
            expect_ready(c)
            hold("a cluster for a restore answers nobody until it is opened",
                 ((status == 503, status) for i in c.members for slot in self.draw.sample(slots, 10) if (status := c.ask(i, "PUT", "/v1/slots/" + slot, b"early")[0])))
        expect_closed()
        probe("a cluster for a restore cannot be opened before that is whole", verdict("open").returncode != 0)
        first = spawn("restore", "data.backup")
        assert within(60, lambda: metric(c, 10, "records") > 200, pause=0.002), "the restore loads nothing"
        first.kill()
        say("the first restore ended with", first.wait())
        c.lose_power(*c.members)
        c.start(*c.members)
        expect_closed()
        insist("restore", "data.backup")
        expect_closed()
        insist("open")
        exported = [json.loads(line) for line in insist("export").splitlines()]
        ledger.judge_stream("a restored cluster", [[*exported, stated]])

        def ask_all(asks: list[Ask]) -> list[tuple[Ask, Answer]]:
            def part(first: int) -> list[Answer]:
                way, some = HTTP(), asks[first:first + 200]
                found = within(60, lambda: UNKNOWN not in (answers := way.batch(c.members[first % 3], some)) and answers)
                assert found, "the restored cluster does not answer"
                return found
            with concurrent.futures.ThreadPoolExecutor(3) as pool:
                return list(zip(asks, (answer for answers in pool.map(part, range(0, len(asks), 200)) for answer in answers), strict=True))
        spans, complete, books = [line["retired"] for line in exported if "retired" in line], seconds(stated["complete"]), seconds(stated["books"])
        kept = {slot: ledger.told[slot][1].decode() for slot in slots if slot in ledger.told and ledger.told[slot][0] < complete and not any(covers(span, slot) for span in spans)}
        rivals = ask_all([(slot, "rival") for slot in slots])
        hold("after a restore a rival loses", ((answer == ("decided", kept[slot]), (slot, answer)) for (slot, _), answer in rivals if slot in kept))
        hold("after a restore the winner wins again", ((answer == ("won", value), (slot, answer)) for (slot, value), answer in ask_all(list(kept.items()))))
        hold("after a restore a retired slot stays retired", ((answer[0] == "retired", (slot, answer)) for (slot, _), answer in rivals if ledger.closed(slot, ("retire",)) < books))
        hold("after a restore a sealed slot cannot be won", ((answer[0] != "won", (slot, answer)) for (slot, _), answer in rivals if ledger.closed(slot) < books))
        hold("after a restore no decided slot is called sealed", ((answer[0] != "sealed", (slot, answer)) for (slot, _), answer in rivals if slot in ledger.told))


def crashes() -> None:
    """Each order meets a kill, a loss of power, a freeze or a partition."""
    site = Site()
    c, draw = site.c, site.draw
    for verb, day, end, count in ("seal", None, c.kill, 3), ("retire", None, c.lose_power, 5), ("seal", None, c.lose_power, 5), ("retire", 0, c.kill, 5):
        with site.closing(verb, day, half=day == 0, kill_command=count == 3):
            end(*(struck := draw.sample(c.members, count)))
            c.start(*struck)
        expect_ready(c)
    for verb in "seal", "retire":
        nodes = draw.sample(c.members, 5)
        with site.closing(verb):
            with c.isolate(nodes[:2], nodes[2:]):
                time.sleep(2.5)
            with c.isolate(nodes[:3], nodes[3:]):  # the two that missed the order are now most of a majority
                time.sleep(2.5)
    with site.closing("seal"):
        c.pause(*(struck := draw.sample(c.members, 3)))
        time.sleep(2.5)
        c.resume(*struck)
    site.destroy_and_restore()


def disks() -> None:
    """Three nodes decide, seal and retire alone. One comes back old or empty beside the two that missed it all, and later the other two forget as well."""
    site = Site()
    c = site.c

    def holders(day: int) -> list[str]:
        return subprocess.run(["grep", "-rlsF", site.callers.marks[day], *(f"data.{i}" for i in c.members)], text=True, stdout=subprocess.PIPE).stdout.split()

    def forget(restored: bool, *nodes: int) -> None:
        c.kill(*nodes)
        c.wipe(*nodes)
        for i in nodes if restored else ():
            os.rename(f"data.{i}.old", f"data.{i}")
        c.start(*nodes)
    assert holders(0), "a search of the files does not find a value that is there"
    for restored, (bridge, *others), absent in (True, (0, 1, 2), (3, 4)), (False, (3, 4, 0), (1, 2)):
        if restored:
            c.pause(bridge, *others)
            for i in bridge, *others:
                shutil.copytree(f"data.{i}", f"data.{i}.old")
            c.resume(bridge, *others)
        c.kill(*absent)
        site.close("retire")
        site.close("seal")
        c.pause(*others)
        forget(restored, bridge)
        c.start(*absent)
        time.sleep(4)
        with c.isolate(others, list(absent)):
            c.resume(*others)
            assert within(90, lambda: votes(c, bridge) == 14), "the refill does not end"
            c.kill(*others)
        forget(restored, *others)
        expect_ready(c)
        for outcome in "sealed", "retired":
            site.await_answers(outcome, nodes=c.members)
    began = time.time()
    probe("retired values leave every node's files within two minutes", within(120, lambda: not holders(0) + holders(2), pause=1), f"{time.time() - began:.0f} s", holders(0), holders(2))
    assert holders(1), "a search of the files does not find a value that is there"
    site.destroy_and_restore()


def fleet() -> None:
    """Orders meet drains with reboots beside a dead node, its healing and return, a machine that is declared lost and turns up, and a shorter list of nodes."""
    site = Site(7)
    c = site.c

    def seats(node: int) -> int:
        return len(re.findall(rf"\bn{node}\b", "".join(re.findall(r"^ +\d+: \[(.*)\]", insist("node", "map"), re.M))))
    c.kill(6)
    probe("a drain that would stop a group is refused", verdict("node", "drain", "n0", "n1", "n2", "n3").returncode == 3)
    for verb, drained in ("seal", [0, 1, 2]), ("retire", [0, 1, 2, 3, 4, 5]):
        with site.closing(verb):
            with c.fault("stop", *drained):
                insist("node", "drain", "--force", *(f"n{i}" for i in drained))
            c.reboot(*drained)
            c.start(*drained)
            probe("drained nodes vote after a reboot, beside a dead one", within(60, lambda: c.ready(*range(6))))
    assert seats(6)
    insist("node", "heal-after", "10s")
    assert within(90, lambda: re.search(r'"n6".*away', insist("node", "map"))), "healing does not begin"
    with site.closing("seal"):
        c.kill(1)
        c.start(1)
    probe("a dead node's seats are healed unaided", within(90, lambda: not seats(6), pause=0.5))
    with site.closing("retire", 0, half=True):
        c.start(6)
    probe("a healed node that returns is used again", within(90, lambda: seats(6) >= 5 and c.ready(), pause=0.5))
    probe("a node that answers cannot be declared lost", verdict("node", "lost", "--yes", "n5").returncode == 3)
    assert seats(5)
    c.kill(5)
    with site.closing("retire"), c.fault("remove", 5):
        insist("node", "lost", "--yes", "n5")
    c.members.remove(5)
    c.start(5)  # its callers go on asking it
    with c.fault("settle"):
        probe("a lost machine's seats are healed, and its disk votes no more", within(90, lambda: not seats(5), pause=0.5) and not votes(c, 5))
    Path("nodes.txt").write_text("".join(f"n{i}={address(i)}\n" for i in c.members[1:]))
    insist("node", "apply", "--dry-run", "nodes.txt")
    probe("a dry run of a list changes nothing", "leaving" not in insist("node", "map") and seats(0))
    with c.fault("remove", 0):
        applying = spawn("node", "apply", "--timeout", "90s", "nodes.txt")
    c.members.remove(0)
    with site.closing("seal"):
        c.lose_power(2)
        c.start(2)
    with c.fault("settle"):
        probe("a list of nodes is reached through a seal and a loss of power", applying.wait() == 0 and [seats(i) for i in range(7)] == [0, 14, 14, 14, 14, 0, 14])
    site.destroy_and_restore()
