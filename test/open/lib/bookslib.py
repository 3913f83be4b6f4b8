"""Shared by the scripts on seals, retention and the feed: a fleet whose links can be cut, names with times, and spans."""
import urllib.parse
import json, os, subprocess
from fleetlib import Fleet, SetupError, now

CONTROL = os.environ.get("CONTROL") == "1"
T0 = now()
def say(*a): print("[%6.1fs]" % (now() - T0), *a, flush=True)


class CutFleet(Fleet):
    """Each node runs under a group id of its own, so that nftables can cut the link between two of them."""

    def gid(self, n): return 5000 + int(n.name[1:])

    def start(self, nodes, serve=True):
        for n in nodes:
            os.makedirs(self.path(n.name, "run"), exist_ok=True)
            n.file = n.file or self.file
            env = dict(os.environ, XDG_STATE_HOME=self.path(n.name, "state"), GOMAXPROCS=str(self.threads), **n.env)
            args = [n.binary, "serve", "--cluster", n.file, "--node", n.name, "--data", self.path(n.name, "data"),
                    "--rollback-counter-dir", self.path(n.name, "run")] + self.flags + (["--tls", self.path("certs")] if self.tls else [])
            with open(self.path(n.name + ".log"), "ab") as log:
                n.process = subprocess.Popen(args, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=self.gid(n))
        if serve:
            self.route(add=nodes)

    def nft(self, rules):
        text = "table inet cut\ndelete table inet cut\ntable inet cut {\n set seen { type mark; flags dynamic; }\n chain out {\n type filter hook output priority 0;\n%s\n }\n}\n" % "\n".join(rules)
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def ask(self, node, slot, value=None, key=None):
        """Returns won, lost, decided, undecided, sealed, retired or unknown, and the value."""
        code, body = self.http(node, "GET" if value is None else "PUT", "/v1/slots/" + urllib.parse.quote(slot), value, {"Idempotency-Key": key} if key else {})
        if code == 410: return json.loads(body)["type"].split(":")[-1], None
        return {201: "won", 200: "decided" if value is None else "lost", 404: "undecided"}.get(code, "unknown"), body if code in (200, 201) else None

    def must(self, *args, **more):
        code, out, err = self.cli(*args, **more)
        if code != 0: raise SetupError(f"{args}: {code} {err}")
        return out
