"""Real nodes of any release, each with its own state directory, and ways to ask them and to run commands."""
import base64, http.client, json, os, random, re, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback, urllib.parse

BIN = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else os.environ["VERDICT_BIN"])
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()

def say(*a): print("[%6.1fs]" % (time.time() - T0), *a, flush=True)
def b64(b): return base64.b64encode(b if isinstance(b, bytes) else b.encode()).decode()
class SetupError(Exception): pass
def need(ok, *why):
    if not ok: raise SetupError(" ".join(str(w) for w in why))
    return ok
def wait_for(test, seconds, step=0.1):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end: time.sleep(step)
    return got
def main(scene):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: code = scene()
    except Exception: traceback.print_exc(); say("set-up failed"); code = 2
    sys.exit(code or 0)

class Site:
    """One cluster. With TLS it has the identities billing and rival, which may propose anything."""
    def __init__(self, port, names="abcde", binary=None, tls=False, groups=20, init=(), zones=None):
        self.dir, self.binary, self.tls, self.procs, self.extra = tempfile.mkdtemp(prefix="verdict-"), binary or BIN, tls, {}, []
        self.base, self.port, self.names, self.file, self.certs, self.datadir = port, {}, list(names), "cluster.yaml", "certs", {}
        r = self.run("init", "--groups", str(groups), *init, *["%s=%s%s" % (n, self.addr(n), "@" + zones[n] if zones else "") for n in names], bare=True)
        need(r.returncode == 0, "init:", r.stderr)
        open(self.path(self.file), "w").write(r.stdout)
        if tls:
            need(self.run("certs", bare=True).returncode == 0, "certs")
            for who in ("billing", "rival"):
                r = self.run("certs", "--client", who, "--propose", "", bare=True); need(r.returncode == 0, r.stderr)
    def __enter__(self): return self
    def __exit__(self, *_):
        self.stop(list(self.procs), signal.SIGKILL)
        for p in self.extra: p.kill(); p.wait()
        if os.environ.get("KEEP"): say("kept", self.dir)
        else: shutil.rmtree(self.dir, ignore_errors=True)
    def path(self, *p): return os.path.join(self.dir, *p)
    def addr(self, n): return "127.0.0.1:%d" % self.port.setdefault(n, self.base + 2 * len(self.port))
    def data(self, n): return self.datadir.get(n) or self.path("data-" + n)
    def log(self, n): return open(self.path(n + ".log")).read()
    @property
    def id(self): return re.search(r'^cluster: "?([0-9a-f]{32})', open(self.path(self.file)).read(), re.M)[1]
    def machine(self, n): return {**os.environ, "XDG_STATE_HOME": self.path("state-" + n), "GOMAXPROCS": "2"}
    def counter(self, n): return ["--rollback-counter-dir", self.path("counter-" + n)]
    def env(self, at=None):
        e = {**os.environ, "VERDICT_ENDPOINTS": ",".join(self.addr(n) for n in at or self.names), "VERDICT_CLUSTER": self.id}
        if self.tls: e.update(VERDICT_CA=self.path(self.certs, "ca.pem"), VERDICT_CREDENTIAL=self.path(self.certs, "client-admin.pem"))
        return e
    def run(self, *a, bare=False, binary=None, at=None, env=None, timeout=120, **kw):
        return subprocess.run([binary or self.binary, *a], cwd=self.dir, env=env or (os.environ if bare else self.env(at)), capture_output=True, text=True, errors="replace", timeout=timeout, **kw)
    def must(self, *a, **kw):
        r = self.run(*a, **kw); need(r.returncode == 0, a, "exits", r.returncode, r.stdout[-1500:], r.stderr[-1500:]); return r
    def spawn(self, *a, log="spawned.log", at=None, env=None, binary=None):
        out = open(self.path(log), "a")
        self.extra.append(subprocess.Popen([binary or self.binary, *a], cwd=self.dir, env=env or self.env(at), stdout=out, stderr=out))
        return self.extra[-1]
    def start(self, names=None, binary=None, file=None):
        for n in names or self.names:
            self.procs[n] = subprocess.Popen([binary or self.binary, "serve", "--cluster", file or self.file, "--node", n, "--data", self.data(n), *self.counter(n)] + (["--tls", self.certs] if self.tls else []),
                cwd=self.dir, env=self.machine(n), stdout=subprocess.DEVNULL, stderr=open(self.path(n + ".log"), "a"))
    def stop(self, names=None, how=signal.SIGTERM):
        ps = [self.procs.pop(n) for n in list(self.procs if names is None else names) if n in self.procs]
        for p in ps: p.send_signal(how); p.send_signal(signal.SIGCONT)
        for p in ps:
            try: p.wait(30)
            except subprocess.TimeoutExpired: p.kill(); p.wait()
    def wipe(self, n):
        for d in (self.data(n), self.path("state-" + n), self.path("counter-" + n)): shutil.rmtree(d, ignore_errors=True)
        os.makedirs(self.data(n), exist_ok=True)
    def is_ready(self, names=None): return all(self.http(n, "GET", "/readyz")[0] == 200 for n in names or list(self.procs))
    def ready(self, names=None, limit=60):
        need(wait_for(lambda: self.is_ready(names), limit), "not ready:", [(n, self.http(n, "GET", "/readyz")) for n in names or self.procs])
    def up(self):
        self.start()
        if self.binary == BIN: self.must("bootstrap", "--cluster", self.file)
        self.ready(); return self
    def connect(self, n, who="billing", timeout=20):
        if not self.tls: return http.client.HTTPConnection(self.addr(n), timeout=timeout)
        ctx = ssl.create_default_context(cafile=self.path(self.certs, "ca.pem")); ctx.load_cert_chain(self.path(self.certs, "client-%s.pem" % who))
        return http.client.HTTPSConnection(self.addr(n), timeout=timeout, context=ctx)
    def http(self, n, method, path, body=None, headers={}, who="billing", timeout=20):
        h = self.connect(n, who, timeout)
        try:
            h.request(method, path, body, headers); r = h.getresponse(); return r.status, r.read()
        except (OSError, http.client.HTTPException) as e: return 0, repr(e).encode()
        finally: h.close()
    def get(self, n, slot, **kw): return self.http(n, "GET", "/v1/slots/" + urllib.parse.quote(slot), **kw)
    def put(self, n, slot, value, key=None, **kw):
        return self.http(n, "PUT", "/v1/slots/" + urllib.parse.quote(slot), value, {} if key is None else {"Idempotency-Key": key}, **kw)
    def batch(self, n, calls, **kw):
        """Each call is (slot,) or (slot, value, key). Each result is (word, value)."""
        new = self.binary == BIN; s = "_base64" * new
        body = [{"read": {"slot": c[0]}} if len(c) == 1 else {"propose": {"slot": c[0], "value" + s: b64(c[1]), "key" + s: b64(c[2])}} for c in calls]
        status, text = self.http(n, "POST", "/v2/batch" if new else "/v1/batch", json.dumps({"calls": body}), **kw)
        if status != 200: return [("error %d" % status, text)] * len(calls)
        out = []
        for r in json.loads(text)["results"]:
            got = r.get("propose", r.get("read"))
            if got is None:
                text = json.dumps(r); out.append(("sealed" if "problem:sealed" in text else "retired" if "problem:retired" in text else "error", text.encode())); continue
            v = base64.b64decode(got["value_base64"]) if "value_base64" in got else got.get("value", "").encode() if new else base64.b64decode(got.get("value", ""))
            out.append((("won" if got.get("won") else "lost") if "propose" in r else "decided" if got.get("decided") else "undecided", v))
        return out
    def ask(self, calls, size=500, limit=60, **kw):
        """As batch, at any running node, and again after errors."""
        out, end = [None] * len(calls), time.time() + limit
        todo = list(range(len(calls)))
        while todo:
            for k in range(0, len(todo), size):
                part = todo[k:k + size]
                for i, r in zip(part, self.batch(random.choice(list(self.procs)), [calls[i] for i in part], **kw)): out[i] = r
            todo = [i for i in todo if out[i][0].startswith("error")]
            if todo and time.time() > end: break
            if todo: time.sleep(0.2)
        return out
    def fill(self, count, prefix="payment/", size=0):
        calls = [("%s%d" % (prefix, i), b"alice-%d" % i + os.urandom(size), "key-%d" % i) for i in range(count)]
        got = self.ask(calls, size=max(1, min(500, 1000000 // (size + 1))))
        need(all(r[0] == "won" for r in got), "the first proposals did not all win:", tally(got), [r for r in got if r[0] != "won"][:1])
        return calls
    def survey(self, n, **kw):
        r = self.run("recover", "survey", *self.counter(n), "%s=%s" % (n, self.data(n)), env=self.machine(n), binary=BIN, **kw)
        open(self.path(n + ".survey"), "w").write(r.stdout); return r
    def apply(self, n, out="recovery", **kw):
        return self.run("recover", "apply", *self.counter(n), out + "/plan.json", "%s=%s" % (n, self.data(n)), env=self.machine(n), binary=BIN, **kw)
    def recover(self, names=None, flags=(), out="recovery"):
        """Steps 2 to 5 of docs/recovery.md. It returns the plan's report."""
        names = names or self.names
        for n in names: r = self.survey(n); need(r.returncode == 0, "survey", n, r.stderr)
        report = self.must("recover", "plan", "--cluster", self.file, "--out", out, *flags, *[n + ".survey" for n in names], binary=BIN).stdout
        for n in names: r = self.apply(n, out); need(r.returncode == 0, "apply", n, r.stderr)
        self.file, self.binary = out + "/cluster.yaml", BIN
        if self.tls: self.must("certs", "--cluster", self.file, "--dir", "certs-" + out, "--like", self.certs, bare=True); self.certs = "certs-" + out
        return report

def tally(results):
    t = {}
    for r in results: t[r[0]] = t.get(r[0], 0) + 1
    return t
def show(r): return "exit %d\n" % r.returncode + "".join("      | " + l + "\n" for l in (r.stdout[-1200:] + r.stderr[-1200:]).splitlines()).rstrip("\n")
def metric(c, n, name):
    found = re.findall(r"^%s(?:\{.*\})? (\S+)$" % name, c.http(n, "GET", "/metrics")[1].decode(), re.M)
    return sum(map(float, found)) if found else None

def slow_flushes(c, n, ms):
    """Delays each flush of a running node, until it ends."""
    c.extra.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=%d" % (1000 * ms),
                                     "-p", str(c.procs[n].pid)], stderr=subprocess.DEVNULL))
def layout(c, at="a"):
    text = c.run("node", "map", at=at).stdout
    return " ".join(re.sub("#.*", "", text[text.find("placement:"):]).split())
def granted(c, at="a"):
    """The node that was last granted a seat, and has not finished."""
    m = re.search(r'>(\w+)/\d+"', layout(c, at))
    return m and m[1]
def replica(c, n):
    status, body = c.http(n, "GET", "/v1/status")
    return status == 200 and (json.loads(body).get("replicas") or [{}])[0] or {}
