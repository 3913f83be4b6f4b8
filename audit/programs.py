"""Other builds of Verdict, and the scenes that need no cluster of their own: the checker, the simulator, and the tests that rows.py names."""
import collections, concurrent.futures, json, os, random, re, subprocess, sys
from pathlib import Path

import rows
from cluster import AUDIT, probe, verdict

ROOT = AUDIT.parent
# The packages of each scene of tests. The last takes all the others.
PARTS = {"claims": "test/claims", "cluster": "test", "packages": "sdk/conformance", "release": "deploy/release", "known": None, "rest": None}


def go(*args, cwd=ROOT, **options):
    return subprocess.run(["go", *map(str, args)], cwd=cwd, **{"text": True, "stdout": subprocess.PIPE, **options})


def release(commit):
    """Builds an earlier release from the repository's history."""
    source = Path("data.release").resolve()
    source.mkdir()
    subprocess.run(["tar", "-xC", source], input=subprocess.run(["git", "archive", commit], cwd=ROOT, stdout=subprocess.PIPE, check=True).stdout, check=True)
    go("build", "-trimpath", "-buildvcs=false", "-tags", "baddisk", "./cmd/verdict", cwd=source, check=True)
    return str(source / "verdict")


def with_a_clock_to_set():
    """Builds a Verdict whose node NAME adds the seconds in the file clock.NAME to the time of day. The machine's own clock is left alone."""
    folder, clock = Path("data.clock").resolve(), Path(go("env", "GOROOT").stdout.strip(), "src/time/time.go")
    folder.mkdir()
    line, text = "sec, nsec, mono := runtimeNow()\n", clock.read_text()
    assert line in text
    (folder / "time.go").write_text(text.replace(line, line + "sec += Jump\n") + "\nvar Jump int64\n")
    (folder / "jump.go").write_text("""package main
        import ("os"; "slices"; "strconv"; "time")
        func init() {
            if i := slices.Index(os.Args, "--node"); i > 0 {
                set := func() {
                    text, _ := os.ReadFile("clock." + os.Args[i+1])
                    if n, err := strconv.Atoi(string(text)); err == nil { time.Jump = int64(n) }
                }
                set()
                go func() { for range time.Tick(50 * time.Millisecond) { set() } }()
            }
        }""")
    (folder / "overlay").write_text(json.dumps({"Replace": {str(clock): str(folder / "time.go"), str(ROOT / "cmd/verdict/jump.go"): str(folder / "jump.go")}}))
    go("build", "-overlay", folder / "overlay", "-o", folder / "verdict", "./cmd/verdict", check=True)
    return str(folder / "verdict")


def replays():
    """P6, P89, P91: four planted bugs, drawn from those with short traces, are found, shrunk and replayed."""
    table = re.findall(r"^\| \*\*([\w-]+)\*\*.*`replicas=3 .*\| (\d+) \|$", (ROOT / "internal/lab/plant/bugs/README.md").read_text(), re.M)
    bugs = ["vote-before-flush", *random.Random(os.environ["FRESH_SEED"]).sample([bug for bug, steps in table if int(steps) <= 12 and bug != "vote-before-flush"], 3)]
    Path("data.bugs").mkdir()
    small = "check", "--replicas", 3, "--proposers", 2, "--crashes", 1
    verdict(*small, "--certificate", "safe.cert", check=True)
    for bug in bugs:
        planted = go("run", "./cmd/plant", bug, env={**os.environ, "TMPDIR": os.path.abspath("data.bugs")})
        probe("a plain check finds a planted bug", planted.returncode == 0, bug)
        [trace] = Path("data.bugs").glob(f"*/{bug}.trace")
        binary = trace.with_name("verdict-" + bug)
        told = {(run.returncode, run.stdout) for cores in (1, 2, 3, 12) * 5 for run in [verdict("replay", trace, binary=binary, env={**os.environ, "GOMAXPROCS": str(cores)})]}
        probe("a violation replays the same every time, and not on the real code", [code for code, _ in told] == [3] and verdict("replay", trace).returncode == 0, bug)
        Path("damaged.trace").write_text(trace.read_text().replace("propose", "prepare", 1) + "x")
        probe("a damaged trace is rejected", verdict("replay", "damaged.trace", binary=binary).returncode not in (0, 3), bug)
        if bug == bugs[0]:
            exits = verdict("verify", "safe.cert").returncode, verdict("verify", "safe.cert", binary=binary).returncode
            probe("a certificate holds only for handlers that are safe", exits[0] == 0 != exits[1], exits)


