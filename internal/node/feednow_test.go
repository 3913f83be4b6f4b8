package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/feed"
)

func TestAMinorityGivesNoCursorOfNow(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size, 2)
			majority := c.all()[size/2:]
			c.stop(majority...)
			w := c.watch(0, feed.Query{FromNow: true})
			if u, _ := w.next(); u.Cursor != "" || !u.CutOff || u.Waiting == "" {
				t.Errorf("a minority of %d nodes begins with %+v", size, u)
			}
			c.start(majority...)
			w.until(func() bool { return w.Cursor != "" })
			c.decide(0, "new", 10)
			w.catchUp().has("new", 10).stop()
		})
	}
}

func TestAFeedFromNowBeginsBesideStoppedGroups(t *testing.T) {
	c := startCluster(t, 7, 14)
	layout := c.members[0].Map()
	sound := layout.Groups[1][:3]
	at := int(sound[0].Node - 1)
	c.stop(slices.DeleteFunc(c.all(), func(i int) bool {
		return slices.ContainsFunc(sound, func(s topology.Seat) bool { return int(s.Node) == i+1 })
	})...)
	w := c.watch(at, feed.Query{FromNow: true})
	w.until(func() bool { return w.Cursor != "" })
	slot := "new"
	for i := 0; layout.GroupOf(slot) != 1; i++ {
		slot = fmt.Sprint("new", i)
	}
	c.expect(at, propose(slot, "k", slot), node.Won, slot)
	w.until(func() bool { return w.given[slot] > 0 })
}
