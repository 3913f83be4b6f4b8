"""The same in Python.

    python3 examples/retry-or-void/main.py 1042 retry worker-b
"""
import sys
import uuid

import verdict

if len(sys.argv) not in (4, 5):
    sys.exit("usage: main.py PAYMENT retry|void WORKER [KEY of an attempt to resume]")
payment, action, worker = sys.argv[1:4]
# The key names this one attempt. With the worker's name for a key, two runs of one worker would both be told to pay.
key = sys.argv[4] if len(sys.argv) == 5 else str(uuid.uuid4())
print("if this run fails, resume it with the key", key, file=sys.stderr)

with verdict.Client() as client:
    decided, won = client.propose(f"payment/{payment}/fate", action, key=key)
if won:
    print(f"{worker} will {action} payment {payment}")
else:
    print(f"{worker} does nothing: another will {decided.decode()} payment {payment}")
