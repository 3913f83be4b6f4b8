//go:build known

package node_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueAnEditedFileWithANewChecksumIsBelieved(t *testing.T) {
	c, decided := replaced(t)
	lastGroup := regexp.MustCompile(`(?m)^  1: .*\n`).FindString(string(decided.Marshal()))
	forged, err := topology.Parse(c.unchecked(decided, lastGroup, "", "groups: 2", "groups: 1").Marshal())
	if err != nil {
		t.Fatal(err)
	}
	c.members[3].file = forged
	c.start(3)
	c.ready(3)
	var broken error
	for i := range 40 {
		if slot := fmt.Sprint("s", i); c.do(3, propose(slot, "rival", "other")).Outcome == node.Won {
			broken = fmt.Errorf("%s was won again", slot)
		}
	}
	known.Issue(t, broken)
}
