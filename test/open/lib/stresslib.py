"""What the scripts about overloads share: real nodes with mutual TLS and cores of their own, and an open load that checks its answers.

The load is a Go program, built in a temporary module against the Go client of $VERDICT_SOURCE ($STRESS_LOAD names one that is built).
"""
import collections, http.client, json, os, re, resource, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time, traceback

BIN = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else os.environ["VERDICT_BIN"])
CORES = sorted(os.sched_getaffinity(0))
GROUP = 41000  # node i runs in the Unix group GROUP + i, so that a firewall rule can tell its packets
CONTROL = os.environ.get("CONTROL") == "1"


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def pinned(cores):
    return ["taskset", "-c", ",".join(map(str, cores))]


def cpu_seconds(process):
    try:
        fields = open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100
    except OSError:
        return 0


def rss_mib(process):
    try:
        return int(open(f"/proc/{process.pid}/statm").read().split()[1]) >> 8
    except OSError:
        return 0


class Cluster:
    def __init__(self, cores, zones=None, groups=200, flags=()):
        """cores has a list of cores for each node."""
        self.cores, self.zones, self.groups, self.flags = cores, zones, groups, list(flags)
        self.nodes, self.processes, self.loads, self.samples = list(range(len(cores))), {}, [], {}
        self.endpoints = ",".join(map(self.address, self.nodes))

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        if [name for _, name in socket.if_nameindex()] == ["lo"]:  # a network namespace of its own, whose one address all callers share
            open("/proc/sys/net/ipv4/ip_local_port_range", "w").write("8000 65535")
        self.dir = tempfile.mkdtemp(prefix="verdict-stress-")
        try:
            self.program = os.environ.get("STRESS_LOAD") or build_load(self.dir)
            specs = [f"n{i}={self.address(i)}" + (f"@{self.zones[i]}" if self.zones else "") for i in self.nodes]
            open(self.dir + "/cluster.yaml", "w").write(self.cli("init", "--groups", str(self.groups), *specs))
            self.cli("certs")
            self.cli("certs", "--client", "app", "--propose", "")
            self.start(*self.nodes)
            self.cli("bootstrap", "--cluster", "cluster.yaml", "--timeout", "60s")
            assert self.await_ready(self.nodes, 60) is not None, "the cluster does not form"
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *(load.process for load in self.loads)]:
            process.kill()
            process.wait()
        if os.environ.get("LOGS"):
            subprocess.run(f"mkdir -p $LOGS && cp {self.dir}/*.log $LOGS", shell=True)
        shutil.rmtree(self.dir, ignore_errors=True)

    def address(self, i):
        return f"127.0.0.1:{7400 + 2 * i}"

    def cli(self, *args):
        env = dict(os.environ, VERDICT_ENDPOINTS=self.endpoints, XDG_STATE_HOME=self.dir + "/state")
        if args[0] not in ("init", "certs"):
            env.update(VERDICT_CA="certs/ca.pem", VERDICT_CREDENTIAL="certs/client-admin.pem")
        done = subprocess.run([BIN, *args], cwd=self.dir, env=env, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0, (args, done.stdout[-500:], done.stderr[-500:])
        return done.stdout

    def start(self, *nodes):
        for i in nodes:
            self.processes[i] = subprocess.Popen(
                [*pinned(self.cores[i]), BIN, "serve", "--cluster", "cluster.yaml", "--node", f"n{i}", "--data", f"data.{i}", "--rollback-counter-dir", f"run.{i}", "--tls", "certs", *self.flags],
                cwd=self.dir, group=GROUP + i, env=dict(os.environ, XDG_STATE_HOME=f"{self.dir}/state.{i}"), stdout=subprocess.DEVNULL, stderr=open(f"{self.dir}/n{i}.log", "a"))

    def kill(self, *nodes):
        for i in nodes:
            self.processes[i].kill()
        for i in nodes:
            self.processes[i].wait()

    def pause(self, *nodes):
        for i in nodes:
            self.processes[i].send_signal(signal.SIGSTOP)

    def cut(self, *nodes):
        """Drops all that the nodes send, and all that is sent to their ports."""
        groups = ", ".join(str(GROUP + i) for i in nodes)
        ports = ", ".join(f"{7400 + 2 * i}, {7401 + 2 * i}" for i in nodes)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip cut {{
            chain out {{ type filter hook output priority 0; meta skgid {{ {groups} }} meta mark set 7; }}
            chain in {{ type filter hook input priority 0; meta mark 7 drop; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}
        }}""")

    def get(self, i, path, timeout=3):
        context = ssl.create_default_context(cafile=self.dir + "/certs/ca.pem")
        context.load_cert_chain(self.dir + "/certs/client-admin.pem")
        connection = http.client.HTTPSConnection(self.address(i), timeout=timeout, context=context)
        try:
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def await_ready(self, nodes, seconds):
        began = time.time()
        while not all(self.get(i, "/readyz")[0] == 200 for i in nodes):
            if time.time() - began > seconds:
                return None
            time.sleep(0.2)
        return time.time() - began

    def placement(self):
        """Returns the nodes of each group."""
        return [set(map(int, re.findall(r'"n(\d+)', row))) for row in re.findall(r"(?m)^ +\d+: (\[.*\])", self.cli("node", "map"))]

    def load(self, name, cores, processes=1, rate=3000, clients=1, **options):
        """Starts callers, which connect and then wait for begin. The rate and the clients are shared among the processes."""
        for k in range(processes):
            own = [cores[k % len(cores)]] if processes >= len(cores) else cores
            options = {"endpoints": self.endpoints, **options, "rate": rate / processes, "clients": max(clients // processes, 1), "prefix": f"{name.split()[-1]}.{k}/"}
            process = subprocess.Popen([*pinned(own), self.program, *(f"-{key}={value}" for key, value in options.items())], cwd=self.dir, text=True,
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.loads.append(collections.namedtuple("Load", "name process")(name, process))

    def begin(self, seconds):
        for load in self.loads:
            assert load.process.stdout.readline() == "connected\n", "the callers cannot connect"
        self.began, self.seconds = time.time() + 0.3, seconds
        for load in self.loads:
            print(int(self.began * 1e9), seconds, file=load.process.stdin, flush=True)
        threading.Thread(target=self.sample, daemon=True).start()

    def at(self, second):
        time.sleep(max(self.began + second - time.time(), 0))

    def sample(self):
        before = {}
        for second in range(self.seconds + 1):
            self.at(second)
            everyone = [*(self.processes[i] for i in self.nodes), *(load.process for load in self.loads)]
            now = {process.pid: cpu_seconds(process) for process in everyone}
            used = [max(round(100 * (now[p.pid] - before.get(p.pid, 0))), 0) for p in everyone]
            self.samples[second - 1], before = (used[:len(self.nodes)], used[len(self.nodes):], f"{max(map(rss_mib, self.processes.values()))} {max(rss_mib(load.process) for load in self.loads)}"), now

    def end(self):
        """Prints what became of the calls that were planned for each second. Returns that by the load's name, and the wrong answers."""
        seconds, wrong, errors, checked = collections.defaultdict(lambda: [collections.Counter() for _ in range(self.seconds)]), [], collections.Counter(), collections.Counter()
        for load in self.loads:
            report = json.loads(load.process.stdout.readline())
            wrong += report["Wrong"] or []
            errors.update(report["Errors"])
            checked.update(report["Checked"])
            for total, part in zip(seconds[load.name], report["Seconds"]):
                for key, value in part.items():
                    total[key] = max(total[key], value) if key.endswith("Ms") else total[key] + value
        print("second | for " + ", then ".join(seconds) + ": proposals, with no decision in 2 s, p50 ms, longest ms, sender's own lag ms | % of a core: nodes | callers | MiB of the largest node and caller")
        for second in range(self.seconds):
            nodes, callers, memory = self.samples.get(second, ([], [], 0))
            print(f"{second:3} |", " | ".join("{Proposals:5} {Missed:5} {MedianMs:5} {LongestMs:5} {LagMs:4}".format_map(s[second]) for s in seconds.values()),
                  "|", *(f"{n:3}" for n in nodes), "|", *(f"{n:3}" for n in callers), "|", memory)
        print("checked:", dict(checked), "wrong:", wrong[:5], "errors:", errors.most_common(4), flush=True)
        return seconds, wrong


def missed(seconds):
    return sum(s["Missed"] for s in seconds), sum(s["Proposals"] for s in seconds)


def main(scene):
    """scene returns whether the system behaved."""
    try:
        behaved = scene()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    sys.exit(0 if behaved else 1)


def build_load(folder):
    source, module = os.path.abspath(os.environ["VERDICT_SOURCE"]), folder + "/load"
    os.makedirs(module, exist_ok=True)
    name = "github.com/verdict-project/verdict"
    open(module + "/go.mod", "w").write(re.sub(r"(?m)^module .*", "module load", open(source + "/go.mod").read()) + f"\nrequire {name} v0.0.0\nreplace {name} => {source}\n")
    shutil.copy(source + "/go.sum", module)
    open(module + "/main.go", "w").write(LOAD)
    subprocess.run(["go", "build", "-mod=mod", "-buildvcs=false", "-o", "load", "."], cwd=module, check=True, timeout=600)
    return module + "/load"


LOAD = r'''
// An open load of new slots, rivals and reads. It checks that each slot has one value, which was proposed, and one winner,
// that no read says "undecided" after anybody was told, and at the end that a sample reads back.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/client"
)

var (
	endpoints = flag.String("endpoints", "", "")
	prefix    = flag.String("prefix", "", "")
	way       = flag.String("way", "go", "go, http1 or http2")
	clients   = flag.Int("clients", 1, "")
	rate      = flag.Float64("rate", 100, "new slots a second")
	reads     = flag.Float64("reads", 2, "for each new slot")
	rivals    = flag.Int("rivals", 0, "on each slot; 0 is the mix of the workload 'peak'")
	size      = flag.Int("bytes", 32, "of a value")
	timeout   = flag.Duration("timeout", client.DefaultTimeout, "")
	patience  = flag.Duration("patience", 3*time.Second, "in HTTP, for one node")
	retries   = flag.Bool("retries", true, "in HTTP")
	unjudged  = flag.String("unjudged", "", "the groups, of 200, whose waits and failures are left out")
)

// A caller proposes a value, or reads if that is empty. An empty answer is "undecided".
type caller func(ctx context.Context, slot, value string) (answer string, won bool, err error)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(value string) string { key, _, _ := strings.Cut(value, "|"); return key }

func goCaller() caller {
	c := must(client.FromSettings(client.Settings{Endpoints: *endpoints, CA: "certs/ca.pem", Credential: "certs/client-app.pem"}))
	return func(ctx context.Context, slot, value string) (string, bool, error) {
		if value != "" {
			d, err := c.Propose(ctx, slot, []byte(value), client.WithKey(keyOf(value)))
			return string(d.Value), d.Won, err
		}
		v, err := c.Read(ctx, slot)
		if errors.Is(err, client.ErrUndecided) {
			err = nil
		}
		return string(v), false, err
	}
}

// httpCaller asks a random node, and after a failure or a refusal the next, with a pause that doubles.
func httpCaller() caller {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile("certs/ca.pem")))
	config := &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair("certs/client-app.pem", "certs/client-app.pem"))}}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: *way == "http2", MaxIdleConnsPerHost: 2000, MaxConnsPerHost: 2000}
	web, nodes := &http.Client{Transport: transport, Timeout: *patience}, strings.Split(*endpoints, ",")
	return func(ctx context.Context, slot, value string) (_ string, _ bool, err error) {
		for at, pause := rand.N(len(nodes)), 20*time.Millisecond; ctx.Err() == nil; at, pause = at+1, min(2*pause, time.Second) {
			url := "https://" + nodes[at%len(nodes)] + "/v1/slots/" + slot
			request := must(http.NewRequestWithContext(ctx, "GET", url, nil))
			if value != "" {
				request = must(http.NewRequestWithContext(ctx, "PUT", url, strings.NewReader(value)))
				request.Header.Set("Idempotency-Key", keyOf(value))
			}
			var response *http.Response
			if response, err = web.Do(request); err == nil {
				body, cut := io.ReadAll(response.Body)
				response.Body.Close()
				switch code := response.StatusCode; {
				case cut == nil && (code == 200 || code == 201):
					return string(body), code == 201, nil
				case code == 404:
					return "", false, nil
				}
				err = errors.New(http.StatusText(response.StatusCode))
			}
			if !*retries {
				break
			}
			time.Sleep(pause/2 + rand.N(pause))
		}
		return "", false, errors.Join(ctx.Err(), err)
	}
}

type slot struct {
	name, value string
	rivals      int
	told        time.Time
}

type second struct {
	Proposals, Missed, MedianMs, LongestMs, LagMs int
	took                                          []int
}

var report struct {
	Seconds []second
	Wrong   []string
	Errors  map[string]int
	Checked map[string]int
}
var mu sync.Mutex
var digits = regexp.MustCompile(`[0-9]+`)
var padding string
var leftOut = map[string]bool{}

func valueOf(s *slot, rival int) string {
	v := strconv.Itoa(rival) + "|" + s.name
	return v + padding[:max(*size-len(v), 0)]
}

func ask(c caller, s *slot, value string, planned time.Time, in *second) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	answer, won, err := c(ctx, s.name, value)
	cancel()
	ended := time.Now()
	mu.Lock()
	defer mu.Unlock()
	judged := !leftOut[strconv.FormatUint(xxhash.Sum64String(s.name)%200, 10)]
	if took := int(ended.Sub(began).Milliseconds()); value != "" && judged {
		in.Proposals, in.took, in.LagMs = in.Proposals+1, append(in.took, took), max(in.LagMs, int(began.Sub(planned).Milliseconds()))
		if err != nil || took > 2000 {
			in.Missed++
		}
	}
	report.Checked["calls"]++
	rival, _ := strconv.Atoi(keyOf(answer))
	switch {
	case err != nil && !judged:
	case err != nil:
		if report.Checked["failed"]++; report.Checked["failed"]%50 == 1 {
			text := err.Error()
			report.Errors[digits.ReplaceAllString(text[max(len(text)-150, 0):], "N")]++
		}
	case answer == "" && (value != "" || !s.told.IsZero() && s.told.Before(began)):
		report.Wrong = append(report.Wrong, s.name+" was undecided after it was told")
	case answer == "":
	case rival >= s.rivals || answer != valueOf(s, rival) || s.value != "" && s.value != keyOf(answer) || won != (answer == value):
		report.Wrong = append(report.Wrong, fmt.Sprintf("%s: %.40q got %.40q, won %v, after %q", s.name, value, answer, won, s.value))
	case s.value == "":
		s.value, s.told = strconv.Itoa(rival), ended
		report.Checked["slots"]++
	}
}

func inParallel(count, workers int, do func(int)) {
	var all sync.WaitGroup
	for w := range workers {
		all.Go(func() {
			for i := w; i < count; i += workers {
				do(i)
			}
		})
	}
	all.Wait()
}

func main() {
	flag.Parse()
	for group := range strings.SplitSeq(*unjudged, ",") {
		leftOut[group] = true
	}
	noise := make([]byte, *size)
	for i := range noise {
		noise[i] = byte(rand.N(256))
	}
	padding, report.Errors, report.Checked = string(noise), map[string]int{}, map[string]int{}
	callers := make([]caller, *clients)
	for i := range callers {
		if *way == "go" {
			callers[i] = goCaller()
		} else {
			callers[i] = httpCaller()
		}
	}
	for round := range 3 {
		inParallel(len(callers), 8, func(i int) {
			for k := range 3 {
				ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
				if _, _, err := callers[i](ctx, fmt.Sprint(*prefix, "warm/", round, "/", i, "/", k), "warm"); err != nil {
					panic(err)
				}
				cancel()
			}
		})
		time.Sleep(500 * time.Millisecond)
	}
	fmt.Println("connected")
	var at int64
	var length int
	must(fmt.Scan(&at, &length))
	start := time.Now().Add(time.Until(time.Unix(0, at)))
	report.Seconds = make([]second, length)
	var slots []*slot
	var calls sync.WaitGroup
	for t := 0.0; t < float64(length); t += rand.ExpFloat64() / (*rate * (1 + *reads)) {
		planned, in := start.Add(time.Duration(t*1e9)), &report.Seconds[int(t)]
		time.Sleep(time.Until(planned))
		if time.Since(start).Seconds() > float64(length+2) { // the callers are so far behind that this call is late before it begins
			mu.Lock()
			if report.Checked["unsent"]++; rand.Float64()*(1+*reads) <= 1 {
				in.Proposals, in.Missed = in.Proposals+1, in.Missed+1
			}
			mu.Unlock()
			continue
		}
		if len(slots) > 0 && rand.Float64()*(1+*reads) > 1 {
			s := slots[max(len(slots)-1-int(rand.ExpFloat64()**rate), 0)]
			calls.Go(func() { ask(callers[rand.N(len(callers))], s, "", planned, in) })
			continue
		}
		s := &slot{name: *prefix + strconv.Itoa(len(slots)), rivals: max(*rivals, 1)}
		if p := rand.Float64(); *rivals == 0 && p < 0.005 {
			s.rivals = 40
		} else if *rivals == 0 && p < 0.1 {
			s.rivals = 3
		}
		slots = append(slots, s)
		first := rand.N(len(callers))
		for rival := range s.rivals {
			calls.Go(func() { ask(callers[(first+rival)%len(callers)], s, valueOf(s, rival), planned, in) })
		}
	}
	calls.Wait()
	sample, until := min(len(slots), 2000), time.Now().Add(10*time.Second)
	inParallel(sample, 32, func(i int) {
		if time.Now().Before(until) {
			ask(callers[0], slots[i*len(slots)/sample], "", start, nil)
		}
	})
	for i := range report.Seconds {
		if s := &report.Seconds[i]; len(s.took) > 0 {
			slices.Sort(s.took)
			s.MedianMs, s.LongestMs = s.took[len(s.took)/2], s.took[len(s.took)-1]
		}
	}
	json.NewEncoder(os.Stdout).Encode(&report)
}
'''
