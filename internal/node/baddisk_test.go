package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/node/feed"
)

// retireBesideAHungDisk decides slots under card/ and kept/, and retires the first while the disk of node 0 takes no marker.
func retireBesideAHungDisk(t *testing.T, before func(*cluster)) *cluster {
	c := newCluster(t, 3, 4)
	var hung atomic.Bool
	mended := make(chan struct{})
	t.Cleanup(func() { close(mended) })
	c.beforeSync(0, func() error {
		if hung.Load() {
			<-mended
		}
		return nil
	})
	c.start(c.all()...)
	c.ready(c.all()...)
	before(c)
	c.decide(0, "card/", 50)
	c.decide(0, "kept/", 50)
	c.holdsNoVotes(c.all()...)
	hung.Store(true)
	c.carry(1, orderFor("card/", true))
	return c
}

func TestAFeedGivesNoRetiredDecisionThatABadDiskStillHolds(t *testing.T) {
	var w *consumer
	retireBesideAHungDisk(t, func(c *cluster) {
		c.watch(1, feed.Query{Prefix: "other/"}).catchUp() // which keeps the hub's trust in every node
		w = c.watch(1, feed.Query{}).catchUp().knowsEveryNode()
		w.stop()
	})
	w.connect(1).catchUp().has("kept/", 50).hasAtMost(50)
}

func TestTheTablesOfABackupAreReadBesideABadDiskAndARetirement(t *testing.T) {
	c := retireBesideAHungDisk(t, func(*cluster) {})
	for _, at := range c.all() {
		for group := range uint32(len(c.layout.Groups)) {
			c.eventually(func() error {
				_, _, err := c.members[at].Records().TablePiece(t.Context(), group, "")
				return err
			})
		}
	}
}
