package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// statusSays waits until "verdict status" has the text. It exits 3 while a group has stopped.
func (c *cluster) statusSays(text string) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		out, _ := c.verdict("status")
		if strings.Contains(strings.Join(strings.Fields(string(out)), " "), text) {
			return
		}
		if time.Now().After(end) {
			c.t.Fatalf("the status lacks %q:\n%s", text, out)
		}
	}
}

// outlastHealing starts a cluster that has decided the slot "payment", and whose dead nodes are marked absent.
func outlastHealing(t *testing.T, nodes int, dead ...int) (*cluster, operator) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: nodes, Groups: 4})
	o := operator{t, c.Cluster, c.Endpoints()}
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	o.run("heal-after", "1s")
	c.do("kill", dead...)
	var names []string
	for _, i := range dead {
		names = append(names, fmt.Sprint("n", i))
	}
	c.statusSays("The seats of " + strings.Join(names, " and ") + " are marked absent")
	return c, o
}

func TestAMajorityGoesOnAfterALossOfPowerBesideMachinesThatAreLongDead(t *testing.T) {
	for name, scene := range map[string]struct{ live, dead []int }{
		"one of three": {[]int{0, 1}, []int{2}},
		"one of five":  {[]int{0, 1, 2, 3}, []int{4}},
		"two of five":  {[]int{0, 1, 2}, []int{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := outlastHealing(t, len(scene.live)+len(scene.dead), scene.dead...)
			c.do("kill", scene.live...)
			c.reboot(scene.live...)
			c.goesOn(0, "next payment")
			c.reboot(scene.dead...)
			c.statusSays("All is well")
		})
	}
}

// The price of a mark: the other two could go on without the node that returns, so both must hear of it first.
func TestANodeThatReturnsWhileAnotherIsDeadSaysWhyItWaitsAndGoesOnOnceThatIsLost(t *testing.T) {
	c, o := outlastHealing(t, 3, 2)
	c.do("kill", 0)
	c.do("start", 2)
	c.statusSays("was marked absent, and votes again once 2 replicas that were not have stored that it is back. Start, reconnect or mend n0")
	c.expectRefusal(2, read("next payment"))
	o.run("lost", "--yes", "n0")
	c.goesOn(2, "next payment")
}

// The empty disk may be a former holder's, and the absent node the last to know of the move.
func TestRebootedNodesBesideAnEmptyDiskSayThatTheyWaitForTheAbsentOne(t *testing.T) {
	c, _ := outlastHealing(t, 5, 4)
	c.do("kill", 0, 1, 2, 3)
	c.do("wipe", 3)
	c.reboot(0, 1, 2, 3)
	c.statusSays("so the group waits for n4. Start or reconnect n4.")
	c.expectRefusal(0, read("next payment"))
	c.reboot(4)
	c.goesOn(3, "next payment")
}
