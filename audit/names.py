"""Scenes for what the nodes build from slots: claims, chains, elections, once over HTTP, and the middleware. They run beside the usual load, and end in a restore."""
import collections, concurrent.futures, contextlib, http.client, http.server, itertools, json, os, random, shutil, subprocess, sys, threading, time
from collections.abc import Callable, Iterator
from pathlib import Path

import books, callers, ledger, packages, programs, tally
from cluster import Cluster, address, probe, verdict, within
from storage import expect_ready, metric, say
from tally import LEASE_S, Call

Answer = tuple[int, dict]  # the status is 0 if the outcome is unknown
Way = Callable[..., Answer]  # it takes a method, a path, and perhaps a body and a key
CHAINS, ELECTIONS, SHOPS = ("ledger/a", "ledger/b"), ("shard/1", "shard/2"), ("127.0.0.1:17380", "127.0.0.1:17381", "127.0.0.1:17382")
BANK_PORT, S3_PORT = 17379, 17300


def fresh() -> str:
    return os.urandom(16).hex()


def parsed(status: int, body: str) -> Answer:
    """A node of 0.3.0 has none of these routes."""
    return (0, {}) if status in (0, 429, 503) or "no-such-route" in body else (status, json.loads(body or "{}"))


def http1(where: Callable[[], str]) -> Way:
    link = callers.HTTP()
    return lambda method, path, body=None, key="": parsed(*link.send(where(), method, path, body, {"Idempotency-Key": key} if key else {}))


def http2(c: Cluster) -> Way:
    def way(method: str, path: str, body: str | None = None, key: str = "") -> Answer:
        done = callers.curl(random.choice(c.members), path, "-w", "%{http_code}", "-X", method, *["-H", "Idempotency-Key: " + key] * bool(key), *["--data-binary", body] * bool(body))
        return (0, {}) if done.returncode else parsed(int(done.stdout[-3:]), done.stdout[:-3].decode())
    return way


def package(*driver: str) -> Way:
    """Makes the calls of claims and chains through a package, and gives its answers in the form of HTTP's."""
    process = subprocess.Popen(driver, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                               env={**os.environ, "PYTHONPATH": os.environ["VERDICT_SDKS"] + "/python", "VERDICT_CREDENTIAL": "certs/client-web.token"})

    def way(method: str, path: str, body: str = "", key: str = "") -> Answer:
        route, _, name = path.removeprefix("/v1/").partition("/")
        name, _, after = name.partition("?after=")
        if route == "chains":
            op, words = "chain", [name, "append", body, key, after] if method == "POST" else [name, "head"]
        else:
            op, words = ("holder", [name]) if name else ("claim", [json.loads(body)["owner"], key, *json.loads(body)["names"]])
        print(0, op, 4000, *(word.encode().hex() for word in words), sep="\t", file=process.stdin, flush=True)
        kind, *fields = process.stdout.readline().rstrip("\n").split("\t")[1].split(",")
        match kind, *(bytes.fromhex(field).decode() for field in fields):
            case "won", _, owner: return 201, {"won": True, "owner": owner}
            case "lost", held, owner: return 200, {"won": False, "name": held, "owner": owner}
            case "value", owner: return 200, {"owner": owner}
            case "number", number: return 201, {"number": int(number)}
            case "entries", number, value: return 200, {"number": int(number), "value": value}
            case "Undecided", *_: return 404, {}
            case "NotHead", *_: return 409, {"type": "not-head"}
        return (0, {}) if kind in ("Unavailable", "OutcomeUnknown") else (500, {"error": kind, "fields": fields})
    return way


class Bank(http.server.BaseHTTPRequestHandler):
    """What the shops' handlers call, each time that they run."""
    runs: list[str] = []

    def do_GET(self) -> None:
        self.runs.append(self.path.partition("order=")[2])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(fresh().encode())

    def log_message(self, *_: object) -> None:
        pass


