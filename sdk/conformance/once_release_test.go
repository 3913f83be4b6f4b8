package conformance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// holdRepliesOnceDecided keeps back all that the nodes send once a slot is decided, until letGo is called.
func (r *relays) holdRepliesOnceDecided(t *testing.T, c *cluster, slot string) (letGo func()) {
	gone := make(chan struct{})
	letGo = sync.OnceFunc(func() {
		r.heal()
		close(gone)
	})
	t.Cleanup(letGo)
	r.dropping[replies].Store(new(func() bool {
		if c.holds(slot).kind() != "Undecided" {
			<-gone
		}
		return false
	}))
	return letGo
}

// untilClaimed gives a story new names, until its call has got as far as its claim. On a busy machine a short one may not.
func untilClaimed(t *testing.T, name string, story func(job string, timeout time.Duration) bool) (job string) {
	t.Helper()
	tries := 0
	eventually(t, "a call times out in its claim", func() bool {
		tries++
		job = name + " " + strconv.Itoa(tries)
		return story(job, time.Duration(tries)*time.Second)
	})
	return job
}

func TestACallerThatLeavesDuringItsClaimReleasesIt(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d, other := c.driver(t, name, network.environment...), c.driver(t, after(name))
		d.once(name, 0, patience).running(t, 1).end("return", "").result().is(t, "ran")
		// timedOut returns a name for which the call's claim has won, while the answer is kept back.
		timedOut := func(story string, takeOver int) (job string, letGo func()) {
			job = untilClaimed(t, name+story, func(job string, timeout time.Duration) bool {
				if takeOver > 0 {
					other.once(job, 0, patience).running(t, 1)
				}
				slot := job + "/once/" + strconv.Itoa(takeOver)
				letGo = network.holdRepliesOnceDecided(t, c, slot)
				if d.once(job, takeOver, timeout).result().kind() == "OutcomeUnknown" && c.holds(slot).kind() == "value" {
					return true
				}
				letGo()
				return false
			})
			return job, letGo
		}

		job, letGo := timedOut(" times out", 0)
		letGo()
		other.once(job, 0, patience).running(t, 2)

		if name != "python" { // whose threads cannot be cancelled
			letGo = network.holdRepliesOnceDecided(t, c, name+" cancels/once/0")
			call := d.leasing(name+" cancels", time.Hour, patience)
			c.awaitDecision(t, name+" cancels/once/0")
			call.send("cancel", 0)
			call.result()
			letGo()
			other.once(name+" cancels", 0, patience).running(t, 2)
		}

		takenOver, letGo := timedOut(" takes over", 1)
		letGo()

		job, letGo = timedOut(" closes", 0)
		closing := d.begin("close", 0)
		time.AfterFunc(brief/2, letGo) // a client that does not wait is gone by then
		closing.result().is(t, "closed")
		d.kill()
		other.once(job, 0, patience).running(t, 2)

		c.holds(takenOver+"/once/2").is(t, "Undecided") // run 1 may have paid, so no plain caller may run the action
	})
}

func TestAReleaseStopsALateClaimAndSparesAnothersRun(t *testing.T) {
	const letThrough = "Let-Through"
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d, other := c.driver(t, name, f.environment...), c.driver(t, "go")
		// keptBack returns a name whose claim has reached no node, after meanwhile has seen it.
		keptBack := func(story string, meanwhile func(job string, begin *http.Request)) string {
			return untilClaimed(t, name+story, func(job string, timeout time.Duration) bool {
				claims, left := make(chan *http.Request, 1), make(chan struct{})
				defer close(left)
				f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
					if r.Method == http.MethodPost {
						select {
						case claims <- r.Clone(context.WithoutCancel(r.Context())):
						default:
						}
					}
					select {
					case <-left: // a copy of the begin may come to the front even now
						if r.Method != http.MethodPost || r.Header.Get(letThrough) != "" {
							return false
						}
					default:
					}
					return refuse(503, "unavailable")(node, w, r)
				})
				if d.once(job, 0, timeout).result().kind() != "OutcomeUnknown" || len(claims) == 0 {
					return false
				}
				meanwhile(job, <-claims)
				return true
			})
		}

		var late *http.Request
		job := keptBack(" is late", func(_ string, begin *http.Request) { late = begin })
		eventually(t, "the withdrawal is stored", func() bool {
			page, err := c.direct.ListPage(t.Context(), client.ListQuery{Prefix: job + "/once/"})
			return err == nil && len(page.Decisions) > 0
		})
		answer := httptest.NewRecorder()
		late.Body = http.NoBody
		late.Header.Set(letThrough, "yes")
		if f.servers[0].Config.Handler.ServeHTTP(answer, late); answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), "withdrawn") {
			t.Errorf("the late claim got %d %s", answer.Code, answer.Body)
		}
		other.once(job, 0, patience).running(t, 1)

		job = keptBack(" has a rival", func(job string, _ *http.Request) { other.once(job, 0, patience).running(t, 1) })
		d.begin("close", 0).result().is(t, "closed")
		c.holds(job+"/once/1").is(t, "Undecided")
	})
}

// The call's first begin is held up, and wins after a release. To a look, that run is just another that is in progress.
func TestAWaitingCallerLearnsThatItsLateClaimHasWon(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		rival := c.driver(t, "go").once(job, 0, patience).running(t, 1)
		var late atomic.Pointer[http.Request]
		var looks atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet {
				looks.Store(true)
			}
			isLate := r.Method == http.MethodPost && late.CompareAndSwap(nil, r.Clone(context.WithoutCancel(r.Context())))
			return (isLate || r.Method == http.MethodGet) && refuse(503, "unavailable")(node, w, r)
		})
		waiting := c.driver(t, job, f.environment...).once(job, 0, patience)
		eventually(t, "it waits", looks.Load)
		rival.end("release", "").result().is(t, "Released", "1")
		late.Load().Body = http.NoBody
		f.servers[0].Config.Handler.ServeHTTP(httptest.NewRecorder(), late.Load())
		c.awaitDecision(t, job+"/once/2")
		f.meddle(nil)
		waiting.running(t, 2).end("return", "v").result().is(t, "ran", "v", "2")
	})
}

// A withdrawal would use up a fencing number, and bind the name to a request that was refused.
func TestACallThatIsRefusedForGoodWithdrawsNothing(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, job string) {
		f := c.startFront(t)
		var begun atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return r.Method == http.MethodPost && !begun.Swap(true) && refuse(503, "unavailable")(node, w, r)
		})
		d := c.driver(t, job, f.environment...)
		d.once(job, 1, patience).result().is(t, "Invalid")
		d.begin("close", 0).result().is(t, "closed")
		c.holds(job+"/once/0").is(t, "Undecided")
	})
}

// A node that cannot read the name's log has proposed nothing, and says so. A withdrawal would cost the first run its fencing number.
func TestACallInAnOutageIsUnavailableAndWithdrawsNothing(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		var sent sync.Map
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			sent.Store(r.Method+" "+r.URL.Path, true)
			return r.Method == http.MethodPost && refuse(503, "not-begun")(node, w, r)
		})
		d, job := c.driver(t, name, f.environment...), name
		was := func(method string) bool { _, seen := sent.Load(method + " /v1/once/" + job); return seen }
		eventually(t, "a call ends between two tries", func() bool { // one that is under way at the deadline is in doubt
			job += "x"
			return d.once(job, 0, 500*time.Millisecond).result().kind() == "Unavailable" && was(http.MethodPost)
		})
		if d.begin("close", 0).result().is(t, "closed"); was(http.MethodDelete) {
			t.Error("the call was withdrawn")
		}
	})
}
