"""`verdict check --move --steps --back --progress` with --seal, or with a rival and a retry, exits 3 on sound code.

d has taken a's seat, a is enrolled to take it back, and b is away. c and d are a majority and answer everything. Once d's move
is finished, a starts afresh as a learner, and rightly waits for b. The check reports "broken: progress ... a does not vote". That breaks
docs/checker.md: exit 3 means "A promise was broken". Cause: calm.waiting (internal/model/calm.go) requires a vote of a learner
that cannot copy a majority, though calm.moving excuses it. In the ladder's rung the calm ends before a gets that map.
CONTROL=1 leaves out --seal.
"""
import sys
from checkerlib import CONTROL, failed, verdict

flags = "--replicas 3 --proposers 1 --crashes 0 --move --steps --back --prompt --no-joins --progress --samples 10000 --budget 90s".split() + ["--seal"] * (not CONTROL)
ran = verdict("check", *flags)
print("verdict check", *flags, "\n" + "\n".join(ran.stdout.splitlines()[:6]), ran.stderr, "\nexit", ran.returncode)
if ran.returncode not in (0, 2, 3, 4): failed("the check ended in an error")
sys.exit(1 if ran.returncode == 3 else 0)
