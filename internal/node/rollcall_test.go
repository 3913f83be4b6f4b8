package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/feed"
)

// outsider returns a node without a seat, which holds no stamp.
func (c *cluster) outsider() int {
	return slices.IndexFunc(c.all(), func(i int) bool { return len(c.layout.GroupsOf(uint32(i+1))) == 0 })
}

// putBackBeyondItsWitnesses decides slots at three holders of five, and leaves only one of those running, on a snapshot and cut off
// from the other two. It returns a stopped node that has the decisions.
func (c *cluster) putBackBeyondItsWitnesses() (stopped int) {
	holders := slices.DeleteFunc(c.all(), func(i int) bool { return i == c.outsider() })
	deciders, witnesses := holders[:3], holders[3:]
	putBack := c.image(witnesses, deciders[0])
	c.stop(witnesses...)
	c.decide(deciders[0], "s", 16)
	c.stop(deciders...)
	putBack()
	c.cutAtNextStart(deciders[:1], witnesses)
	running := append(slices.Clone(witnesses), deciders[0])
	c.start(running...)
	for _, i := range running {
		c.eventually(func() error {
			_, err := c.members[i].Replicas().AttestedMarkers(0)
			return err
		})
	}
	return deciders[1]
}

func TestAListingCountsNoDiskThatIsCutOffFromItsWitnesses(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 6, 1)
	stopped := c.putBackBeyondItsWitnesses()
	list := func() error {
		listing, err := c.members[c.outsider()].Records().List(context.Background(), node.Range{Prefix: "s"})
		if err == nil && len(listing.Decisions) != 16 {
			t.Fatalf("a listing has %d decisions of 16", len(listing.Decisions))
		}
		return err
	}
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		_ = list() // it may refuse
	}
	c.start(stopped)
	c.eventually(list)
}

func TestAFeedCountsNoDiskThatIsCutOffFromItsWitnesses(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 6, 1)
	w := c.watch(c.outsider(), feed.Query{Prefix: "s"}).knowsEveryNode()
	w.stop()
	stopped := c.putBackBeyondItsWitnesses()
	began := time.Now()
	w.connect(c.outsider()).until(func() bool { return w.complete.After(began) || w.waiting != "" && time.Since(began) > 3*time.Second })
	if w.complete.After(began) {
		w.has("s", 16)
	}
	c.start(stopped)
	w.catchUp().has("s", 16)
}

// The node cannot tell itself from one whose snapshot was taken during the seal.
func TestAReplicaAttestsNoSealWhileItHearsNoMajority(t *testing.T) {
	c := startCluster(t, 3, 1)
	attest := func() error {
		_, _, err := c.members[0].Replicas().Advance(t.Context(), 0, seal.Marker{Span: seal.Prefix("s/"), Stage: seal.Sealed})
		return err
	}
	c.eventually(attest)
	c.stop(1, 2)
	if attest() == nil {
		t.Error("a replica that is alone attests a seal")
	}
	c.start(1)
	c.eventually(attest)
}
