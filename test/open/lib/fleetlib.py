"""Shared by the fleet scripts: a cluster of real processes, a recorded load with rivals, and a checker.

The binary comes from $VERDICT_BIN, and any further flags for `verdict serve` from $VERDICT_SERVE_FLAGS.
Data goes to a temporary folder (set $TMPDIR to choose where).
A reboot is a stop, the emptying of the node's rollback counter folder, and a start.
"""
import concurrent.futures, http.client, json, os, random, re
import resource, shutil, signal, socket, ssl, subprocess, sys, tempfile, time, traceback

now = time.monotonic


class SetupError(Exception):
    pass


def wait_for(test, seconds, step=0.1):
    """Returns how long it took for test() to hold, or None."""
    began = now()
    while True:
        if test():
            return now() - began
        if now() - began > seconds:
            return None
        time.sleep(step)


def each(action, items, workers=16):
    with concurrent.futures.ThreadPoolExecutor(workers) as pool:
        return list(pool.map(action, items))


class Node:
    def __init__(self, name, port, zone, binary):
        self.name, self.port, self.zone, self.binary, self.process = name, port, zone, binary, None
        self.address = f"127.0.0.1:{port}"
        self.spec = f"{name}={self.address}@{zone}"
        self.file, self.env = None, {}


class Fleet:
    def __init__(self, nodes, zones, groups=200, flags=(), tls=False, binary=None, threads=2, heal_after=None):
        self.command = os.environ.get("VERDICT_BIN")
        if not self.command or not shutil.which(self.command):
            raise SetupError("set VERDICT_BIN to the verdict binary")
        self.command = os.path.abspath(shutil.which(self.command))
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        self.binary, self.flags, self.tls, self.threads = binary or self.command, list(flags), tls, threads
        self.flags += os.environ.get("VERDICT_SERVE_FLAGS", "").split()
        known = "--heal-after" in subprocess.run([self.command, "init", "--help"], capture_output=True, text=True).stdout
        self.init_flags = ["--heal-after", heal_after] if heal_after and known else []
        self.size, self.zones, self.groups = nodes, zones, groups
        self.nodes, self.load, self.serving, self.files = {}, None, set(), 0
        self.port = random.randrange(10000, 26000, 2)

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.dir = tempfile.mkdtemp(prefix="verdict-fleet-")
        try:
            first = [self.new(f"z{i % self.zones}") for i in range(self.size)]
            made = subprocess.run([self.binary, "init", "--groups", str(self.groups), *self.init_flags] + [n.spec for n in first], capture_output=True, text=True)
            if made.returncode:
                raise SetupError("init: " + made.stderr)
            self.keep(made.stdout)
            self.id = re.search(r'^cluster: "(\w+)"', made.stdout, re.M).group(1)
            self.start(first)
            self.cli("bootstrap", "--cluster", self.file)  # an older binary founds unasked
            if self.wait_ready(first, 120) is None:
                raise SetupError("the cluster did not form")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        if self.load:
            self.load.process.kill()
        self.load = None
        self.stop(list(self.nodes.values()), signal.SIGKILL)
        shutil.rmtree(self.dir, ignore_errors=True)

    def path(self, *parts):
        return os.path.join(self.dir, *parts)

    def keep(self, text):
        self.files += 1
        self.file = self.path(f"cluster-{self.files}.yaml")
        with open(self.file, "w") as f:
            f.write(text)
        if self.tls:
            self.certs()
            if not os.path.exists(self.path("certs", "client-app.pem")):
                self.certs("--client", "app", "--propose", "")

    def certs(self, *args, folder="certs"):
        subprocess.run([self.binary, "certs", "--cluster", self.file, "--dir", self.path(folder), *args], check=True, capture_output=True)

    def new(self, zone):
        while True:
            self.port += 2
            try:
                for port in (self.port, self.port + 1):
                    with socket.socket() as s:
                        s.bind(("127.0.0.1", port))
                break
            except OSError:
                pass
        node = Node(f"n{len(self.nodes)}", self.port, zone, self.binary)
        self.nodes[node.name] = node
        return node

    def up(self):
        return [n for n in self.nodes.values() if n.process]

    def zone(self, name):
        return [n for n in self.up() if n.zone == name]

    def start(self, nodes, serve=True):
        for n in nodes:
            os.makedirs(self.path(n.name, "run"), exist_ok=True)
            n.file = n.file or self.file
            env = dict(os.environ, XDG_STATE_HOME=self.path(n.name, "state"), GOMAXPROCS=str(self.threads), **n.env)
            if self.threads == 1:
                env["GOGC"] = "100"  # no ballast, so that many nodes fit on one machine
            args = [n.binary, "serve", "--cluster", n.file, "--node", n.name, "--data", self.path(n.name, "data"),
                    "--rollback-counter-dir", self.path(n.name, "run")] + self.flags + (["--tls", self.path("certs")] if self.tls else [])
            with open(self.path(n.name + ".log"), "ab") as log:
                n.process = subprocess.Popen(args, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        if serve:
            self.route(add=nodes)

    def route(self, add=(), drop=()):
        """Changes the nodes to which callers send, as a load balancer would."""
        self.serving = (self.serving | {n.port for n in add}) - {n.port for n in drop}
        if self.load and self.serving:
            self.load.pipe.send(self.entries())

    def entries(self):
        """In a large fleet callers use 20 of the nodes, to spare one machine a full mesh of links."""
        ports = sorted(self.serving, key=lambda port: port * 2654435761 % 2 ** 32)
        return ports if len(ports) <= 60 else ports[:20]

    def stop(self, nodes, how=signal.SIGTERM):
        nodes = [n for n in nodes if n.process]
        self.route(drop=nodes)
        for n in nodes:
            n.process.send_signal(how)
        for n in nodes:
            n.process.wait()
            n.process = None

    def power_off(self, nodes, how=signal.SIGKILL):
        self.stop(nodes, how)
        for n in nodes:
            if "--sync-rollback-counter" not in self.flags:  # a synced counter outlasts the boot
                shutil.rmtree(self.path(n.name, "run"))

    def context(self, identity="app"):
        if not self.tls:
            return None
        context = ssl.create_default_context(cafile=self.path("certs", "ca.pem"))
        context.load_cert_chain(self.path("certs", f"client-{identity}.pem"))
        return context

    def http(self, node, method, path, body=None, headers={}, timeout=10, identity="app"):
        if self.tls:
            c = http.client.HTTPSConnection("127.0.0.1", node.port, timeout=timeout, context=self.context(identity))
        else:
            c = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout)
        try:
            c.request(method, path, body, headers)
            answer = c.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as e:
            return 0, str(e)
        finally:
            c.close()

    def unready(self, nodes):
        return [n for n in nodes if self.http(n, "GET", "/readyz", timeout=3)[0] != 200]

    def wait_ready(self, nodes, seconds):
        left = list(nodes)

        def done():
            left[:] = self.unready(left)
            return not left
        return wait_for(done, seconds)

    def environment(self, at=None):
        ports = [at.port] if at else random.sample(sorted(self.serving), min(3, len(self.serving)))
        env = dict(os.environ, VERDICT_ENDPOINTS=",".join(f"127.0.0.1:{p}" for p in ports), VERDICT_CLUSTER=self.id, XDG_STATE_HOME=self.path("state"))
        if self.tls:
            env.update(VERDICT_CA=self.path("certs", "ca.pem"), VERDICT_CREDENTIAL=self.path("certs", "client-admin.pem"))
        return env

    def cli(self, *args, at=None, timeout=60):
        """Returns the exit code (None if it did not end in time), the output and the messages."""
        try:
            r = subprocess.run([self.command, *args], env=self.environment(at), capture_output=True, timeout=timeout, stdin=subprocess.DEVNULL)
            return r.returncode, r.stdout.decode(), r.stderr.decode()
        except subprocess.TimeoutExpired as e:
            return None, (e.stdout or b"").decode(), (e.stderr or b"").decode()

    def status(self):
        for _ in range(3):
            _, out, err = self.cli("status", "--json")
            if out.startswith("{"):
                return json.loads(out)
            time.sleep(0.5)
        raise SetupError("status: " + err)

    def wait_well(self, seconds):
        return wait_for(lambda: self.cli("status")[0] == 0, seconds, 0.3)

    def fetch_map(self):
        code, out, err = self.cli("node", "map")
        if code != 0:
            raise SetupError("node map: " + err)
        self.keep(out)
        return out

    def placement(self):
        """The names of each group's holders, by the newest map in reach."""
        out = self.cli("node", "map")[1]
        rows = re.findall(r"^  \d+: (\[.*\])", out, re.M)
        return [[seat.split(">")[-1].split("/")[0] for seat in json.loads(row)] for row in rows]

    def join(self, zone, replacing=None, timeout=60):
        """Adds a node by the steps of docs/members.md. Returns it, and the result of the last command."""
        node = self.new(zone)
        args = ["node", "replace", replacing.name, node.spec] if replacing else ["node", "add", node.spec]
        result = self.cli(*args, "--detach", timeout=timeout)
        if result[0] == 0:
            self.fetch_map()
            self.start([node], serve=False)
            result = self.cli(*args, timeout=timeout)
            if result[0] == 0:
                self.route(add=[node])
        return node, result

    def batch(self, calls, tries=8):
        """Returns each call's result, or None for one that was refused every time."""
        results, left = [None] * len(calls), list(range(len(calls)))
        for attempt in range(tries):
            node = random.choice([n for n in self.up() if n.port in self.serving])
            code, body = self.http(node, "POST", "/v2/batch", json.dumps({"calls": [calls[i] for i in left]}))
            if code == 200:
                for i, r in zip(left, json.loads(body)["results"]):
                    results[i] = r.get("propose") or r.get("read")
            left = [i for i in left if results[i] is None]
            if not left:
                break
            time.sleep(0.2 * attempt)
        return results

    def batches(self, calls, tries=8):
        parts = each(lambda i: self.batch(calls[i:i + 500], tries), range(0, len(calls), 500), 4)
        return [r for part in parts for r in part]

    def fill(self, count, prefix="fill"):
        results = self.batches([{"propose": {"slot": f"{prefix}/{i}", "value": f"value-{i}", "key": f"key-{i}"}} for i in range(count)])
        if not all(r and r["won"] for r in results):
            raise SetupError("the cluster could not be filled")


def main(scene):
    """scene returns whether all was as a user would want, and the last line."""
    try:
        good, line = scene()
    except Exception as e:
        traceback.print_exc()
        print("set-up error:", e)
        sys.exit(2)
    print(line)
    sys.exit(0 if good else 1)
