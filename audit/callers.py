"""Callers of every kind who race for the slots of the open day, and go back as late rivals to the closed ones. All that they are told is kept."""
import concurrent.futures, http.client, json, os, random, re, ssl, subprocess, threading, time, uuid
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import packages
from cluster import Cluster, address, verdict

PROXY = "127.0.0.1:17390"
Ask = tuple[str, str]  # a slot, and a value that is its own key; "" reads
Answer = tuple[str, str]  # won, decided, undecided, sealed, retired or unknown, and the value
Way = Callable[[int, list[Ask]], list[Answer]]
UNKNOWN = "unknown", ""


class Call(NamedTuple):
    way: str
    node: int
    slot: str
    proposed: str
    began: float
    ended: float
    outcome: str
    value: str


def token() -> str:
    return "Bearer " + Path("certs/client-web.token").read_text().strip()


def problem(found: dict) -> Answer:
    kind = re.search(r"(sealed|retired|undecided|conflicting-decisions)$", found.get("type", ""))
    return (kind[1], "") if kind else UNKNOWN


def from_http(status: int, body: str) -> Answer:
    if status in (200, 201):
        return "won" if status == 201 else "decided", body
    return problem(json.loads(body)) if status else UNKNOWN


class HTTP:
    """One thread's connections."""

    def __init__(self) -> None:
        self.open: dict[str, http.client.HTTPConnection] = {}
        self.tls, self.identity = ssl.create_default_context(cafile="certs/ca.pem"), {"Authorization": token()}

    def send(self, to: str, method: str, path: str, body: str | None, headers: dict[str, str]) -> tuple[int, str]:
        if to not in self.open:
            self.open[to] = http.client.HTTPConnection(to, timeout=4) if to == PROXY else http.client.HTTPSConnection(to, timeout=4, context=self.tls)
        try:
            self.open[to].request(method, path, body, headers if to == PROXY else headers | self.identity)
            answer = self.open[to].getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            self.open.pop(to).close()
            return 0, ""

    def one(self, to: str, slot: str, value: str) -> list[Answer]:
        return [from_http(*self.send(to, "PUT" if value else "GET", "/v1/slots/" + slot, value or None, {"Idempotency-Key": value} if value else {}))]

    def http1(self, node: int, asks: list[Ask]) -> list[Answer]:
        return self.one(address(node), *asks[0])

    def proxy(self, _: int, asks: list[Ask]) -> list[Answer]:
        return self.one(PROXY, *asks[0])

    def batch(self, node: int, asks: list[Ask]) -> list[Answer]:
        def answer(result: dict) -> Answer:
            if "problem" in result:
                return problem(result["problem"])
            if "propose" in result:
                return "won" if result["propose"]["won"] else "decided", result["propose"]["value"]
            return ("decided", result["read"]["value"]) if result["read"]["decided"] else ("undecided", "")

        calls = [{"propose": {"slot": slot, "key": value, "value": value}} if value else {"read": {"slot": slot}} for slot, value in asks]
        status, body = self.send(address(node), "POST", "/v2/batch", json.dumps({"calls": calls}), {})
        return [answer(result) for result in json.loads(body)["results"]] if status == 200 else [UNKNOWN] * len(asks)