class Users:
    def __init__(self, c: Cluster) -> None:
        self.c, self.stop, self.pool, self.running = c, threading.Event(), concurrent.futures.ThreadPoolExecutor(64), []
        self.calls: list[Call] = []
        self.claims: list[tuple[str, list[str]]] = []
        self.appends: list[tuple[str, str, int | None]] = []
        self.began, self.sdks = time.time(), os.environ["VERDICT_SDKS"]
        subprocess.Popen([os.environ["VERDICT_BIN"], "proxy", "--listen", callers.PROXY, "--credential", "certs/client-web.token"], stdout=subprocess.DEVNULL)
        for job in self.claim, self.claim, self.append, self.lead, self.run_once:
            for name, way in ("http1", self.any_node()), ("http1", self.any_node()), ("proxy", http1(lambda: callers.PROXY)):
                self.keep(job, name, way)
        self.keep(lambda *way: random.choice([self.claim, self.append, self.lead, self.run_once])(*way), "http2", http2(c))

    def add_packages(self) -> None:
        """The packages and the middleware need upgraded nodes."""
        python = f"{self.sdks}/python/bin/python"
        for name, program, *words in packages.drivers(self.sdks):
            self.keep(lambda *way: random.choice([self.claim, self.append])(*way), name, package(python if "python" in program else program, *words))
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", BANK_PORT), Bank).serve_forever, daemon=True).start()
        environment = {**os.environ, "BANK": f"http://127.0.0.1:{BANK_PORT}/", "VERDICT_CA": os.path.abspath("certs/ca.pem"), "VERDICT_CREDENTIAL": os.path.abspath("certs/client-web.token")}
        for words in ([python, "-B", "-m", "gunicorn", "--threads", "8", "--bind", SHOPS[0], "shop:flask()"], [python, "-B", "-m", "uvicorn", "--no-access-log", "--port", SHOPS[1][-5:], "--factory", "shop:fastapi"],
                      ["node", "../node/shop.mjs", "express5", SHOPS[2][-5:]]):
            subprocess.Popen(words, cwd=f"{self.sdks}/python", env=environment, stdout=sys.stderr)
        for shop in SHOPS * 2:
            self.keep(self.pay, shop, None)

    def any_node(self) -> Way:
        return http1(lambda: address(random.choice(self.c.members)))

    def keep(self, job: Callable, name: str, way: Way | None) -> None:
        def loop() -> None:
            while not self.stop.wait(0.04):
                job(name, way)
        self.running.append(self.pool.submit(loop))

    def ask(self, via: str, way: Way, kind: str, name: str, key: str, detail: object, *request: str) -> Call:
        began = time.time()
        answer = way(*request)
        self.calls.append(call := Call(via, kind, name, key, detail, began, time.time(), *answer))
        return call

    def ticks(self, per_second: int) -> int:
        return int((time.time() - self.began) * per_second)

    def send_claim(self, via: str, way: Way, owner: str, names: list[str]) -> Call:
        return self.ask(via, way, "claim", "", owner, names, "POST", "/v1/claims", json.dumps({"owner": owner, "names": random.sample(names, len(names))}), owner)

    def send_holder(self, via: str, way: Way, name: str) -> Call:
        return self.ask(via, way, "holder", name, "", None, "GET", "/v1/claims/" + name)

    def send_append(self, via: str, way: Way, chain: str, key: str, after: int | None) -> Call:
        return self.ask(via, way, "append", chain, key, after, "POST", f"/v1/chains/{chain}" + f"?after={after}" * (after is not None), key, key)

    def claim(self, via: str, way: Way) -> None:
        """New claims draw from a window of names that moves on, so that about half of them lose."""
        share = random.random()
        if share < 0.4 and self.claims:
            owner, names = random.choice(self.claims[-random.choice([10, len(self.claims)]):])
            self.send_claim(via, way, owner, names) if share < 0.15 else self.send_holder(via, way, random.choice(names))
            return
        first, names = self.ticks(10) * 40, random.choice([1, 2, 2, 3, 5, 20])
        self.claims.append(new := (fresh(), [f"invoice/{n}" for n in random.sample(range(first, first + 40), names)]))
        self.send_claim(via, way, *new)

    def append(self, via: str, way: Way) -> None:
        share, chain, after = random.random(), random.choice(CHAINS), None
        if share < 0.2 and self.appends:
            self.send_append(via, way, *random.choice(self.appends[-random.choice([10, len(self.appends)]):]))
            return
        if share < 0.5:
            after = self.ask(via, way, "head", chain, "", None, "GET", "/v1/chains/" + chain).body.get("number")
        self.appends.append(new := (chain, fresh(), after))
        self.send_append(via, way, *new)

    def lead(self, via: str, way: Way) -> None:
        """A winner renews for a while, and then resigns or falls silent."""
        name, token = random.choice(ELECTIONS), fresh()
        path = f"/v1/leaders/{name}?token={token}"
        self.ask(via, way, "observe", name, "", None, "GET", "/v1/leaders/" + name)
        if self.ask(via, way, "campaign", name, token, None, "POST", f"{path}&holder={token}&lease={LEASE_S}s").status == 201:
            for _ in range(random.randrange(4)):
                time.sleep(random.choice([0.05, 0.05, 0.3, LEASE_S * random.uniform(0.95, 1.05)]))
                self.ask(via, way, "renew", name, token, None, "PUT", path)
            if random.random() < 0.7:
                self.ask(via, way, "resign", name, token, None, "DELETE", path)

    def run_once(self, via: str, way: Way) -> None:
        """Only jobs with odd numbers are taken over."""
        job, token = self.ticks(10) - random.choice([0, 0, 1, 2, random.randrange(100)]), fresh()
        name = f"job/{job}"
        path = f"/v1/once/{name}?token={token}"
        begun = self.ask(via, way, "begin", name, token, None, "POST", path)
        if begun.status == 202 and job % 2:
            begun = self.ask(via, way, "begin", name, token, begun.body["fence"], "POST", f"{path}&take_over={begun.body['fence']}")
        if begun.status == 201:
            time.sleep(random.random() / 10)
            how = random.choice(["result", "result", "failure", "release"])
            self.ask(via, way, "end", name, token, how, "PUT", f"/v1/once/{name}?run={begun.body['run']}&as={how}", token)

    def pay(self, shop: str, _: None) -> None:
        order = str(self.ticks(10) - random.choice([0, 0, 1, random.randrange(100)]))

        def way() -> Answer:
            with contextlib.closing(http.client.HTTPConnection(shop, timeout=15)) as link, contextlib.suppress(OSError, http.client.HTTPException):
                link.request("POST", "/201?order=" + order, "9.99", {"Customer": "alice", "Idempotency-Key": order, "Content-Type": "application/octet-stream"})
                answer = link.getresponse()
                return answer.status * (answer.status != 503), {"text": answer.read().decode()}
            return 0, {}
        self.ask(shop, way, "pay", order, "", None)

    def end(self) -> None:
        self.stop.set()
        for user in self.running:
            user.result()

    def ask_again(self, via: str) -> dict[str, list[dict]]:
        """Repeats every claim and append until it is answered, asks about every name, and returns the chains."""
        own = threading.local()

        def insist(send: Callable, *words: object) -> Call:
            own.way = getattr(own, "way", None) or self.any_node()
            call = within(30, lambda: (call := send(via, own.way, *words)).status and call)
            assert call, f"a healthy cluster does not answer {words}"
            return call

        def look(via: str, way: Way, kind: str, route: str, name: str, query: str = "") -> Call:
            return self.ask(via, way, kind, name, "", None, "GET", f"/v1/{route}/{name}{query}")
        with concurrent.futures.ThreadPoolExecutor(10) as pool:
            list(pool.map(lambda words: insist(*words), [(self.send_claim, *claim) for claim in self.claims] + [(self.send_append, *append) for append in self.appends]))
            list(pool.map(lambda words: insist(*words), [(self.send_holder, name) for name in {name for _, names in self.claims for name in names}] +
                          [(look, "look", "once", name) for name in {call.name for call in self.calls if call.kind == "begin"}] + [(look, "observe", "leaders", name) for name in ELECTIONS]))
        chains = {chain: [] for chain in CHAINS}
        for chain, entries in chains.items():
            while page := insist(look, "page", "chains", chain, f"?from={len(entries) + 1}&limit=1000").body["entries"]:
                entries += page
        return chains


