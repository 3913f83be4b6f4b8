"""Shared by the operator's scripts: a real Prometheus with the shipped rules, and a few small functions."""
import json, os, shutil, subprocess, time, urllib.parse, urllib.request
from fleetlib import SetupError, wait_for

T0 = time.time()


def say(*words):
    print("[%5.1fs]" % (time.time() - T0), *words, flush=True)


def source(*parts):
    if not os.environ.get("VERDICT_SOURCE"):
        raise SetupError("set VERDICT_SOURCE to a checkout")
    return os.path.join(os.environ["VERDICT_SOURCE"], *parts)


def detail(body):
    try:
        return json.loads(body)["detail"]
    except (ValueError, KeyError, TypeError):
        return body


class Prometheus:
    """The program in $PROMETHEUS, or else on the PATH, with deploy/alerts.yaml and the job "verdict"."""

    def __init__(self, fleet, port=9090):
        self.fleet, self.port = fleet, port

    def __enter__(self):
        program = shutil.which(os.environ.get("PROMETHEUS", "prometheus"))
        if not program:
            raise SetupError("install prometheus, or set PROMETHEUS")
        config = {"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "rule_files": [os.path.abspath(source("deploy", "alerts.yaml"))],
                  "scrape_configs": [{"job_name": "verdict", "static_configs": [{"targets": [n.address for n in self.fleet.nodes.values()]}]}]}
        with open(self.fleet.path("prometheus.yaml"), "w") as f:
            json.dump(config, f)
        self.process = subprocess.Popen([program, "--config.file", self.fleet.path("prometheus.yaml"), "--storage.tsdb.path", self.fleet.path("tsdb"),
                                         "--web.listen-address", f"127.0.0.1:{self.port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if wait_for(lambda: self.value("sum(up)") == len(self.fleet.up()), 60, 0.5) is None:
            self.__exit__()
            raise SetupError("Prometheus does not scrape the nodes")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def query(self, expression):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(opener.open(f"http://127.0.0.1:{self.port}/api/v1/query?query={urllib.parse.quote(expression)}", timeout=5))["data"]["result"]
        except OSError:
            return []

    def value(self, expression):
        return next((float(r["value"][1]) for r in self.query(expression)), None)

    def alerts(self, labels=""):
        return sorted({"%(alertname)s (%(severity)s, %(alertstate)s)" % r["metric"] for r in self.query("ALERTS{%s}" % labels)})
