"""A short spell in which some reads fail at random makes the nodes set their sound stores aside, and stop the cluster for good.

Five nodes have ext4 on volumes of one storage server. For 20 s, one read in ten gets EIO there, at random. No sector is
bad, no byte is changed, and no write fails. Afterwards every file can be read, but the stores have been set aside as damaged, and no
group decides or answers again until 'verdict recover' gives the cluster a new id.

failures.md: "Only a file that stays unreadable while the disk otherwise works, as with a bad sector, counts as damaged."
Cause: failstop/recheck.go, recheck. The suspect table is read whole, which takes hundreds of requests, twice and with no pause, and any
failure anywhere counts. The probe that shows the disk to work reads one byte of a few files, with a second try for each. So a disk that
fails at random passes the probe and fails the table. Nothing checks that the same place fails, or that it goes on failing.

CONTROL=1 leaves the errors out. With CONTROL=2 every read fails for those 20 s, which the cluster survives."""
import glob, os, random, sys, time
from cluster import batch, say
from storelib import Disks, decide, until
import mmap
N, CONTROL = "abcde", os.environ.get("CONTROL")
PERCENT = {"1": 0, "2": 100}.get(CONTROL, int(os.environ.get("PERCENT", 10)))
failing = mmap.mmap(-1, 1)
with Disks(21300) as c:
    c.use_volumes(lambda n, offset, data: data is None and random.randrange(100) < failing[0], os.environ.get("FS", "ext4"))
    c.start(N); c.ready(N)
    SLOTS, val = 12000, lambda i: b"%4096d" % i
    if not all(decide(c, N[k % 5], [("s/%d" % i, val(i)) for i in range(k * 200, k * 200 + 200)]) for k in range(SLOTS // 200)): sys.exit(2)
    time.sleep(5); c.ready(N)
    for path in glob.glob(c.dir + "/disk-*/data/*/*.sst"):  # as in a store that is larger than memory
        with open(path) as f: os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    say("%d slots are decided; for 20 s, %d%% of reads fail while a client reads old slots" % (SLOTS, PERCENT))
    failing[0], end = PERCENT, time.time() + 20
    while time.time() < end: batch(c, random.choice(N), [{"read": {"slot": "s/%d" % random.randrange(SLOTS)}} for _ in range(200)])
    failing[0] = 0
    well = until(45, lambda: c.is_ready(N) and c.get("a", "s/1") == (200, val(1)))
    aside = [n for n in N if glob.glob(c.data(n) + "/damaged-*")]
    say("stores set aside:", aside, "; all their", len([open(p, "rb").read() for p in glob.glob(c.dir + "/disk-*/data/damaged-*/*")]), "files can be read")
    for l in [l for n in aside for l in c.lines(n, "setting damaged")][:1]: print("   ", l[l.find("cause="):][:90])
    if well: say("the cluster goes on"); sys.exit(1 if aside else 0)
    say("45 s after the last error, a decided slot gets", *c.get("a", "s/1")); say("and a new one gets", c.put("b", "new", b"x")[0])
    sys.exit(1)
