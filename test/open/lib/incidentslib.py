"""Five real nodes, each with counters of its own, and a small record of calls with its checker."""
import os, subprocess, sys, time
from cluster import BIN, Cluster, b64, batch, say, value
import re

CONTROL = bool(os.environ.get("CONTROL"))
def failed(*why): say("set-up failed:", *why); sys.exit(2)
def sh(*command):
    r = subprocess.run(command, capture_output=True, text=True)
    if r.returncode: failed(command, r.stderr)
    return r.stdout
def within(seconds, test):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end: time.sleep(0.1)
    return got

class Site(Cluster):
    def __init__(self, *a, **k):
        super().__init__(*a, **k)
        self.file, self.mounts, self.others, self.loops = "cluster.yaml", [], [], []
    def __exit__(self, *e):
        for p in self.others: p.kill(); p.wait()
        self.kill(list(self.procs))
        for path in reversed(self.mounts): subprocess.run(["umount", "-l", path])
        for device in self.loops: subprocess.run(["losetup", "-d", device])
        super().__exit__(*e)
    def id(self): return re.search(r'cluster: "(\w+)"', open(self.dir + "/" + self.file).read())[1]
    def state(self, n): return "%s/state-%s" % (self.dir, n)
    def env(self, **more):
        tls = {"VERDICT_CA": self.dir + "/certs/ca.pem", "VERDICT_CREDENTIAL": self.dir + "/certs/client-admin.pem"} if self.tls else {"VERDICT_CLUSTER": self.id()}
        return {**os.environ, "VERDICT_ENDPOINTS": ",".join(map(self.addr, self.port)), **tls, **more}
    def run(self, *a, timeout=60, **env):
        try: return subprocess.run([BIN, *a], cwd=self.dir, env=self.env(**env), capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired: return subprocess.CompletedProcess(a, 124, "", "timed out")
    def bootstrap(self):
        self.founded = True
        if (r := self.run("bootstrap", "--cluster", self.file, timeout=20)).returncode: failed("bootstrap", r.stderr, {n: p.poll() for n, p in self.procs.items()})
    def start(self, names, before=(), flags=(), stderr=None, **env):
        for n in names:
            self.procs[n] = subprocess.Popen([*before, BIN, "serve", "--cluster", self.file, "--node", n, "--data", self.data(n), "--rollback-counter-dir", self.mark(n), *flags]
                + (["--tls", "certs"] if self.tls else []), cwd=self.dir, env={**os.environ, "XDG_STATE_HOME": self.state(n), **env},
                stdout=subprocess.DEVNULL, stderr=stderr or open("%s/%s.log" % (self.dir, n), "a"))
    def stop(self, names):
        for n in names: self.procs[n].terminate()
        return [self.procs.pop(n).wait(30) for n in names]
    def mount(self, *a):
        os.makedirs(a[-1], exist_ok=True); sh("mount", *a); self.mounts.append(a[-1])
    def disk(self, name, size=1 << 30):
        with open(image := "%s/%s.img" % (self.dir, name), "w") as f: f.truncate(size)
        self.loops.append(sh("losetup", "-f", "--show", image).strip())
        return self.loops[-1]
    def umount(self, path): sh("umount", path); self.mounts.remove(path)
    def recover(self, names):
        """The steps of docs/recovery.md, for stopped nodes. Returns the plan's report."""
        for n in names:
            r = self.run("recover", "survey", "--rollback-counter-dir", self.mark(n), "%s=%s" % (n, self.data(n)), XDG_STATE_HOME=self.state(n))
            if r.returncode: failed("survey", r.stderr)
            open("%s/%s.survey" % (self.dir, n), "w").write(r.stdout)
        plan = self.run("recover", "plan", "--cluster", self.file, *[n + ".survey" for n in names])
        if not os.path.exists(self.dir + "/recovery/plan.json"): failed("plan", plan.stdout, plan.stderr)
        for n in names:
            r = self.run("recover", "apply", "--rollback-counter-dir", self.mark(n), "recovery/plan.json", "%s=%s" % (n, self.data(n)), XDG_STATE_HOME=self.state(n))
            if r.returncode: failed("apply", r.stderr)
        self.file = "recovery/cluster.yaml"
        return plan.stdout

def read_back(c, n, count):
    """Of the slots that load() decided: those now called undecided, those with another value, and those with no answer."""
    undecided, other, silent = [], [], []
    for first in range(0, count, 500):
        todo = list(range(first, min(first + 500, count)))
        for _ in range(5):
            got = [r.get("read") for r in batch(c, n, [{"read": {"slot": "s/%d" % i}} for i in todo])]
            undecided += [i for i, r in zip(todo, got) if r and not r["decided"]]
            other += [i for i, r in zip(todo, got) if r and r["decided"] and r["value"] != b64(value(i))]
            if not (todo := [i for i, r in zip(todo, got) if not r]): break
        silent += todo
    return undecided, other, silent

def supervised_until_well(c, names="abcde", limit=60):
    """Starts any node again that exits, as the shipped unit does, until all have been ready for 4 s and `status` says that all is well."""
    end, since = time.time() + limit, time.time()
    while time.time() < end:
        for n in names:
            if c.procs[n].poll() is not None: say(n, "has exited, and is started again"); c.start(n); since = time.time()
        if not c.is_ready(names): since = time.time()
        if time.time() - since > 4 and c.run("status").returncode == 0: return True
        time.sleep(0.2)
    return False
