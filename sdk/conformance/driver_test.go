// Package conformance holds every client to the same stories, against real nodes with TLS.
//
//	sdk/install-for-tests /tmp/sdks && VERDICT_SDKS=/tmp/sdks go test -tags heavy ./sdk/conformance
//
// Each client runs in a process of its own, a driver, which is configured by the command line's
// variables and makes the calls that it reads, all at once. A line of its input is
//
//	NUMBER <tab> OPERATION <tab> TIMEOUT IN MS <tab> ARGUMENT <tab> ...
//
// and a line of its output is the number and each result, as KIND,FIELD,... Arguments and fields are in hex.
// The action of a "once" says "running" with its fence, and lasts until an "end" with the same number.
package conformance

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) {
	if os.Getenv(goDriverVariable) != "" {
		driveGoClient()
		return
	}
	localtest.Main(m)
}

var (
	packages = []string{"python", "asyncio", "node", "java"} // those that speak plain HTTP/2
	clients  = append([]string{"go"}, packages...)
	// For "proxy", [cluster.driver] gives the settings to a sidecar, and calls that in plain text.
	clientsAndProxy = append([]string{"proxy"}, clients...)
)

// patience is the timeout of a call that must be answered. It is generous because tests share their machine.
const patience = 30 * time.Second

// VERDICT_SDKS adds the three packages to these tests; there is no gain to measure. It is unset so that "go test ./..."
// needs Go alone. Set it after a change to a package, as ".ci/run clients" does. No journal entry is about it.
func installed(t testing.TB) string {
	heavy.Skip(t)
	dir := os.Getenv("VERDICT_SDKS")
	if dir == "" {
		t.Skip("needs VERDICT_SDKS, the folder that sdk/install-for-tests has filled")
	}
	return dir
}

// forEach tells a story about each client, all at once, and returns when all have ended.
func forEach(t *testing.T, names []string, story func(t *testing.T, name string)) {
	var running sync.WaitGroup
	for _, name := range names {
		running.Go(func() { t.Run(name, func(t *testing.T) { story(t, name) }) })
	}
	running.Wait()
}

type driver struct {
	name    string
	process *exec.Cmd
	warning string // what it must write to its standard error, which must otherwise stay empty

	mu    sync.Mutex
	input io.Writer
	next  int

	calls sync.Map // by number
}

// hostsVariable holds a folder with the files hosts and nsswitch.conf, which a process then sees in place of the machine's.
const hostsVariable = "CONFORMANCE_HOSTS="

func commandWith(environment []string, words ...string) *exec.Cmd {
	for _, setting := range environment {
		if dir, ok := strings.CutPrefix(setting, hostsVariable); ok {
			const mount = `mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/nsswitch.conf" /etc/nsswitch.conf && exec "$@"`
			words = append([]string{"unshare", "--mount", "sh", "-c", mount, dir}, words...)
		}
	}
	command := exec.Command(words[0], words[1:]...)
	command.Env = slices.Concat(os.Environ(), environment, []string{goDriverVariable + "=1"})
	return command
}

func driverCommand(t testing.TB, name string, environment []string) *exec.Cmd {
	in := func(path string) string { return filepath.Join(installed(t), path) }
	return commandWith(environment, map[string][]string{
		"go":      {os.Args[0]},
		"python":  {in("python/bin/python"), in("python/driver.py"), "sync"},
		"asyncio": {in("python/bin/python"), in("python/driver.py"), "asyncio"},
		"node":    {"node", in("node/driver.mjs")},
		"java":    {"java", "-Dsun.net.inetaddr.ttl=1", "-cp", in("java/verdict-client.jar") + ":" + in("java"), "Driver"}, // by default it keeps addresses for 30 s
	}[name]...)
}

// startSidecar runs "verdict proxy", and returns its address.
func startSidecar(t testing.TB, environment []string) string {
	ports, err := local.Reserve(1)
	must(t, err)
	sidecar := commandWith(environment, localtest.Binary(t), "proxy", "--listen", ports.Addr())
	must(t, sidecar.Start())
	t.Cleanup(func() {
		(&driver{process: sidecar}).kill()
		ports.Release()
	})
	return ports.Addr()
}