@contextlib.contextmanager
def bucket() -> Iterator[str]:
    """Runs SeaweedFS, whose program 'weed' must be on the PATH."""
    Path("data.s3").mkdir()
    Path("data.s3/s3.json").write_text(json.dumps({"identities": [{"name": "audit", "credentials": [{"accessKey": "audit", "secretKey": "audit-secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}))
    ports = [f"-{part}.port{grpc}={port}" for port, (part, grpc) in enumerate(itertools.product(("s3", "master", "volume", "filer"), ("", ".grpc")), S3_PORT)]
    server = subprocess.Popen([shutil.which("weed") or sys.exit("weed is not on the PATH"), "server", "-dir=.", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-s3", "-s3.config=s3.json",
                               "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", *ports], cwd="data.s3", env={"HOME": os.path.abspath("data.s3")}, stdout=sys.stderr, stderr=open("weed.log", "w"))
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{S3_PORT}", AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit-secret")
    yield "s3://backups/audit"
    server.kill()


def make_bucket() -> None:
    def put(path: str) -> bool:
        return not subprocess.run(["curl", "-sf", "-m", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "audit:audit-secret", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                                   "-X", "PUT", os.environ["AWS_ENDPOINT_URL"] + path], stdout=subprocess.DEVNULL).returncode
    assert within(90, lambda: put("/backups") | put("/backups/.ready"), pause=0.5), "see weed.log"


def keep_killing_a_backup(users: Users, place: str) -> None:
    def turn(*_: object) -> None:
        backup = books.spawn("backup", place)
        users.stop.wait(random.uniform(0.05, random.choice([0.5, 4, 8])))
        backup.kill()
        probe("a backup runs until it is killed", backup.wait() == -9, backup.returncode)
    users.keep(turn, "", None)


def conclude(c: Cluster, users: Users, place: str) -> None:
    """Judges the record. The backup is then restored into three new nodes, whose answers must fit the same record."""
    c.wind_down()
    users.end()
    tally.judge(users.calls, users.ask_again("at the end"), Bank.runs)
    c.judge()
    probe("no node finds a slot decided twice", not any(metric(c, i, "conflicting_slots") for i in c.members))
    books.insist("backup", "--until-complete", place)
    verified = verdict("backup", "verify", "--json", place)
    probe("a backup that was killed is undamaged", verified.returncode == 0, verified.stdout)
    c.kill(*c.processes)
    books.found_for_a_restore(c)
    first = books.spawn("restore", place)
    assert within(60, lambda: metric(c, 10, "records") > 200, pause=0.002), "the restore loads nothing"
    first.kill()
    c.lose_power(*c.members)
    c.start(*c.members)
    expect_ready(c)
    books.insist("restore", place)
    books.insist("open")
    slots = ledger.Ledger([], [], itertools.chain(open("record.1"), open("record.2")))
    exported = [line for line in map(json.loads, books.insist("export").splitlines()) if line.get("slot") in slots.told]
    slots.judge_stream("a cluster restored from a backup", [[*exported, json.loads(verified.stdout)]])
    tally.judge(users.calls, users.ask_again("restored"), Bank.runs, "after a restore, ")
    say(collections.Counter((call.kind, call.status) for call in users.calls), collections.Counter(call.way for call in users.calls if call.status))
    Path("record.n").write_text("".join(json.dumps(call) + "\n" for call in users.calls))


def faults() -> None:
    """Kills, freezes, cuts, losses of power, an old and an empty disk, and a move. A backup to S3 begins among them, so its tables are written under faults."""
    with bucket() as place:
        c = Cluster(groups=20, bad_disks=True)
        c.endpoints += "," + address(5)
        c.fill(20_000)
        make_bucket()
        c.record(rate=600, recorders=2)
        users = Users(c)
        users.add_packages()
        time.sleep(5)
        keep_killing_a_backup(users, place)
        for end, begin, count in (c.kill, c.start, 2), (c.pause, c.resume, 3), (c.lose_power, c.start, 5), (c.pause, c.resume, 1), (c.lose_power, c.start, 3):
            end(*(struck := random.sample(c.members, count)))
            time.sleep(1.5)
            begin(*struck)
            expect_ready(c)
            time.sleep(1)
        with c.isolate([0, 1], [2, 3, 4]):
            time.sleep(3)
        with c.mute(2):
            time.sleep(2)
        c.pause(0)
        shutil.copytree("data.0", "data.0.old")
        c.resume(0)
        for old in True, False:  # three decide alone, and one of them forgets beside the two that missed it all
            c.kill(3, 4)
            time.sleep(2)
            c.pause(1, 2)
            c.kill(0)
            c.wipe(0)
            if old:
                os.rename("data.0.old", "data.0")
            c.start(0, 3, 4)
            time.sleep(2.5)
            c.resume(1, 2)
            expect_ready(c)
        with c.fault("replace", 4, to=[5]):
            ended = c.begin_change(5, "", "replace", "n4")
        c.members = [0, 1, 2, 3, 5]
        c.lose_power(1)
        c.start(1)
        with c.fault("settle"):
            probe("a change of members ends unaided through one reboot", ended())
        conclude(c, users, place)


def rolling_upgrade() -> None:
    """A cluster of 0.3.0 with a seal, a retirement and a backup is upgraded as the manual says, with a fault after each node."""
    old = programs.release("b3510931")
    c = Cluster(binary=old, groups=20, bad_disks=True)
    c.fill(50_000)
    for name in "sealed/a", "retired/a":
        verdict("propose", "--credential", "certs/client-web.token", name, "first", binary=old, check=True)
    for words in ("seal", "--yes", "sealed/"), ("retire", "--yes", "retired/"), ("backup", "--until-complete", "data.backup"):
        verdict(*words, binary=old, check=True)
    c.record(rate=1500, recorders=2)
    users = Users(c)
    keep_killing_a_backup(users, "data.backup")
    time.sleep(3)

    def refill(*nodes: int) -> None:
        c.wipe(*nodes)
        c.start(*nodes)
    for node, (end, begin, *struck) in enumerate([(c.kill, refill, 0), (c.pause, c.resume, 1, 2, 3), (c.lose_power, c.start, *c.members), (c.kill, refill, 4), (c.kill, c.start, 0, 4)]):
        verdict("node", "wait-to-stop", f"n{node}", check=True, timeout=60)
        c.stop(node)
        c.binaries[node] = os.environ["VERDICT_BIN"]
        c.start(node)
        probe("the upgraded nodes become ready unaided", within(60, lambda: verdict("status").returncode == 0))
        end(*struck)
        time.sleep(1.5)
        begin(*struck)
        expect_ready(c)
        if node == 2:
            with c.isolate([0, 3], [1, 2, 4]):
                time.sleep(3)
    probe("chains and claims begin unaided after an upgrade", within(30, lambda: any(call.kind == "claim" and call.status == 201 for call in users.calls)))
    for n, call in enumerate(users.calls[:]):  # until now the proxy was right to refuse what a node of 0.3.0 lacks
        if call.status == 400 and "has a release without" in call.body.get("detail", ""):
            users.calls[n] = call._replace(status=0)
    c.binaries.default_factory = lambda: os.environ["VERDICT_BIN"]
    users.add_packages()
    time.sleep(5)
    c.lose_power(*c.members)
    c.start(*c.members)
    expect_ready(c)

    def expect_closed() -> None:
        told = {tuple(c.ask(i, "PUT", "/v1/slots/" + name, b"late")[0] for name in ("sealed/a", "sealed/b", "retired/a")) for i in c.members}
        probe("a seal and a retirement of 0.3.0 still hold", told == {(200, 410, 410)}, told)
    expect_closed()
    conclude(c, users, "data.backup")
    expect_closed()


def claims_beside_seals() -> None:
    """Claims take names under a/, b/ and z/. Each day b/ is sealed while they are in flight and nodes fail, and then z/, which has their outcomes, is retired."""
    c, own = Cluster(groups=20, bad_disks=True), threading.local()

    def ask(*request: str) -> Answer:
        own.way = getattr(own, "way", None) or http1(lambda: address(random.choice(c.members)))
        return own.way(*request)

    def insist(*request: str) -> Answer:
        answer = within(60, lambda: (answer := ask(*request))[0] and answer)
        assert answer, f"a healthy cluster does not answer {request}"
        return answer
    for day, (end, count) in enumerate([(c.kill, 0), (c.kill, 2), (c.lose_power, 5), (c.lose_power, 3)]):
        stop, numbers, names, first = threading.Event(), itertools.count(), {}, {}

        def request(owner: str) -> tuple[str, ...]:
            return "POST", "/v1/claims", json.dumps({"owner": owner, "names": names[owner]}), owner

        def keep_claiming() -> None:
            while not stop.wait(0.02):
                n, owner = next(numbers), fresh()
                names[owner] = [f"{part}/{day}/{n + random.randrange(4)}" for part in "abz"]
                first[owner] = ask(*request(owner))
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            for i in c.members:
                Path(f"data.{i}.disk").write_text(json.dumps({"Flush": 30_000_000}))
            claimants = [pool.submit(keep_claiming) for _ in range(24)]
            time.sleep(2)
            seal = books.spawn("seal", "--yes", f"b/{day}/")
            within(10, lambda: f"b/{day}/".encode() in c.administer(0, "/v1/books"), pause=0.001)
            end(*(struck := random.sample(c.members, count)))
            c.start(*struck)
            seal.wait()
            books.insist("seal", "--yes", f"b/{day}/")
            stop.set()
            for claimant in claimants:
                claimant.result()
            expect_ready(c)
            last = dict(zip(names, pool.map(lambda owner: insist(*request(owner)), names)))
            wins = [(name, owner) for owner in names if last[owner][0] == 201 for name in names[owner] if name[0] != "z"]
            holder, asked = dict(wins), sorted({name for claimed in names.values() for name in claimed if name[0] != "z"})
            exported = {line["slot"]: ledger.value_of(line) for line in map(json.loads, books.insist("export", "--prefix", f"b/{day}/").splitlines()) if "slot" in line}
            say(day, collections.Counter((first[owner][0], last[owner][0]) for owner in names))
            ledger.hold("beside a seal a claim's retry gets the same answer", ((first[owner][0] == last[owner][0], (names[owner], first[owner], last[owner])) for owner in names if first[owner][0]))
            ledger.hold("beside a seal no name has two holders", ((holder[name] == owner, name) for name, owner in wins))
            ledger.hold("an export of a sealed prefix has every holder", ((owner.encode() in exported.get(name + "\x1fc", b""), name) for name, owner in wins if name[0] == "b"))
            for when in "after a seal", "after a claim's last name is retired":
                told = zip(asked, pool.map(lambda name: insist("GET", "/v1/claims/" + name), asked))
                ledger.hold(f"{when} winners hold their names, and the others are free or sealed",
                            ((body.get("owner") == holder[name] if name in holder else status == (410 if name[0] == "b" else 404), (name, status, body)) for name, (status, body) in told))
                books.insist("retire", "--yes", f"z/{day}/")
