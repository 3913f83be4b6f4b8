//go:build long

package probe

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func unixNow() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// It follows docs/upgrading.md, with the recorder running. Two of the nodes come back empty, as for a new disk format.
func TestAnUpgradeUnderLoadBreaksNoPromise(t *testing.T) {
	c := startCluster(t)
	recorder := exec.Command(audit, append([]string{"record", "-rate=300", "-ca=certs/ca.pem", "-credential=certs/client-app.pem"}, c.members...)...)
	file := must(os.Create(c.path("record")))
	defer file.Close()
	recorder.Dir, recorder.Stdout = c.dir, file
	if err := recorder.Start(); err != nil {
		t.Fatal(err)
	}
	defer recorder.Process.Kill()

	var timeline strings.Builder
	for i, node := range "abcde" {
		time.Sleep(2 * time.Second)
		c.awaitExit(0, "status", "--can-stop", string(node))
		from, kind := unixNow(), "down"
		c.stop(string(node), syscall.SIGTERM)
		stopped := unixNow()
		if i >= 3 {
			kind = "forget"
			c.remove(string(node))
		}
		c.binary = nextVerdict
		starting := unixNow()
		c.start(string(node))
		fmt.Fprintf(&timeline, "%f..%f %f..%f %s %c\n", from, stopped, starting, unixNow(), kind, node)
		c.awaitAllWell()
	}
	if status := c.expect(0, "status"); strings.Count(status, "v9.9.9") != 5 {
		t.Errorf("the status does not show five new releases:\n%s", status)
	}
	began := unixNow()
	c.expect(0, "export", "--output=export")
	time.Sleep(5 * time.Second)
	recorder.Process.Signal(syscall.SIGTERM)
	if err := recorder.Wait(); err != nil {
		t.Fatal(err)
	}

	c.write("timeline", timeline.String())
	c.binary = audit
	t.Log(c.expect(0, "judge", fmt.Sprintf("-export=%f=export", began), "record", "timeline"))
}
