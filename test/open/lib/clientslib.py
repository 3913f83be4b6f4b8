"""What the reproductions of the clients share: a cluster whose id its clients know, and users' programs in Go."""
import os, subprocess, sys, tempfile
from cluster import BIN, Cluster, say
import contextlib

class Nodes(Cluster):
    """A Cluster in which each node has its own XDG_STATE_HOME."""
    extra = []
    def start(self, names):
        for n in names:
            self.procs[n] = subprocess.Popen([BIN, "serve", "--cluster", "cluster.yaml", "--node", n, "--data", self.data(n),
                "--rollback-counter-dir", self.mark(n)] + (["--tls", "certs"] if self.tls else []) + self.extra, cwd=self.dir,
                env={**os.environ, "XDG_STATE_HOME": "%s/state-%s" % (self.dir, n)}, stdout=subprocess.DEVNULL, stderr=open("%s/%s.log" % (self.dir, n), "a"))

@contextlib.contextmanager
def running(port=9440, tls=False, names="abcde", rights=("--propose", ""), start=True):
    """Yields a ready cluster, and sets the variables by which clients and commands find it."""
    with Nodes(port, tls, names) as c:
        os.environ["XDG_STATE_HOME"] = c.dir + "/state"
        tempfile.tempdir = c.dir
        c.id = next(l for l in open(c.dir + "/cluster.yaml") if l.startswith("cluster:")).split('"')[1]
        c.endpoints = ",".join(c.addr(n) for n in names)
        c.admin = ["--ca", "certs/ca.pem", "--credential", "certs/client-admin.pem"] if tls else []
        if tls: c.token = c.client("app", *rights)
        if start: c.start(names); c.ready(names)
        os.environ.update(VERDICT_CLUSTER=c.id, VERDICT_ENDPOINTS=c.endpoints)
        if tls: os.environ.update(VERDICT_CA=c.dir + "/certs/ca.pem", VERDICT_CREDENTIAL=c.dir + "/certs/client-app.token")
        try: yield c
        finally:
            tempfile.tempdir = None
            for name in "CLUSTER", "ENDPOINTS", "CA", "CREDENTIAL": os.environ.pop("VERDICT_" + name, None)

def set_up_failed(*why): say("set-up failed:", *why); sys.exit(2)

CONTROL = os.environ.get("CONTROL") == "1"
