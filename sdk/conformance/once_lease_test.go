package conformance

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// leasing is a once that takes over after a silence, and has its client's heartbeat keep its own claim.
func (d *driver) leasing(name string, silence, timeout time.Duration) *call {
	return d.begin("once", timeout, name, "pay 10", "0", fmt.Sprint(silence.Milliseconds()))
}

// awaitBeat waits until the nodes have a beat for a name's open run that came some time after this call.
func (c *cluster) awaitBeat(t *testing.T, name string, after time.Duration) {
	t.Helper()
	due := time.Now().Add(after)
	time.Sleep(after)
	eventually(t, name+" is in a beat", func() bool {
		answer, err := c.direct.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceLook, Name: name})
		return err == nil && answer.Renewed.After(due)
	})
}

func firstClaim(body string) string {
	return fmt.Sprintf("once/2 claim %x 1\n%s", sha256.Sum256([]byte("pay 10")), body)
}

func ago(age time.Duration) string { return time.Now().Add(-age).UTC().Format(time.RFC3339) }

// Each rival asks for a silence far shorter than the owner's beats are apart, so it must heed the owner's lease.
func TestALiveOwnerKeepsItsClaimAndADeadOneLosesIt(t *testing.T) {
	const lease = 6 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, job string) {
		owner, rival := c.driver(t, job), c.driver(t, after(job))
		kept := owner.leasing(job, lease, patience).running(t, 1)
		owner.leasing(job+" dies", lease, patience).running(t, 1)
		follower, successor := rival.leasing(job, 500*time.Millisecond, 2*patience), rival.leasing(job+" dies", 500*time.Millisecond, 2*patience)
		c.awaitBeat(t, job, lease+time.Second)
		c.holds(job+"/once/1").is(t, "Undecided") // a beat writes nothing
		kept.end("return", "first").result().is(t, "ran", "first", "1")
		follower.result().is(t, "replayed", "first", "1")

		if len(successor.results) > 0 {
			t.Fatalf("while the owner lived, its rival got %q", successor.result())
		}
		owner.kill()
		successor.running(t, 2).end("return", "second").result().is(t, "ran", "second", "2")
	})
}

func TestASilentOwnerIsTakenOverOnlyByACallerWhoAsks(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		// The times that a claim states come from another clock, so they count for nothing. Its lease does.
		for body, leased := range map[string]bool{
			"me at " + ago(2*time.Hour): false,
			"me at " + ago(9*time.Hour) + " for 1000 ms from " + ago(2*time.Hour):     false,
			"me at " + ago(9*time.Hour) + " for 10800000 ms from " + ago(4*time.Hour): true,
			"me at " + ago(-9*time.Hour): false,
			"me at 7":                    false,
		} {
			job, silence := name+" "+body, map[bool]time.Duration{false: time.Hour, true: 100 * time.Millisecond}[leased]
			d.propose(job+"/once/0", firstClaim(body)).is(t, "won")
			d.inProgress(t, job, 1)
			eventually(t, job+" is in progress", func() bool {
				r := d.leasing(job, silence, brief/2).result()
				return r.kind() != "Unavailable" && r.kind() != "OutcomeUnknown" && r.is(t, "InProgress", "1") != nil
			})
			if !leased {
				eventually(t, job+" is overdue", func() bool {
					answer, err := c.direct.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceLook, Name: job, TakeOverAfter: brief})
					return err == nil && answer.Overdue
				})
				d.inProgress(t, job, 1) // for a caller who does not ask
				d.leasing(job, brief, patience).running(t, 2).end("return", "v").result().is(t, "ran", "v", "2")
			}
		}
		for _, silence := range []time.Duration{0, -time.Second, 30 * time.Millisecond, 8 * 24 * time.Hour} {
			d.leasing(name, silence, patience).result().is(t, "Invalid")
		}
	})
}

func TestARunLeavesTheHeartbeatWhenItEnds(t *testing.T) {
	const lease = 150 * time.Millisecond
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, job string) {
		d, other := c.driver(t, job), c.driver(t, after(job))
		slow := d.leasing(job, lease, patience).running(t, 1)
		c.awaitBeat(t, job, 7*lease)
		successor := other.once(job, 1, patience).running(t, 2)
		d.inProgress(t, job, 2) // meanwhile the first owner meets the takeover
		slow.end("return", "stale")
		d.inProgress(t, job, 2)
		successor.end("return", "fresh").result().is(t, "ran", "fresh", "2")
		slow.result().is(t, "replayed", "fresh", "2")

		d.leasing(job+" goes on", lease, patience).running(t, 1) // so the heartbeat does too
		d.leasing(job+" abandoned", lease, patience).running(t, 1).end("abandon", "").result().is(t, "Abandoned")
		other.leasing(job+" abandoned", time.Second, patience).running(t, 2).end("return", "v").result().is(t, "ran", "v", "2")
	})
}
