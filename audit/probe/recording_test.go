//go:build long

package probe

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

func unixNow() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// recording is the audit's recorder at work on every member, with the timeline of what is done to them.
type recording struct {
	*cluster
	recorder *exec.Cmd
	timeline strings.Builder
}

func (c *cluster) record() *recording {
	recorder := exec.Command(audit, append([]string{"record", "-rate=300", "-ca=certs/ca.pem", "-credential=certs/client-app.pem"}, c.members...)...)
	file := must(os.Create(c.path("record")))
	defer file.Close()
	recorder.Dir, recorder.Stdout = c.dir, file
	if err := recorder.Start(); err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { recorder.Process.Kill() })
	time.Sleep(time.Second)
	return &recording{cluster: c, recorder: recorder}
}

// timed returns when something was done, as a timeline has it.
func timed(do func()) string {
	from := unixNow()
	do()
	return fmt.Sprintf("%f..%f", from, unixNow())
}

func (r *recording) note(from, until, kind, nodes string) {
	fmt.Fprintln(&r.timeline, from, until, kind, strings.Join(strings.Split(nodes, ""), ","))
}

// restart stops nodes, does something meanwhile, and starts them again.
func (r *recording) restart(nodes string, signal syscall.Signal, kind string, meanwhile func()) {
	from := timed(func() { r.stop(nodes, signal) })
	meanwhile()
	r.note(from, timed(func() { r.start(nodes) }), kind, nodes)
}

// finish exports, lets the load go on until the last node to start must read back, and ends the record.
// It returns the arguments that have all this judged.
func (r *recording) finish() (judge []string) {
	began := unixNow()
	r.expect(0, "export", "--output=export")
	time.Sleep(5 * time.Second)
	r.recorder.Process.Signal(syscall.SIGTERM)
	if err := r.recorder.Wait(); err != nil {
		r.Fatal(err)
	}
	r.write("timeline", r.timeline.String())
	return []string{"judge", fmt.Sprintf("-export=%f=export", began), "record", "timeline"}
}

func (r *recording) judge(args []string) {
	r.binary = audit
	r.Log(r.expect(0, args...))
}
