"""`verdict check --move --steps --paged --tables` always exits 3 on sound code, so a learner that takes tables cannot be checked.

It reports "no panic: a peer's message does not decode" after two steps. The panic is the model's own, and no replica has
seen the message. That breaks docs/checker.md: exit 3 means "A promise was broken". It also means that the way in which a real
new node is filled, by tables while it is a learner, is in no search. Cause: node.Receive (internal/model/node.go) calls
receiveTable before receiveStep, and receiveTable (tables.go) decodes the model's map message as a replica's.
CONTROL=1 leaves out --tables.
"""
import sys
from checkerlib import CONTROL, failed, verdict

flags = "--replicas 3 --proposers 1 --crashes 0 --move --steps --paged --prompt --no-joins --samples 2000 --budget 30s".split() + ["--tables"] * (not CONTROL)
ran = verdict("check", *flags)
print("verdict check", *flags, "\n" + "\n".join(ran.stdout.splitlines()[:16]), ran.stderr, "\nexit", ran.returncode)
if ran.returncode not in (0, 2, 3, 4): failed("the check ended in an error")
sys.exit(1 if ran.returncode == 3 else 0)