def proofs():
    """P90: those rows of docs/checker.md that it says take up to 100 s of processor time, or any number of seconds in PROOFS_S."""
    text, searches = (ROOT / "docs/checker.md").read_text(), []
    for heading, more in ("## What is proved", []), ("## Progress", ["--progress"]):
        for r, p, flags, cost, unit in re.findall(r"^\| (\d) x (\d) \| `([^`]+)`.*?\| (\d+) (s|min) \|", text.split(heading + "\n")[1].split("\n## ")[0], re.M):
            if int(cost) * (60 if unit == "min" else 1) <= int(os.environ.get("PROOFS_S", 100)):
                searches.append(["check", "--replicas", r, "--proposers", p, "--budget", "2h", *more, *flags.split()])
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        for search, ended in zip(searches, pool.map(lambda search: verdict(*search), searches)):
            probe("a search of docs/checker.md completes", ended.returncode == 0, *search, "exits", ended.returncode, ended.stdout[-2000:] * bool(ended.returncode))


def same_bytes():
    """P65: two clones in different places give the same release."""
    sums = []
    for clone in Path("data.one").resolve(), Path("data.another/place").resolve():
        subprocess.run(["git", "clone", "-q", ROOT, clone], check=True)
        subprocess.run(["deploy/release/build"], cwd=clone, stdout=sys.stderr, check=True)
        sums.append((clone / "dist/SHA256SUMS").read_text())
    probe("the same commit gives the same release", sums[0] and sums[0] == sums[1])


def simulator():
    """P93: the three seeds that once failed, each twice, and 300 that nobody has seen."""
    go("build", "-o", os.path.abspath("data.simulate"), "./cmd/simulate", check=True)
    simulate = lambda *args: verdict(*args, "--no-shrink", "--dir", os.path.abspath("seeds"), binary=os.path.abspath("data.simulate"), cwd=ROOT, stderr=subprocess.STDOUT)
    for seed in 3227, 44721, 95462:
        runs = simulate("--seed", seed), simulate("--seed", seed)
        hashes = [re.findall(r"\b[0-9a-f]{12,}\b", run.stdout) for run in runs]
        probe("a seed always gives the same history", hashes[0] and hashes[0] == hashes[1], seed, hashes)
        probe("no seed breaks a promise", runs[0].returncode == 0, runs[0].stdout[-2000:])
    many = simulate("--seed", os.environ["FRESH_SEED"], "--seeds", 300, "--keep-going")
    probe("no seed breaks a promise", many.returncode == 0, many.stdout[-4000:])


def tests(part):
    """Runs the tests that rows.py names in a part of the repository. A test that is skipped has checked nothing, and a known issue that shows is a breach."""
    chosen = collections.defaultdict(list)
    for name, package in rows.tests().items():
        home = "known" if name.startswith("TestKnownIssue") else next((part for part in PARTS if PARTS[part] == package), "rest")
        if home == part and package != "test/deadlines":  # the group "time" plays those
            chosen[package].append(name)

    def run(package):
        tags = "known" if part == "known" else "long,heavy" if package.startswith("test") else "heavy"
        ended = go("test", ".", "-json", "-count=1", "-vet=off", "-tags", tags, "-run", f"^({'|'.join(chosen[package])})$",
                   *["-parallel", 3] * (part == "packages"), cwd=ROOT / package)
        return [json.loads(line) for line in ended.stdout.splitlines()]

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        events = [event for events in pool.map(run, chosen) for event in events]
    said, left = collections.defaultdict(str), {name for names in chosen.values() for name in names}
    for event in events:
        name = event.get("Test", "").split("/")[0]
        said[name] += event.get("Output", "")
        if name == event.get("Test") and event["Action"] in ("pass", "fail"):
            if part == "known" and event["Action"] == "fail":
                continue  # it has shown nothing, or something else
            kept = event["Action"] == "pass" and "EXPECTED FAILURE" not in said[name]
            probe(name, kept, f"{event['Elapsed']} s", "" if kept else said[name])
            left.remove(name)
    for name in left:
        print("no result:", name, said[name], file=sys.stderr)
    if left:
        sys.exit(said[""])
