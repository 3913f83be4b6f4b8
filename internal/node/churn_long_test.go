//go:build long

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// churn is a cluster whose members change at random.
type churn struct {
	*cluster
	*rand.Rand
	present []int
}

// change begins a random change at present[0], to which nothing happens.
func (c *churn) change() (change topology.Change) {
	c.Shuffle(len(c.present), func(i, j int) { c.present[i], c.present[j] = c.present[j], c.present[i] })
	verb := c.IntN(3)
	if verb > 0 {
		leaver := c.present[1]
		change.Remove, c.present = fmt.Sprint("n", leaver), slices.Delete(c.present, 1, 2)
		if c.IntN(2) == 0 {
			c.stop(leaver)
		}
	}
	if verb < 2 || len(c.present) < 5 {
		change.Add = c.newNode()
	}
	c.changeUntil(c.present[0], change, begun)
	if change.Add.Name != "" {
		c.present = append(c.present, len(c.members)-1)
		c.join(len(c.members)-1, c.present[0])
	}
	return change
}

// strike restarts a node in mid-change, on its own disk, an older one or none.
func (c *churn) strike() {
	victim := c.present[1+c.IntN(len(c.present)-1)]
	old := c.snapshot(victim)
	time.Sleep(time.Duration(c.IntN(800)) * time.Millisecond)
	c.stop(victim)
	c.setDisk(victim, []*pebblefs.Mem{c.snapshot(victim), old, pebblefs.NewCrashableMem()}[c.IntN(3)])
	if c.IntN(2) == 0 {
		c.reboot(victim)
	}
	c.start(victim)
}

func TestNoDecisionIsLostWhileMembersChurnAndDisksForget(t *testing.T) {
	const rounds, bursts, slots = 10, 10, 15
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := &churn{cluster: startCluster(t, 6, 10), Rand: rand.New(rand.NewPCG(seed, 0))}
			c.present = c.all()
			for round := range rounds {
				change := c.change()
				at := c.present[0]
				var load sync.WaitGroup
				defer load.Wait() // if the test fails, before its nodes are stopped
				load.Go(func() {
					for burst := range bursts {
						c.decide(at, fmt.Sprint(round*bursts+burst, "/"), slots)
						time.Sleep(100 * time.Millisecond)
					}
				})
				c.strike()
				c.changeUntil(at, change, done)
				load.Wait()
				c.follow(c.members[at].Map().Version, c.present...)
			}

			// Every machine there ever was comes back, and two members go down.
			c.start(slices.DeleteFunc(c.all(), func(i int) bool { return c.members[i].Node != nil })...)
			c.stop(c.present[1:3]...)
			askable := slices.Delete(c.present, 1, 3)
			for burst := range rounds * bursts {
				c.challenge(askable[burst%len(askable)], fmt.Sprint(burst, "/"), slots)
			}
		})
	}
}
