"""What the reproductions share: five real nodes on loopback, and a few ways to talk to them."""
import base64, http.client, json, os, random, shutil, ssl, subprocess, sys, tempfile, threading, time

BIN = os.path.abspath(sys.argv[1])
T0 = time.time()
def say(*a): print("[%6.1fs]" % (time.time() - T0), *a, flush=True)
def b64(b): return base64.b64encode(b).decode()

class Cluster:
    """Real `verdict serve` processes on loopback. Each node has its own --rollback-counter-dir."""
    def __init__(self, port, tls=False, names="abcde"):
        self.dir, self.tls, self.procs, self.token = tempfile.mkdtemp(prefix="verdict-open-"), tls, {}, None
        self.port = {n: int(os.environ.get("PORT", port)) + 2 * i for i, n in enumerate(names)}
        with open(self.dir + "/cluster.yaml", "w") as f:
            f.write(self.cli("init", *["%s=%s" % (n, self.addr(n)) for n in names]).stdout)
        if tls:
            self.cli("certs")
            self.ctx = ssl.create_default_context(cafile=self.dir + "/certs/ca.pem")
    def __enter__(self): return self
    def __exit__(self, *_):
        self.kill(list(self.procs))
        if os.environ.get("KEEP"): say("kept", self.dir)
        else: shutil.rmtree(self.dir, ignore_errors=True)
    def addr(self, n): return "127.0.0.1:%d" % self.port[n]
    def data(self, n): return "%s/data-%s" % (self.dir, n)
    def mark(self, n): return "%s/mark-%s" % (self.dir, n)
    def log(self, n): return open("%s/%s.log" % (self.dir, n)).read()
    def cli(self, *a): return subprocess.run([BIN, *a], cwd=self.dir, capture_output=True, text=True)
    def client(self, name, *rights):
        self.cli("certs", "--client", name, "--token", *rights)
        return open("%s/certs/client-%s.token" % (self.dir, name)).read().strip()
    def start(self, names):
        for n in names:
            self.procs[n] = subprocess.Popen([BIN, "serve", "--cluster", "cluster.yaml", "--node", n, "--data", self.data(n),
                "--rollback-counter-dir", self.mark(n)] + (["--tls", "certs"] if self.tls else []),
                cwd=self.dir, stdout=subprocess.DEVNULL, stderr=open("%s/%s.log" % (self.dir, n), "a"))
    def kill(self, names):
        for n in names:
            p = self.procs.pop(n); p.kill(); p.wait()
    def http(self, n, method, path, body=None, headers={}):
        h = http.client.HTTPSConnection(self.addr(n), timeout=20, context=self.ctx) if self.tls else http.client.HTTPConnection(self.addr(n), timeout=20)
        try:
            h.request(method, path, body, {**({"Authorization": "Bearer " + self.token} if self.token else {}), **headers})
            r = h.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e: return 0, repr(e).encode()
        finally: h.close()
    def get(self, n, slot): return self.http(n, "GET", "/v1/slots/" + slot)
    def put(self, n, slot, value): return self.http(n, "PUT", "/v1/slots/" + slot, value)
    def bootstrap(self):
        """Founds the cluster. A binary without that command does so unasked."""
        self.founded = True
        self.cli("bootstrap", "--cluster", "cluster.yaml", *(["--ca", "certs/ca.pem", "--credential", "certs/client-admin.pem"] if self.tls else []))
    def is_ready(self, names): return all(self.http(n, "GET", "/readyz")[0] == 200 for n in names)
    def ready(self, names, limit=120):
        end = time.time() + limit
        if not getattr(self, "founded", False): self.bootstrap()
        while not self.is_ready(names):
            if time.time() > end: say("set-up failed: not ready", [self.http(n, "GET", "/readyz") for n in names]); sys.exit(2)
            time.sleep(0.1)

def value(i): return b"alice-" + base64.b64encode(random.Random(i).randbytes(200))[:200]
def batch(c, n, calls):
    """Values and keys are in base64, both ways."""
    coded = lambda call: {name + "_base64" * (name in ("value", "key")): text for name, text in call.items()}
    status, body = c.http(n, "POST", "/v2/batch", json.dumps({"calls": [{kind: coded(call) for kind, call in each.items()} for each in calls]}))
    results = json.loads(body)["results"] if status == 200 else [{}] * len(calls)
    for got in (result[kind] for result in results for kind in ("propose", "read") if kind in result):
        got["value"] = got.pop("value_base64", None) or b64(got.get("value", "").encode())
    return results
def load(c, names, SLOTS):
    """Decides the slots s/0 .. s/SLOTS-1. Each proposer is told that it won."""
    def work(k):
        for first in range(k * 500, SLOTS, 500 * len(names)):
            todo = [{"propose": {"slot": "s/%d" % i, "value": b64(value(i)), "key": b64(b"first")}} for i in range(first, min(first + 500, SLOTS))]
            while todo:
                todo = [call for call, r in zip(todo, batch(c, names[k], todo)) if not r.get("propose", {}).get("won")]
                if todo: time.sleep(0.1)
    threads = [threading.Thread(target=work, args=(k,)) for k in range(len(names))]
    [t.start() for t in threads]; [t.join() for t in threads]
    say("%d slots decided; every proposer was told that it won" % SLOTS)
