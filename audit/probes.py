"""Scenes that try single cases on real processes, for the promises that no record reaches."""
import base64, http.client, json, os, re, shutil, subprocess, sys, tempfile, time
from pathlib import Path

from cluster import Cluster, address, probe, verdict, within


def plain(port, method, path, body=None, headers={}):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    try:
        connection.request(method, path, body, headers)
        return connection.getresponse().status
    except OSError:
        return 0
    finally:
        connection.close()


def refuses_pages(port):
    foreign = {"Origin": "https://example.org"}, {"Sec-Fetch-Site": "cross-site"}, {"Host": "example.org"}
    return [plain(port, "PUT", "/v1/slots/page", b"x", headers) for headers in foreign] + [plain(port, "GET", "/v1/slots/page")] == [403, 403, 421, 404]


def doors():
    """P25, P76, P81, P82, P87: what a node and the proxy let in, and what they write down."""
    c, binary, key, value = Cluster(), os.environ["VERDICT_BIN"], "key-of-the-winner", b"value-of-the-winner"
    put = lambda node, key, value, **more: c.ask(node, "PUT", "/v1/slots/s", value, {"Idempotency-Key": key, "If-None-Match": "*", **more})
    answers = put(0, key, value), put(1, "key-of-the-loser", b"value-of-the-loser"), put(2, key, value)
    probe("with If-None-Match a loser gets 412, and the winner's retry 201", answers == ((201, value), (412, value), (201, value)), answers)

    verdict("certs", "--client", "reader", "--token", "--read", "", check=True)
    tokens = [Path(f"certs/client-{name}.token").read_text().strip() for name in ("web", "reader")]
    verdict("certs", "--client", "almighty", "--admin", "--propose", "", check=True)
    shutil.copy("certs/client-almighty.pem", "proxy.pem")
    subprocess.Popen([binary, "proxy", "--listen", "127.0.0.1:7399", "--credential", "proxy.pem"], stdout=sys.stderr, stderr=open("proxy.log", "w"))
    assert within(10, lambda: plain(7399, "GET", "/v1/slots/s") == 200)
    probe("the proxy refuses web pages", refuses_pages(7399))
    listens = [verdict("proxy", "--listen", where, timeout=10).returncode for where in ("0.0.0.0:7398", ":7398", "[::]:7398")]
    probe("the proxy listens only on this machine", all(listens), listens)
    with tempfile.TemporaryDirectory() as runtime:
        os.chmod(runtime, 0o755)
        private = subprocess.Popen([binary, "proxy", "--credential", "proxy.pem"], env={**os.environ, "XDG_RUNTIME_DIR": runtime}, stdout=sys.stderr, umask=0)
        curl = lambda user: subprocess.run(["curl", "-sf", "--unix-socket", f"{runtime}/verdict/proxy.sock", "localhost/v1/slots/s"], user=user, stdout=subprocess.PIPE)
        probe("by default the proxy has a private socket", within(10, lambda: curl(0).stdout == value) and curl("nobody").returncode == 7)
        private.kill()
    paths = re.findall(r"^  (/\S+):", (Path(__file__).parent.parent / "api/openapi.yaml").read_text(), re.M) + ["/v1/slots/../export", "/debug/pprof/heap"]
    others = [path for path in paths if not re.match(r"/v\d/((slots|chains|once|leaders|heartbeats|claims)(/\{|$)|batch|decisions$|stream$|watch$)|/readyz|/livez", path)]
    stated = {"/v1/slots/../export": {"Verdict-Slot": base64.urlsafe_b64encode(b"../export")}}  # it is a slot's name, and gets 400 unless it is stated twice
    passed = [(method, path) for path in others for method in ("GET", "POST") if plain(7399, method, path, headers=stated.get(path, {})) not in (404, 405)]
    passed += [path for path in stated if plain(7399, "GET", path) != 400]
    feeds = {"/v1/watch?wait=1s": 200, "/v1/watch?wait=1s&whole=true": 403, "/v1/watch?whole=true": 403}  # only the whole feed is an administrator's
    passed += [(method, path, status) for path, wanted in feeds.items() for method in ("GET", "POST") if (status := plain(7399, method, path)) != wanted]
    assert [plain(7399, "POST", "/v1/chains/c", b"entry") for _ in range(2)] == [201, 201]
    passed += [("trim", status) for status in [plain(7399, "DELETE", "/v1/chains/c?before=2")] if status != 403]
    probe("the proxy passes on no administrator's route", len(others) > 8 and not passed, passed, others)
    verdict("certs", "--client", "meek", "--read", "", check=True)
    shutil.copy("certs/client-meek.pem", "proxy.pem")
    for i in c.members:  # it reads the file for each new connection
        c.stop(i)
        c.start(i)
        within(20, c.ready)
    probe("the proxy keeps its identity when its file is given another's", within(10, lambda: plain(7399, "PUT", f"/v1/slots/{time.time()}", value) == 201) and plain(7399, "GET", "/v1/slots/s") == 200)

    log = lambda: [line for line in open("n0.log") if "msg=audit" in line]
    before = len(log())
    for n in range(200):
        assert c.ask(0, "PUT", f"/v1/slots/refused/{n}", value, {"Authorization": "Bearer " + tokens[1], "Idempotency-Key": key})[0] == 403
        assert c.ask(0, "GET", f"/v1/slots/refused/{n}", headers={"Authorization": f"Bearer {tokens[0]}{n}"})[0] == 401
    time.sleep(1)
    probe("the audit log names refusals, in a few lines", 2 <= len(lines := log()[before:]) <= 12 and any("identity=reader" in line for line in lines), lines)
    verdict("export", "--output", "export", check=True)
    Path("import").write_text(Path("export").read_text().replace('"s"', '"imported/1"'))
    verdict("import", "--endpoints", address(0), "import", stdout=sys.stderr)
    verdict("node", "vouch", "--yes", "--endpoints", address(0), stdout=sys.stderr)
    verdict("node", "add", "--detach", f"n5={address(5)}", "--endpoints", address(0), stdout=sys.stderr)
    named = lambda: [word for word in ("event=imported.*imported/1", "event=command.*import", "event=command.*vouch", "event=command.*n5") if not any(re.search(word, line) for line in log())]
    probe("the audit log names commands and imported slots", within(3, lambda: not named()), named())

    written = "".join(path.read_text() for path in Path().glob("*.log")) + "".join(c.ask(i, "GET", "/metrics")[1].decode() for i in c.members)
    assert "verdict_denied_total" in written
    secrets = [form for secret in (b"key-of-the-", b"value-of-the", *map(str.encode, tokens)) for form in (secret.decode(), secret.hex(), base64.b64encode(secret).decode())]
    probe("no value, key or token is in a log or a metric", not any(secret in written for secret in secrets))

    c.pause(2, 3, 4)
    began = time.time()
    status, _ = c.ask(0, "PUT", "/v1/slots/hurried", value, {"Verdict-Timeout": "100ms"})
    probe("Verdict-Timeout ends a call with 503", status == 503 and time.time() - began < 1, status, time.time() - began)

    subprocess.Popen([binary, "dev", "--data", "data.dev"], stdout=sys.stderr)
    assert within(30, lambda: plain(7400, "GET", "/readyz") == 200)
    probe("without TLS a node refuses web pages", refuses_pages(7400))


