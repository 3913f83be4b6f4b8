"""`verdict check --move --disk-losses 1 --progress` exits 3 at three replicas.

d has claimed a's seat, and copied a. Then a's disk is emptied, and c is cut off. The model counts d and b as a majority,
but d does not vote without c. Either group.owesProgress (internal/model/owed.go) asks too much, or the replica waits needlessly.
CONTROL=1 loses no disk.
"""
import os, subprocess, sys, tempfile

flags: list[str] = "--replicas 3 --proposers 1 --crashes 0 --move --wipes --prompt --no-joins --progress --budget 90s".split()
if os.environ.get("CONTROL") != "1":
    flags += ["--disk-losses", "1"]
with tempfile.TemporaryDirectory() as home:
    code: int = subprocess.run([os.path.abspath(sys.argv[1]), "check", *flags], cwd=home).returncode
sys.exit({0: 0, 3: 1}.get(code, 2))
