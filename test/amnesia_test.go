package test

import (
	"net/http"
	"os"
	"testing"
)

// Nodes 0, 1 and 2 decide a slot, and node 0 then forgets it. With 3 and 4, who
// never heard of the slot, it would make a majority that decides it again.
func TestANodeThatHasForgottenDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	for _, story := range []struct {
		name, fault string
		rebooted    bool // so that its rollback counter is gone too
	}{
		{"empty disk", "wipe", false},
		{"empty disk after a reboot", "wipe", true},
		{"old disk", "restore", false},
		{"old disk after a reboot", "restore", true},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.do("snapshot", 0)
			c.do("kill", 3, 4)
			c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
			c.do("kill", 0, 1, 2)
			c.do(story.fault, 0)
			if story.rebooted {
				if err := os.RemoveAll(c.Nodes[0].CounterDir); err != nil {
					t.Fatal(err)
				}
			}

			c.do("start", 0, 3, 4)
			for _, node := range []int{4, 3, 0} {
				c.expectRefusal(node, proposal("payment", "refund"))
			}
			c.expectRefusal(0, read("payment"))
			if c.Nodes[0].Ready(t.Context()) == nil {
				t.Fatal("node 0 says that it is ready")
			}

			// Once it has caught up, it is what the other two have to go by.
			c.startAll()
			c.do("kill", 1, 2)
			c.expect(3, proposal("payment", "refund"), http.StatusOK, "capture")
			c.expect(0, read("payment"), http.StatusOK, "capture")
			c.expect(4, proposal("next payment", "refund"), http.StatusCreated, "refund")
		})
	}
}
