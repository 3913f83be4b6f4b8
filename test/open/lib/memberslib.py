"""Shared by the scripts about changes of members: a fleet whose links can be cut, and whose map can be read."""
import collections, os, re, shutil, signal, subprocess, sys, tempfile
from fleetlib import Fleet, SetupError, now
import yaml

T0 = now()
def say(*a): print("[%6.1fs]" % (now() - T0), *a, flush=True)
CONTROL = bool(os.environ.get("CONTROL"))


class Members(Fleet):
    """zones has one entry for each founder, and spares one for each spare. Each node runs under a group id of its own, by which nft tells its links apart."""

    def __init__(self, zones, spares=(), init=(), own_disks=False, **options):
        if len(sys.argv) > 1: os.environ.setdefault("VERDICT_BIN", sys.argv[1])
        super().__init__(len(zones), 1, **options)
        self.layout, self.spares, self.init_flags = list(zones), list(spares), self.init_flags + list(init)
        self.marked, self.own_disks, self.mounts = False, own_disks, []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.dir = tempfile.mkdtemp(prefix="verdict-members-")
        try:
            first, spares = [self.new(z) for z in self.layout], [self.new(z) for z in self.spares]
            args = [a for n in spares for a in ("--spare", n.spec)] + [n.spec for n in first]
            made = subprocess.run([self.binary, "init", "--groups", str(self.groups), *self.init_flags, *args], capture_output=True, text=True)
            if made.returncode: raise SetupError("init: " + made.stderr)
            self.keep(made.stdout)
            self.founding = self.file
            self.id = re.search(r'^cluster: "(\w+)"', made.stdout, re.M).group(1)
            self.start(first + spares)
            self.cli("bootstrap", "--cluster", self.file)
            if self.wait_ready(first, 120) is None: raise SetupError("the cluster did not form")
        except BaseException:
            self.__exit__(); raise
        return self

    def __exit__(self, *_):
        if self.load: self.load.process.kill()
        self.load = None
        self.stop(list(self.nodes.values()), signal.SIGKILL)
        for place in self.mounts: subprocess.run(["umount", place])
        if self.marked: subprocess.run(["nft", "delete", "table", "ip", "members"])
        if os.environ.get("KEEP") or getattr(self, "kept", False): say("kept", self.dir)
        else: shutil.rmtree(self.dir, ignore_errors=True)

    def new(self, zone):
        n = super().new(zone)
        if not zone: n.spec = f"{n.name}={n.address}"
        n.index = len(self.nodes)
        return n

    def nft(self, text): subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def start(self, nodes, serve=True):
        if not self.marked:
            self.marked = True
            self.nft("table ip members { set cut { typeof ct mark; }; chain tag { type filter hook output priority -10; }; chain out { type filter hook output priority 0; ct mark @cut drop; }; }")
            self.tagged = set()
        rules = [f"add rule ip members tag ct state new meta skgid {20000 + a.index} tcp dport {b.port + 1} ct mark set {a.index * 1000 + b.index}"
                 for a in self.nodes.values() for b in self.nodes.values() if a is not b and not getattr(a, "gone", 0) and not getattr(b, "gone", 0)]
        if fresh := [r for r in rules if r not in self.tagged]:
            self.nft("\n".join(fresh)); self.tagged.update(fresh)
        for n in nodes:
            home = getattr(n, "machine", n.name)
            os.makedirs(self.path(home, "run"), exist_ok=True)
            if self.own_disks and self.path(home, "data") not in self.mounts:
                self.mounts.append(self.path(home, "data")); os.makedirs(self.mounts[-1])
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "none", self.mounts[-1]], check=True)
            n.file = n.file or self.file
            env = dict(os.environ, XDG_STATE_HOME=self.path(home, "state"), GOMAXPROCS=str(self.threads), GOGC="100", **n.env)
            args = [n.binary, "serve", "--cluster", n.file, "--node", n.name, "--data", self.path(home, "data", *["store"] * self.own_disks),
                    "--rollback-counter-dir", self.path(home, "run")] + self.flags + (["--tls", self.path("certs")] if self.tls else [])
            with open(self.path(n.name + ".log"), "ab") as log:
                n.process = subprocess.Popen(args, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=20000 + n.index)
        if serve: self.route(add=nodes)

    def cut(self, some, others):
        marks = {x.index * 1000 + y.index for a in some for b in others if a is not b for x, y in ((a, b), (b, a))}
        if marks: self.nft("add element ip members cut { %s }" % ",".join(map(str, marks)))

    def room(self, n, free=None):
        """Fills a node's own disk until so many bytes are free, or gives all the room back."""
        with open(self.path(n.name, "data", "ballast"), "w") as ballast:
            if free is not None and (size := shutil.disk_usage(ballast.name).free - free) > 0:
                try: os.posix_fallocate(ballast.fileno(), 0, size)
                except OSError: os.posix_fallocate(ballast.fileno(), 0, size * 9 // 10)

    def kill(self, nodes): self.stop(nodes, signal.SIGKILL)
    def wipe(self, n): shutil.rmtree(self.path(n.name), ignore_errors=True)
    def named(self, *names): return [self.nodes[n] for n in names]

    def map(self, at=None, timeout=15):
        code, out, err = self.cli("node", "map", at=at, timeout=timeout)
        return yaml.load(out, yaml.CSafeLoader) if code == 0 else None

    def must(self, *args, **options):
        code, out, err = self.cli(*args, **options)
        if code != 0: raise SetupError(f"{' '.join(args)}: exit {code}: {out[-300:]} {err[-600:]}")
        return out


def moving(layout):
    return bool(layout.get("learners")) or any(">" in s for row in layout["placement"].values() for s in row) or any(n.get("leaving") for n in layout["nodes"])

def seats(layout):
    return collections.Counter(s.split(">")[-1].split("/")[0] for row in layout["placement"].values() for s in row)