// expectNoClient fails the test unless a client cannot be made with these settings, and its error has all the words.
func expectNoClient(t *testing.T, name string, environment []string, words ...string) {
	t.Helper()
	process := commandWith(environment, "timeout", "30", localtest.Binary(t), "proxy", "--listen", "127.0.0.1:0")
	if name != "proxy" {
		process = driverCommand(t, name, environment)
	}
	said, err := process.CombinedOutput()
	if err == nil || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(string(said), word) }) {
		t.Errorf("want an error with %q; got %v: %s", words, err, said)
	}
}

func startDriver(t testing.TB, name string, environment ...string) *driver {
	d := &driver{name: name, process: driverCommand(t, name, environment)}
	var complaints strings.Builder
	d.process.Stderr = &complaints
	var err error
	d.input, err = d.process.StdinPipe()
	must(t, err)
	output, err := d.process.StdoutPipe()
	must(t, err)
	must(t, d.process.Start())
	go d.listen(output)
	t.Cleanup(func() {
		if d.kill(); !strings.Contains(complaints.String(), d.warning) || d.warning == "" && complaints.Len() > 0 {
			t.Errorf("%s wrote to its standard error:\n%s", name, &complaints)
		}
	})
	return d
}

func (d *driver) kill() {
	_ = d.process.Process.Kill() // it may have been killed before
	_ = d.process.Wait()
}

func (d *driver) listen(output io.Reader) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 1<<28); lines.Scan(); {
		words := strings.Split(lines.Text(), "\t")
		var results []result
		for _, word := range words[1:] {
			fields := strings.Split(word, ",")
			results = append(results, append(result{fields[0]}, unhex(fields[1:])...))
		}
		c, _ := d.calls.Load(words[0])
		if results[0].kind() != "running" {
			d.calls.Delete(words[0])
		}
		c.(*call).results <- results
	}
}

func unhex(words []string) (fields []string) {
	for _, word := range words {
		field, err := hex.DecodeString(word)
		if err != nil {
			panic(err)
		}
		fields = append(fields, string(field))
	}
	return fields
}

func toHex(separator string, fields []string) string {
	var words strings.Builder
	for _, field := range fields {
		words.WriteString(separator + hex.EncodeToString([]byte(field)))
	}
	return words.String()
}

// result is a kind, such as "won" or "Undecided", and then its fields.
type result []string

func (r result) kind() string { return r[0] }

// is fails the test unless the result begins with these words.
func (r result) is(t testing.TB, want ...string) result {
	t.Helper()
	if len(r) < len(want) || !slices.Equal(r[:len(want)], want) {
		t.Fatalf("got %.200q, want %.200q", []string(r), want)
	}
	return r
}

type call struct {
	driver  *driver
	number  string
	results chan []result
}

func (d *driver) begin(op string, timeout time.Duration, args ...string) *call {
	d.mu.Lock()
	d.next++
	c := &call{d, strconv.Itoa(d.next), make(chan []result, 2)}
	d.mu.Unlock()
	d.calls.Store(c.number, c)
	c.send(op, timeout, args...)
	return c
}

func (c *call) send(op string, timeout time.Duration, args ...string) {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	fmt.Fprintf(c.driver.input, "%s\t%s\t%d%s\n", c.number, op, timeout.Milliseconds(), toHex("\t", args))
}

// all returns the results of a batch.
func (c *call) all() []result {
	select {
	case results := <-c.results:
		return results
	case <-time.After(2 * patience):
		return []result{{"the driver is silent"}}
	}
}

func (c *call) result() result { return c.all()[0] }

func (d *driver) propose(slot, value string) result {
	return d.begin("propose", patience, slot, value, "").result()
}

func (d *driver) read(slot string) result { return d.begin("read", patience, slot).result() }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("waited in vain until", what)
		}
	}
}
