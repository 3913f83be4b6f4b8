"""A cluster of node processes in the working directory, with mutual TLS and a core for each, and the log of what is done to it."""
import collections, contextlib, http.client, json, os, re, shutil, signal, ssl, subprocess, sys, time, urllib.request
from collections.abc import Iterator
from pathlib import Path

AUDIT = Path(__file__).resolve().parent
NODE_GROUP = 40_000  # node i runs in the Unix group NODE_GROUP + i, so that a firewall rule can tell its packets


def verdict(*args, binary=None, **options):
    return subprocess.run([binary or os.environ["VERDICT_BIN"], *map(str, args)], **{"text": True, "stdout": subprocess.PIPE, **options})


def report(*args):
    """Passes on the report of a 'verdict chaos' command."""
    print(verdict("chaos", *args, "--json").stdout.splitlines()[-1], flush=True)


def address(node):
    return f"127.0.0.1:{17400 + 2 * node}"


def can_pin():
    """Says whether a core for each node would leave the recorders three."""
    return len(os.sched_getaffinity(0)) >= 8


def within(seconds, holds, pause=0.1):
    end = time.time() + seconds
    while not (held := holds()) and time.time() < end:
        time.sleep(pause)
    return held


class Cluster:
    def __init__(self, zones=("",) * 5, binary=None, groups: int = 200, bad_disks: bool = False, flags: tuple[str, ...] = (), cores_each: int = 1):
        """The binary founds the cluster, and runs each node until self.binaries names another. Only bad disks can lose power."""
        self.serve = "serve-on-bad-disk" if bad_disks else "serve", *flags
        self.binaries = collections.defaultdict(lambda: binary or os.environ["VERDICT_BIN"])
        self.members, self.processes, self.recorders, self.cores = list(range(len(zones))), {}, [], sorted(os.sched_getaffinity(0))
        self.endpoints = ",".join(map(address, self.members))
        Path("cluster.yaml").write_text(verdict("init", "--groups", groups, *(f"n{i}={address(i)}{zone}" for i, zone in enumerate(zones)), binary=binary, check=True).stdout)
        self.certify(binary)
        verdict("certs", "--client", "audit", "--propose", "", binary=binary, check=True)
        verdict("certs", "--client", "web", "--token", "--propose", "", binary=binary, check=True)
        os.environ.update(VERDICT_CA="certs/ca.pem", VERDICT_CREDENTIAL="certs/client-admin.pem", VERDICT_ENDPOINTS=self.endpoints)
        Path("faults.json").touch()
        if cores_each > 1:
            self.cores = [",".join(map(str, self.cores[cores_each * i:][:cores_each])) for i in self.members]
        elif can_pin():
            os.sched_setaffinity(0, self.cores[5:])
        else:
            self.cores = [",".join(map(str, self.cores))] * 5
        self.start(*self.members, log=False)
        founding = verdict("bootstrap", "--cluster", "cluster.yaml", "--timeout", "60s", binary=binary)
        assert founding.returncode == 0 or binary and founding.returncode == 2, "bootstrap fails"  # an earlier release has no such command
        assert within(60, lambda: verdict("status", binary=binary).returncode == 0), "the cluster does not form"

    def certify(self, binary=None):
        verdict("certs", "--host", "verdict.example.com", binary=binary, check=True)

    @contextlib.contextmanager
    def fault(self, do, *nodes, **more):
        began = time.time()
        yield
        with open("faults.json", "a") as log:
            print(json.dumps({"at_s": began, "until_s": time.time(), "do": do, "nodes": nodes, **more}), file=log)

    def start(self, *nodes, log=True, under=()):
        with self.fault("start", *nodes) if log else contextlib.nullcontext():
            for i in nodes:
                self.processes[i] = subprocess.Popen(
                    ["taskset", "-c", str(self.cores[i % 5]), *under, self.binaries[i], *self.serve, "--cluster", "cluster.yaml", "--node", f"n{i}",
                     "--data", f"data.{i}", "--rollback-counter-dir", f"data.{i}.counter", "--tls", "certs"], group=NODE_GROUP + i,
                    env={**os.environ, "XDG_STATE_HOME": os.path.abspath(f"data.{i}.state"), "VERDICT_BAD_DISK": f"data.{i}.disk"},
                    stdout=subprocess.DEVNULL, stderr=open(f"n{i}.log", "a"))

    def signal(self, do, number, nodes):
        with self.fault(do, *nodes):
            for i in nodes:
                self.processes[i].send_signal(number)
            time.sleep(0.05)
            if number in (signal.SIGKILL, signal.SIGTERM):  # after SIGTERM a node serves for some seconds more, if its readiness is watched
                for i in nodes:
                    self.processes[i].wait(30)

    def kill(self, *nodes): self.signal("kill", signal.SIGKILL, nodes)
    def pause(self, *nodes): self.signal("pause", signal.SIGSTOP, nodes)
    def resume(self, *nodes): self.signal("resume", signal.SIGCONT, nodes)

    def stop(self, *nodes):
        self.signal("stop", signal.SIGTERM, nodes)
        for i in nodes:
            probe("SIGTERM stops a node cleanly", self.processes[i].returncode == 0)

    def reboot(self, *nodes):
        self.signal("reboot", signal.SIGKILL, nodes)
        for i in nodes:
            shutil.rmtree(f"data.{i}.counter", ignore_errors=True)

    def lose_power(self, *nodes: int) -> None:
        """A reboot that also loses what was written to a log and not flushed. The last flushes take 30 ms, so that there is something to lose."""
        for i in nodes:
            Path(f"data.{i}.disk").write_text(json.dumps({"Volatile": True, "Flush": 30_000_000}))
        time.sleep(0.1)
        self.reboot(*nodes)
        for i in nodes:
            os.remove(f"data.{i}.disk")

    @contextlib.contextmanager
    def full_disks(self, *nodes: int) -> Iterator[None]:
        with self.fault("fill-disk", *nodes):
            for i in nodes:
                Path(f"data.{i}.disk").write_text(json.dumps({"Full": True}))
            time.sleep(0.05)
        yield
        with self.fault("mend-disk", *nodes):
            for i in nodes:
                Path(f"data.{i}.disk").write_text("{}")
            time.sleep(0.05)

    def wipe(self, *nodes):
        with self.fault("wipe", *nodes):
            for i in nodes:
                shutil.rmtree(f"data.{i}")

    def mute(self, node):
        """Drops all that a node sends to the others. Its callers still reach it."""
        peers = ", ".join(str(17401 + 2 * i) for i in self.members)
        rules = "".join(f"meta skgid {NODE_GROUP + node} tcp {end} {{ {peers} }} drop; " for end in ("sport", "dport"))
        return self.dropping(rules, self.fault("mute", node))

    @contextlib.contextmanager
    def isolate(self, nodes: list[int], to: list[int]) -> Iterator[None]:
        """Cuts the links between two sets of nodes, and no others."""
        links = [(dialler, 17401 + 2 * listener) for i in nodes for j in to for dialler, listener in ((i, j), (j, i))]
        with contextlib.ExitStack() as cut:
            with self.fault("isolate", *nodes, to=to):
                table = cut.enter_context(self.dropping("".join(f"meta skgid {NODE_GROUP + i} tcp dport {port} drop; " for i, port in links), contextlib.nullcontext()))
                # What a listener sends on a connection that is already open can be told only by the dialler's port.
                sockets = subprocess.check_output(["ss", "-Htnp"], text=True)
                replies = [f"add rule inet {table} out tcp sport {port} tcp dport {own} drop\n"
                           for i, port in links for own in re.findall(rf":(\d+) +127.0.0.1:{port} .*pid={self.processes[i].pid},", sockets)]
                subprocess.run(["nft", "-f", "-"], input="".join(replies), text=True, check=True)
                print(len(replies), "open connections are cut", file=sys.stderr)
                time.sleep(0.05)
            yield

    @contextlib.contextmanager
    def dropping(self, rules: str, fault: contextlib.AbstractContextManager[None]) -> Iterator[str]:
        """Yields the name of the firewall's table. Cuts may be nested if they end together, since a "heal" in the log ends them all."""
        table = f"audit{time.monotonic_ns()}"
        with fault:
            subprocess.run(["nft", f"add table inet {table} {{ chain out {{ type filter hook output priority 0; {rules}}}; }}"], check=True)
            time.sleep(0.05)
        yield table
        with self.fault("heal"):
            subprocess.run(["nft", f"delete table inet {table}"], check=True)

    def ask(self, node, method, path, body=None, headers={}):
        """Returns a status and a body. The status is 0 if there was no answer."""
        connection = http.client.HTTPSConnection(address(node), timeout=5, context=ssl.create_default_context(cafile="certs/ca.pem"))
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + Path("certs/client-web.token").read_text().strip(), **headers})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def fill(self, slots):
        filled = verdict("bench", "fill", "--endpoints", self.endpoints, "--credential", "certs/client-audit.pem", "--slots", slots, "--json", check=True)
        assert json.loads(filled.stdout)["decisions"] > 0.9 * slots, filled.stdout

    def status(self, node):
        return json.loads(self.administer(node, "/v1/status") or "{}")

    def administer(self, node: int, path: str) -> bytes:
        """Returns what an administrator gets from a path, or nothing."""
        context = ssl.create_default_context(cafile="certs/ca.pem")
        context.load_cert_chain("certs/client-admin.pem")
        try:
            with urllib.request.urlopen(f"https://{address(node)}{path}", timeout=5, context=context) as answer:
                return answer.read()
        except (OSError, http.client.HTTPException):
            return b""

    def begin_change(self, node, zone, *change):
        """Adds a node, or has it replace another, and starts it. Returns what waits a minute for the end of that."""
        command = "node", *change, f"n{node}={address(node)}{zone}"
        verdict(*command, "--detach", check=True)
        Path("cluster.yaml").write_text(verdict("node", "map", check=True).stdout)
        self.certify()
        self.start(node, log=False)
        return lambda: subprocess.run(["timeout", "60", os.environ["VERDICT_BIN"], *command], stdout=sys.stderr).returncode == 0

    def ready(self, *nodes):
        return all(self.ask(i, "GET", "/readyz")[0] == 200 for i in nodes or self.members)

    def record(self, rate=3000, recorders=4, seconds=3600, read_back=True, workload: str = ""):
        """Offers the load from every kind of client, shared among processes so that none runs out of files. A workload's file has its own rate and length."""
        self.recorders = [subprocess.Popen(
            [os.environ["VERDICT_BIN"], "chaos", "--endpoints", self.endpoints, "--credential", "certs/client-audit.pem", "--clients", "all", "--patience", "10s",
             *([workload] if workload else ["--rate", str(rate / recorders), "--seed", str(i), "--duration", f"{seconds}s"]), "--record", f"record.{i}", "--out", f"out.{i}",
             *([] if read_back else ["--no-read-back"])], stdout=sys.stderr)
            for i in range(1, recorders + 1)]

    def wind_down(self):
        """Ends the load once all are ready and whatever is pending has fallen due."""
        within(60, self.ready)
        time.sleep(8)
        for recorder in self.recorders:
            recorder.terminate()

    def end_load(self) -> None:
        for recorder in self.recorders:
            recorder.terminate()
        for recorder in self.recorders:
            recorder.wait()

    def judge(self):
        for recorder in self.recorders:
            recorder.wait()
        began = time.time()
        exported = verdict("export", "--output", "export").returncode == 0
        records = [f"record.{i + 1}" for i in range(len(self.recorders))]
        report("judge", *records, "--fault-log", "faults.json", "--out", ".", *(["--export", f"{began}=export"] if exported else []))
        probe("an export of a healthy cluster succeeds", exported)

    @contextlib.contextmanager
    def balancer(self, name):
        """Runs deploy/nginx.conf or deploy/haproxy.cfg, with only its addresses and files changed, and yields its address."""
        text, front = (AUDIT.parent / "deploy" / name).read_text(), "127.0.0.1:17443"
        changes = {f"10.0.0.{i + 1}:7400": address(i) for i in self.members}
        changes.update({"listen 443": "listen " + front, "bind :443": "bind " + front, "bind :7400": "bind 127.0.0.1:17444",
                        "/etc/verdict/proxy.pem": os.path.abspath("certs/node-n0.pem"), "/etc/verdict/ca.pem": os.path.abspath("certs/ca.pem")})
        for old, new in changes.items():
            text = text.replace(old, new)
        command = ["haproxy", "-db", "-n", "4000", "-f", name]
        if name == "nginx.conf":
            text = f"load_module /usr/lib/nginx/modules/ngx_stream_module.so; daemon off; master_process off; pid nginx.pid; events {{ worker_connections 8192; }} {text}"
            command = ["nginx", "-e", "stderr", "-p", os.getcwd(), "-c", name]
        Path(name).write_text(text)
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open("balancer.log", "w"))
        time.sleep(1.5)
        assert process.poll() is None, "see balancer.log"
        yield front
        process.kill()


def probe(promise, kept, *evidence):
    """Reports one test of a promise that no record reaches."""
    print("kept:" if kept else "BROKEN:", promise, *evidence, file=sys.stderr)
    print(json.dumps({"promises": {promise: {"tested": 1, "broken": int(not kept)}}}), flush=True)