def curl(node: int, path: str, *options: str, body: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(["curl", "-s", "--http2", "-m", "4", "--cacert", "certs/ca.pem", "-H", "Authorization: " + token(), *options, f"https://{address(node)}{path}"],
                          input=body, capture_output=True)


def http2(node: int, asks: list[Ask]) -> list[Answer]:
    [(slot, value)] = asks
    done = curl(node, "/v1/slots/" + slot, "-w", "%{http_code}", *["-X", "PUT", "-H", "Idempotency-Key: " + value, "--data-binary", value] * bool(value))
    return [UNKNOWN if done.returncode else from_http(int(done.stdout[-3:]), done.stdout[:-3].decode())]


def grpc(node: int, asks: list[Ask]) -> list[Answer]:
    """Every field is shorter than 128 bytes, so its length takes one."""
    [(slot, value)] = asks
    message = b"".join(bytes([number << 3 | 2, len(text)]) + text.encode() for number, text in enumerate((slot, value, value), 1) if text)
    done = curl(node, "/verdict.v1.VerdictService/" + ("Propose" if value else "Read"), "-H", "Content-Type: application/grpc", "-H", "TE: trailers", "-D", "/dev/stderr",
                "--data-binary", "@-", body=len(message).to_bytes(5, "big") + message)
    status = b"".join(re.findall(rb"grpc-status: (\d+)", done.stderr))
    if done.returncode or status != b"0":
        return [({b"5": "sealed", b"11": "retired"}.get(status, "unknown"), "")]
    flag, told = done.stdout.endswith(b"\x10\x01"), done.stdout.removesuffix(b"\x10\x01")[7:].decode()
    return [(("decided", "won")[flag] if value else ("undecided", "decided")[flag], told)]


def command(_: int, asks: list[Ask]) -> list[Answer]:
    [(slot, value)] = asks
    done = verdict(*(["propose", "--key", value, slot, value] if value else ["read", slot]), "--credential", "certs/client-web.token", "--timeout", "4s", stderr=subprocess.PIPE)
    if done.returncode == 5:
        return [("retired" if "retired" in done.stderr else "sealed", "")]
    outcomes = {0: "won", 3: "decided"} if value else {0: "decided", 3: "undecided"}
    return [(outcomes.get(done.returncode, "unknown"), done.stdout.strip())]


def package(*driver: str) -> Way:
    process = subprocess.Popen(driver, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                               env={**os.environ, "PYTHONPATH": os.environ["VERDICT_SDKS"] + "/python", "VERDICT_CREDENTIAL": "certs/client-web.token"})

    def way(_: int, asks: list[Ask]) -> list[Answer]:
        [(slot, value)] = asks
        print(0, "propose" if value else "read", 4000, *(word.encode().hex() for word in (slot, value, value) if word), sep="\t", file=process.stdin, flush=True)
        kind, *fields = process.stdout.readline().rstrip("\n").split("\t")[1].split(",")
        if kind in ("won", "lost", "value"):
            return [("won" if kind == "won" else "decided", bytes.fromhex(fields[0]).decode())]
        return [(kind.lower(), "") if kind in ("Undecided", "Sealed", "Retired") else UNKNOWN]
    return way


class Callers:
    def __init__(self, c: Cluster) -> None:
        self.c, self.stop, self.pool = c, threading.Event(), concurrent.futures.ThreadPoolExecutor(64)
        self.calls: list[Call] = []
        self.sizes: list[int] = []  # how far each day's numbers have come
        self.marks: list[str] = []  # in every value of that day, so that its bytes can be looked for
        self.next_day()
        self.proxy = subprocess.Popen([os.environ["VERDICT_BIN"], "proxy", "--listen", PROXY, "--credential", "certs/client-web.token"], stdout=subprocess.DEVNULL)
        sdks = os.environ["VERDICT_SDKS"]
        ways = [(name, getattr(HTTP(), name), i) for name in ("http1", "batch") for i in c.members] + [("proxy", HTTP().proxy, None), ("http2", http2, None), ("grpc", grpc, None), ("command", command, None)]
        ways += [(name, package(f"{sdks}/python/bin/python" if "python" in program else program, *words), None) for name, program, *words in packages.drivers(sdks)]
        self.ways = {name for name, _, _ in ways}
        self.running = [self.pool.submit(self.keep_calling, *way) for way in ways]

    def next_day(self) -> None:
        self.marks.append(os.urandom(8).hex())
        self.sizes.append(0)

    def draw(self) -> Ask:
        share, day = random.random(), len(self.sizes) - 1
        if share < 0.3 and self.calls:  # a retry, a rival or a read
            earlier = random.choice(self.calls)
            return earlier.slot, random.choice([earlier.proposed, earlier.proposed, os.urandom(6).hex(), ""])
        if share < 0.4:  # with a time, or sorting among those without one
            dated = str(uuid.UUID(f"{int(time.time() * 1000):012x}7{random.getrandbits(12):03x}8{random.getrandbits(60):015x}"))
            return "dated/" + random.choice([dated, dated, dated[:13] + "-none"]), os.urandom(6).hex()
        if share < 0.55:
            day = random.randint(0, day)
            number = random.randint(0, self.sizes[day] * 2)
        else:
            self.sizes[day] += 1
            number = self.sizes[day] + random.randrange(60)
        return f"day/{day}/{number:06}", self.marks[day] + os.urandom(6).hex() if random.random() < 0.85 else ""

    def keep_calling(self, name: str, way: Way, node: int | None) -> None:
        while not self.stop.wait(0.1 if name in ("batch", "command", "http2", "grpc") else 0.02):
            asks, at, began = [self.draw() for _ in range(30 if name == "batch" else 1)], random.choice(self.c.members) if node is None else node, time.time()
            answers = way(at, asks)
            ended = time.time()
            self.calls.extend([Call(name, at, *ask, began, ended, *answer) for ask, answer in zip(asks, answers, strict=True)])

    def end(self) -> None:
        self.stop.set()
        for caller in self.running:
            caller.result()
        self.proxy.kill()
        Path("record.c").write_text("".join(json.dumps(call) + "\n" for call in self.calls))
