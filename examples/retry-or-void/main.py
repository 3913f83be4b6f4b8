"""The same in Python, with nothing but the standard library.

    python3 examples/retry-or-void/main.py 1042 retry worker-b
"""
import http.client
import os
import sys
import time
import uuid
from contextlib import closing
from urllib.parse import quote

ENDPOINTS = (os.environ.get("VERDICT_ENDPOINTS") or "127.0.0.1:7400").split(",")


def propose(slot, value, key):
    """Go round the nodes, always with the same key. Return the decided value, and whether we won."""
    for attempt in range(30):
        time.sleep(0.05 * attempt)
        try:
            with closing(http.client.HTTPConnection(ENDPOINTS[attempt % len(ENDPOINTS)], timeout=3)) as node:
                node.request("PUT", "/v1/slots/" + quote(slot, safe=""), value, {"Idempotency-Key": key})
                response = node.getresponse()
                status, body = response.status, response.read()
        except (OSError, http.client.HTTPException):
            continue  # No answer. The proposal may have won all the same, and the key will tell.
        if status in (200, 201):
            return body, status == 201
        if status < 500 and status != 429:
            raise ValueError(body.decode())
    raise TimeoutError(f"the proposal for {slot} may still win: ask again with the key {key}")


if len(sys.argv) not in (4, 5):
    sys.exit("usage: main.py PAYMENT retry|void WORKER [KEY of an attempt to resume]")
payment, action, worker = sys.argv[1:4]
# The key names this one attempt. With the worker's name for a key, two runs of one worker would both be told to pay.
key = sys.argv[4] if len(sys.argv) == 5 else str(uuid.uuid4())
print("if this run fails, resume it with the key", key, file=sys.stderr)
decided, won = propose(f"payment/{payment}/fate", action.encode(), key)
if won:
    print(f"{worker} will {action} payment {payment}")
else:
    print(f"{worker} does nothing: another will {decided.decode()} payment {payment}")
