//go:build known

package node_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAFounderThatIsLostBeforeItsGroupsFormCannotBeReplaced(t *testing.T) {
	c := newCluster(t, 10, 2)
	lost, asked := int(c.layout.Groups[1][0].Node-1), int(c.layout.Groups[0][0].Node-1)
	for _, i := range c.all() {
		if i != lost {
			c.start(i)
		}
	}
	change := topology.Change{Add: c.newNode(), Remove: c.layout.Nodes[lost].Name, DryRun: true}
	var broken error
	c.eventually(func() error {
		if _, broken = c.members[asked].Members().Change(t.Context(), change, func() {}); errors.Is(broken, topology.ErrMistaken) {
			return nil
		}
		return errors.Join(broken, errors.New("the replacement is not refused"))
	})
	known.Issue(t, broken)
}
