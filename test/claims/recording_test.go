//go:build long

package claims

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

const inconclusive = 4 // the exit code

func unixNow() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// recording is "verdict chaos --record" at work on every member, with the log of what is done to them.
type recording struct {
	*cluster
	recorder *exec.Cmd
	faults   strings.Builder
}

func (c *cluster) record() *recording {
	var endpoints []string
	for _, member := range c.members {
		endpoints = append(endpoints, member[len("a="):])
	}
	recorder := exec.Command(verdict, "chaos", "--endpoints="+strings.Join(endpoints, ","), "--record=record", "--clients=all",
		"--rate=300", "--duration=1h", "--out=.", "--ca=certs/ca.pem", "--credential=certs/client-app.pem")
	recorder.Dir, recorder.Stdout, recorder.Stderr = c.dir, c.Output(), c.Output()
	if err := recorder.Start(); err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() {
		recorder.Process.Kill()
		recorder.Wait()
	})
	c.eventually("the recording has begun", func() bool { _, err := os.Stat(c.path("record")); return err == nil })
	time.Sleep(time.Second)
	return &recording{cluster: c, recorder: recorder}
}

// log does something, and logs it as some faults of the nodes.
func (r *recording) log(nodes string, do func(), faults ...string) {
	from := unixNow()
	do()
	numbers := []int{}
	for _, node := range nodes {
		numbers = append(numbers, int(node-'a'))
	}
	for _, fault := range faults {
		fmt.Fprintf(&r.faults, `{"at_s": %f, "until_s": %f, "do": %q, "nodes": %s}`+"\n", from, unixNow(), fault, must(json.Marshal(numbers)))
	}
}

// restart stops nodes, does something meanwhile that amounts to some faults, and starts them again.
func (r *recording) restart(nodes string, signal syscall.Signal, meanwhile func(), faults ...string) {
	r.log(nodes, func() { r.stop(nodes, signal) }, "kill")
	r.log(nodes, meanwhile, faults...)
	r.log(nodes, func() { r.start(nodes) }, "start")
}

// judge exports, lets the load go on until the last node to start owes answers, ends the record and has it judged.
func (r *recording) judge() {
	began := unixNow()
	r.expect(0, "export", "--output=export")
	time.Sleep(5 * time.Second)
	r.recorder.Process.Signal(syscall.SIGTERM)
	if err := r.recorder.Wait(); err != nil && r.recorder.ProcessState.ExitCode() != inconclusive {
		r.Fatal(err)
	}
	r.write("faults", r.faults.String())
	exit, stdout, stderr := r.run("chaos", "judge", "record", "--fault-log=faults", fmt.Sprintf("--export=%f=export", began), "--out=.", "--json")
	r.Log(stdout, stderr)
	var report struct {
		Unsent   int
		HeldUp   float64 `json:"held_up_seconds"`
		Promises map[string]struct{ Broken int }
	}
	if err := json.Unmarshal([]byte(stdout), &report); err != nil || len(report.Promises) == 0 || report.Unsent > 0 {
		r.Fatalf("the judge exits %d, with %d requests unsent: %v", exit, report.Unsent, err)
	}
	for promise, found := range report.Promises {
		switch {
		case found.Broken == 0:
		case strings.HasPrefix(promise, "an impaired majority"): // see docs/known-issues.md
			known.Note(r, "EXPECTED FAILURE", fmt.Sprintf("%d breaches of: %s", found.Broken, promise))
		default:
			r.Errorf("%d breaches of: %s", found.Broken, promise)
		}
	}
	if report.HeldUp > 0 {
		known.Inconclusive(r, fmt.Sprintf("the recorder was held up for %.1f s", report.HeldUp))
	}
}
