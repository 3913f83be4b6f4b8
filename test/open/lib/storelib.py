"""Real nodes, each on a small disk of its own that can fill or lose its power."""
import os, signal, struct, subprocess, sys, tempfile, time
from cluster import BIN, Cluster, b64, batch, say
import atexit, fcntl, glob, re

def sh(*a):
    r = subprocess.run(a, capture_output=True, text=True)
    if r.returncode: say("set-up failed:", a, r.stderr); sys.exit(2)
    return r.stdout

class Disks(Cluster):
    """fs is None (a plain directory), "tmpfs", "ext4" or "xfs". The images of the last two are kept in memory."""
    def __init__(self, port, names="abcde", groups=200, fs=None, mib=1024, flags=(), init=(), mkfs=()):
        self.dir, self.tls, self.procs, self.token = tempfile.mkdtemp(prefix="verdict-open-"), False, {}, None
        self.port = {n: int(os.environ.get("PORT", port)) + 2 * i for i, n in enumerate(names)}
        self.names, self.fs, self.flags, self.mounts, self.wrap = names, fs, list(flags), [], {}
        text = self.cli("init", "--groups", str(groups), *init, *["%s=%s" % (n, self.addr(n)) for n in names]).stdout
        open(self.dir + "/cluster.yaml", "w").write(text)
        self.id = re.search(r"cluster: *\"?(\w+)", text).group(1)
        if fs in ("ext4", "xfs"): os.mkdir(self.dir + "/images"); self.mount("-t", "tmpfs", "tmpfs", self.dir + "/images")
        for n in names:
            os.mkdir(self.disk(n))
            if fs == "tmpfs": self.mount("-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", self.disk(n))
            elif fs:
                sh("truncate", "-s", "%dM" % mib, self.image(n))
                sh("mkfs." + fs, "-q", *mkfs, self.image(n))
                self.mount("-o", "loop", self.image(n), self.disk(n))
    def mount(self, *a): sh("mount", *a); self.mounts.append(a[-1])
    def __exit__(self, *a):
        self.kill(list(self.procs))
        for m in reversed(self.mounts): subprocess.run(["umount", m], capture_output=True)
        super().__exit__(*a)
    def disk(self, n): return "%s/disk-%s" % (self.dir, n)
    def image(self, n): return "%s/images/%s" % (self.dir, n)
    def data(self, n): return self.disk(n) + "/data"
    def store(self, n): return glob.glob(self.data(n) + "/store-v*")[0]
    def free(self, n): s = os.statvfs(self.disk(n)); return s.f_bavail * s.f_frsize >> 20
    def start(self, names):
        for n in names:
            self.procs[n] = subprocess.Popen([*self.wrap.get(n, ()), BIN, "serve", "--cluster", "cluster.yaml", "--node", n, "--data", self.data(n), "--slow-call", "0",
                "--rollback-counter-dir", self.mark(n), *self.flags], env={**os.environ, "XDG_STATE_HOME": "%s/state-%s" % (self.dir, n)},
                cwd=self.dir, stdout=subprocess.DEVNULL, stderr=open("%s/%s.log" % (self.dir, n), "a"))
    def stop(self, names):
        for n in names: self.procs[n].terminate()
        return [self.procs.pop(n).wait() for n in names]
    def admin(self, *a):
        return self.cli(*a, "--endpoints", ",".join(map(self.addr, self.names)), "--cluster-id", self.id)
    def use_volumes(self, fails, fs="ext4", mib=512):
        """Gives each node a real file system on a block device whose requests get EIO if fails(node, offset, data) says so.
        Data is None for a read. That function runs in a child process."""
        images, volumes = self.dir + "/images", self.dir + "/volumes"
        os.mkdir(images); os.mkdir(volumes)
        for n in self.names: sh("truncate", "-s", "%dM" % mib, self.image(n)); sh("mkfs." + fs, "-q", *["-b", "4096", "-E", "lazy_itable_init=0"] * (fs == "ext4"), self.image(n))
        if not (server := os.fork()):
            try:
                import errno, fusepy
                class Volumes(fusepy.Operations):
                    def getattr(_, path, fh=None): s = os.stat(images + path); return {k: getattr(s, k) for k in ("st_mode", "st_size", "st_nlink")}
                    def open(_, path, flags): return os.open(images + path, os.O_RDWR)
                    def write(_, path, data, offset, fh):
                        if fails(path[1:], offset, data): raise fusepy.FuseOSError(errno.EIO)
                        return os.pwrite(fh, data, offset)
                    def read(_, path, size, offset, fh):
                        if fails(path[1:], offset, None): raise fusepy.FuseOSError(errno.EIO)
                        return os.pread(fh, size, offset)
                fusepy.FUSE(Volumes(), volumes, foreground=True, direct_io=True, big_writes=True, nothreads=True)
            finally: os._exit(0)
        atexit.register(os.kill, server, signal.SIGKILL)
        if not until(10, lambda: os.path.exists(volumes + "/a")): say("set-up failed: no FUSE"); sys.exit(2)
        self.mounts.append(volumes); self.image = lambda n: volumes + "/" + n
        for n in self.names: self.mount("-o", "loop", self.image(n), self.disk(n))
    def fail_disk(self, n):
        """The file system stops dead, and writes neither its journal nor its cache."""
        fd = os.open(self.disk(n), os.O_RDONLY)
        try: fcntl.ioctl(fd, 0x8004587d, struct.pack("I", 2))
        finally: os.close(fd)
    def remount(self, n):
        for _ in range(50):
            if not subprocess.run(["umount", self.disk(n)], capture_output=True).returncode: break
            time.sleep(0.1)
        sh("mount", "-o", "loop", self.image(n), self.disk(n))
    def metric(self, n, name):
        m = re.search(r"^%s (\S+)$" % re.escape(name), self.http(n, "GET", "/metrics")[1].decode(), re.M)
        return float(m.group(1)) if m else None
    def holding(self, n, secret):
        """The files in a node's data directory that hold some bytes."""
        found = []
        for path in glob.glob(self.data(n) + "/*/*"):
            try:
                if secret in open(path, "rb").read(): found.append(re.sub(r"store-v[^/]*", "store", os.path.relpath(path, self.data(n))))
            except OSError: pass
        return found
    def lines(self, n, pattern): return [l for l in self.log(n).splitlines() if re.search(pattern, l)]

def decide(c, n, pairs, limit=30):
    """Has each (slot, value) win, and returns whether all did within the limit."""
    todo, end = [{"propose": {"slot": s, "value": b64(v), "key": b64(b"k")}} for s, v in pairs], time.time() + limit
    while todo := [t for t, r in zip(todo, batch(c, n, todo)) if not r.get("propose", {}).get("won")]:
        if time.time() > end: return False
        time.sleep(0.1)
    return True

def until(limit, test, step=0.2):
    end = time.time() + limit
    while not test():
        if time.time() > end: return False
        time.sleep(step)
    return True
