"""Real nodes, each with a network namespace of its own and, if asked, an ext4 disk of its own. Run as root in fresh network and mount namespaces.

A reboot empties the rollback counter. A loss of power also drops what the file system has not flushed.
"""
import http.client, json, os, re, resource, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback

BIN = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else os.environ["VERDICT_BIN"])
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
def say(*a): print("[%6.1fs]" % (time.time() - T0), *a, flush=True)
class SetupError(Exception): pass
def sh(*a, **k):
    p = subprocess.run(a, capture_output=True, text=True, timeout=120, **k)
    if p.returncode: raise SetupError("%s: %s" % (" ".join(a), p.stderr))
    return p.stdout
def until(test, limit, step=0.1):
    """How long it took for test() to hold, or None."""
    began = time.time()
    while not test():
        if time.time() - began > limit: return None
        time.sleep(step)
    return time.time() - began + 1e-9
def main(body):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: code = body()
    except Exception: traceback.print_exc(); code = 2
    sys.exit(code)

class Site:
    nets = 0
    def __init__(self, names="abcde", tls=False, disks=0, init=(), flags=(), binary=None, spares="", found=True):
        self.names, self.tls, self.disks, self.init, self.flags = list(names), tls, disks, list(init), list(flags)
        self.binary, self.spares, self.found = binary or BIN, list(spares), found
        self.procs, self.ip, self.others, self.frozen, self.mounts, self.files, self.exits = {}, {}, [], set(), [], {}, []
        self.certs, self.file = "certs", "cluster.yaml"
    def __enter__(self):
        self.dir = tempfile.mkdtemp(prefix="verdict-site-")
        try:
            if "eth0" in sh("ip", "link"): raise SetupError("run this in a network namespace of its own")
            open("/proc/sys/net/ipv4/ip_forward", "w").write("1")
            if self.disks:
                os.mkdir(self.path("images")); sh("mount", "-t", "tmpfs", "tmpfs", self.path("images")); self.mounts.append(self.path("images"))
            for n in self.names + self.spares: self.machine(n)
            spares = [w for n in self.spares for w in ("--spare", self.spec(n))]
            open(self.path("cluster.yaml"), "w").write(sh(self.binary, "init", *self.init, *spares, *map(self.spec, self.names)))
            self.names += self.spares
            if self.tls:
                sh(self.binary, "certs", cwd=self.dir); sh(self.binary, "certs", "--client", "app", "--propose", "", cwd=self.dir)
                sh(self.binary, "certs", "--client", "other", "--token", "--propose", "", cwd=self.dir)
            self.adopt("cluster.yaml", "certs")
            if self.found: self.start(self.names); self.bootstrap(); self.ready()
        except BaseException:
            self.__exit__(); raise
        return self
    def __exit__(self, *_):
        for n in list(self.frozen): self.hang(n, False)
        for p in self.others + list(self.procs.values()): p.kill(); p.wait()
        subprocess.run(["nft", "delete", "table", "ip", "cut"], capture_output=True)
        for m in reversed(self.mounts): subprocess.run(["umount", "-l", m], capture_output=True)
        if os.environ.get("KEEP"): say("kept", self.dir)
        else: shutil.rmtree(self.dir, ignore_errors=True)
    def adopt(self, file, certs):
        self.file, self.certs, self.files, self.contexts = file, certs, {}, {}
        self.id = re.search(r'^cluster: "(\w+)"', open(self.path(file)).read(), re.M).group(1)
    def path(self, *p): return os.path.join(self.dir, *p)
    def addr(self, n): return self.ip[n] + ":7400" if n in self.ip else n
    def spec(self, n): return "%s=%s@z%d" % (n, self.addr(n), list(self.ip).index(n) % 5)
    def data(self, n): return self.path(n, "disk", "data")
    def machine(self, n):
        Site.nets += 1
        net, ns, link = "10.77.%d." % Site.nets, self.path(n, "net"), "v%d" % Site.nets
        os.makedirs(self.path(n, "disk")); open(ns, "w").close()
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; read x"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        sh("mount", "--bind", "/proc/%d/ns/net" % holder.pid, ns); self.mounts.append(ns)
        sh("ip", "link", "add", link, "type", "veth", "peer", "name", "lan", "netns", str(holder.pid)); holder.communicate()
        sh("sh", "-ec", "ip addr add %s1/24 dev %s; ip link set %s up" % (net, link, link))
        sh("nsenter", "--net=" + ns, "sh", "-ec", "ip link set lo up; ip addr add %s2/24 dev lan; ip link set lan up; ip route add default via %s1" % (net, net))
        self.ip[n] = net + "2"
        if self.disks:
            sh("truncate", "-s", "%dM" % self.disks, self.path("images", n)); sh("mkfs.ext4", "-q", "-m0", self.path("images", n))
            self.mount(n); self.mounts.append(self.path(n, "disk"))
    def mount(self, n): sh("mount", "-o", "loop,discard", self.path("images", n), self.path(n, "disk"))
    def umount(self, n): sh("umount", self.path(n, "disk"))
    def start(self, names, *flags):
        for n in names:
            with open(self.path(n + ".log"), "ab") as log:
                self.procs[n] = subprocess.Popen(["nsenter", "--net=" + self.path(n, "net"), self.binary, "serve", "--cluster", self.files.setdefault(n, self.file), "--node", n,
                    "--data", self.data(n), "--rollback-counter-dir", self.path(n, "run"), *(["--tls", self.certs] if self.tls else ["--insecure"]), *self.flags, *flags],
                    cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=dict(os.environ, XDG_STATE_HOME=self.path(n, "state")))
    def signal(self, names, how):
        for n in names: self.procs[n].send_signal(how)
    def hang(self, n, on=True):
        if not os.path.ismount(self.path(n, "disk")): raise SetupError("no disk of its own")
        (self.frozen.add if on else self.frozen.discard)(n)
        subprocess.run(["fsfreeze", "-f" if on else "-u", self.path(n, "disk")])
    def drop(self, pairs):
        """Drops the packets from the first node of each pair to the second. None stands for the callers."""
        at = lambda n: self.ip[n] if n else "& 0.0.0.255 == 0.0.0.1"
        rules = "".join("ip saddr %s ip daddr %s drop\n" % (at(a), at(b)) for a, b in pairs)
        sh("nft", "-f", "-", input="table ip cut\ndelete table ip cut\ntable ip cut {\nchain a { type filter hook prerouting priority 0;\n%s}\nchain b { type filter hook postrouting priority 0;\n%s}\n}\n" % (rules, rules))
    def cut(self, names): self.drop([p for a in names for b in self.ip if b not in names for p in ((a, b), (b, a))])
    def env(self, who="admin", at=None):
        e = dict(os.environ, VERDICT_ENDPOINTS=",".join(map(self.addr, at or self.names)), VERDICT_CLUSTER=self.id)
        if self.tls:
            file = self.path(self.certs, "client-" + who)
            e.update(VERDICT_CA=self.path(self.certs, "ca.pem"), VERDICT_CREDENTIAL=file + (".pem" if os.path.exists(file + ".pem") else ".token"))
        return e
    def cli(self, *a, who="admin", at=None, limit=120, input="", env={}):
        try: return subprocess.run([self.binary, *a], cwd=self.dir, env={**self.env(who, at), **env}, capture_output=True, text=True, errors="replace", timeout=limit, input=input)
        except subprocess.TimeoutExpired as e: return subprocess.CompletedProcess(a, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())
    def must(self, *a, **k):
        p = self.cli(*a, **k)
        if p.returncode: raise SetupError("%s exits %d: %s" % (a, p.returncode, p.stderr))
        return p.stdout
    def bootstrap(self):
        env = {k: v for k, v in self.env().items() if k not in ("VERDICT_CA", "VERDICT_CREDENTIAL")}
        return subprocess.run([self.binary, "bootstrap", "--cluster", self.file, "--timeout", "30s", *(["--ca", self.certs + "/ca.pem", "--credential", self.certs + "/client-admin.pem"] * self.tls)],
                              cwd=self.dir, env=env, capture_output=True, text=True)
    def context(self, who):
        if who not in self.contexts:
            c = ssl.create_default_context(cafile=self.path(self.certs, "ca.pem"))
            if who: c.load_cert_chain(self.path(self.certs, who if who.endswith(".pem") else "client-%s.pem" % who))
            self.contexts[who] = c
        return self.contexts[who]
    def connect(self, n, who="app", timeout=10):
        if self.tls and n in self.ip: return http.client.HTTPSConnection(self.addr(n), timeout=timeout, context=self.context(who))
        return http.client.HTTPConnection(self.addr(n), timeout=timeout)
    def http(self, n, method, path, body=None, headers={}, who="app", timeout=10):
        """The status, the body and the headers. The status is 0 if no answer came."""
        h = self.connect(n, who, timeout)
        try:
            h.request(method, path, body, headers); r = h.getresponse()
            return r.status, r.read(), r.headers
        except (OSError, http.client.HTTPException) as e: return 0, repr(e).encode(), {}
        finally: h.close()
    def get(self, n, slot, **k): return self.http(n, "GET", "/v1/slots/" + slot, **k)[:2]
    def put(self, n, slot, value, key=None, headers={}, **k): return self.http(n, "PUT", "/v1/slots/" + slot, value, {**({"Idempotency-Key": key} if key else {}), **headers}, **k)[:2]
    def batch(self, n, calls, **k):
        status, body, _ = self.http(n, "POST", "/v2/batch", json.dumps({"calls": calls}), **k)
        return json.loads(body)["results"] if status == 200 else [{"problem": {"status": status, "detail": body}}] * len(calls)
    def fill(self, slots, value=lambda s: "v:" + s, n=None):
        for i in range(0, len(slots), 500):
            calls = [{"propose": {"slot": s, "value": value(s), "key": "first"}} for s in slots[i:i + 500]]
            if until(lambda: all(r.get("propose", {}).get("won") for r in self.batch(n or self.names[0], calls)), 30) is None: raise SetupError("could not decide the slots")
    def is_ready(self, n): return self.http(n, "GET", "/readyz", timeout=2)[0] == 200
    def ready(self, names=None, limit=60):
        if until(lambda: all(map(self.is_ready, names or self.names)), limit) is None:
            raise SetupError("not ready: %s" % [(n, self.http(n, "GET", "/readyz")[:2]) for n in names or self.names])