def moved_directory():
    """P44: a node starts on a copy that nobody has flushed. strace shows what it has flushed by the time that it votes."""
    c = Cluster()
    c.fill(200_000)
    c.stop(0)
    os.rename("data.0", "data.0.original")
    shutil.copytree("data.0.original", "data.0")
    copied = {path.resolve() for path in Path("data.0").rglob("*") if path.suffix in (".sst", ".log") and path.stat().st_size}
    c.start(0, under=("strace", "-f", "-y", "--seccomp-bpf", "-e", "fsync,fdatasync,syncfs", "-o", "flushes"))
    assert within(60, lambda: c.ready(0), pause=0.01) and copied
    flushes, left = Path("flushes").read_text(), {path for path in copied if path.exists()}
    missed = [path for path in left | {path.parent for path in copied} | {Path.cwd()} if f"<{path}>" not in flushes]
    probe("a copied directory is flushed before the node votes", not missed or "syncfs(" in flushes, len(left), "files remain;", missed)


def removed_node():
    """P53: a sixth node is removed while it is down, and comes back."""
    c = Cluster(zones=("",) * 6)
    assert c.ask(0, "PUT", "/v1/slots/before", b"v")[0] == 201
    c.kill(5)
    verdict("node", "remove", "n5", "--timeout", "1m", "--endpoints", address(0), check=True)
    assert c.ask(0, "PUT", "/v1/slots/after", b"v")[0] == 201
    c.start(5)
    assert within(10, lambda: c.ask(5, "GET", "/livez")[0] == 200)
    time.sleep(3)
    answers = c.ask(5, "GET", "/v1/slots/before"), c.ask(5, "GET", "/v1/slots/after"), c.ask(5, "PUT", "/v1/slots/after", b"other")
    probe("with TLS a removed node fails /readyz, and refuses what it does not know",
          not c.ready(5) and all(answer == (200, b"v") or answer[0] == 503 for answer in answers), answers)


def judge():
    """P94: a clean record passes, and fails with one line changed."""
    c = Cluster()
    c.record(rate=100, recorders=1, seconds=8)
    c.recorders[0].wait()
    lines = [json.loads(line) for line in open("record.1")]
    last = lambda outcome: max(i for i, line in enumerate(lines) if line.get("request", {}).get("Outcome") == outcome)
    middle = next(i for i in range(len(lines)) if lines[i].get("request", {}).get("Outcome") == "decided" and lines[i]["request"]["Propose"])

    def exit_with(index, **changes):
        changed = [{"request": {**line["request"], **changes}} if i == index else line for i, line in enumerate(lines)]
        Path("record.2").write_text("".join(json.dumps(line) + "\n" for line in changed))
        return verdict("chaos", "judge", "record.2", "--fault-log", "faults.json", "--out", "out.2").returncode

    exits = (exit_with(None), exit_with(last("decided"), Answer="b3RoZXI="), exit_with(last("decided"), Outcome="undecided", Answer=None),
             exit_with(middle, Outcome="won"))
    probe("the judge passes a clean record, and fails another value, a late undecided and a second winner", exits[0] in (0, 4) and exits[1:] == (3, 3, 3), exits)


def fill():
    """P9: half a million slots are kept through a reboot of all five."""
    c = Cluster()
    bench = "bench", "fill", "--endpoints", c.endpoints, "--credential", "certs/client-audit.pem", "--go-client", "--prefix", "kept/", "--slots", 500_000, "--json"
    filled = json.loads(verdict(*bench, check=True).stdout)
    c.reboot(*c.members)
    c.start(*c.members)
    assert within(60, c.ready)
    probe("3,000 decisions a second are carried, and kept", filled["decisions_per_second"] > 3000 and verdict(*bench, "--revisit", stdout=sys.stderr).returncode == 0, filled["decisions_per_second"])
