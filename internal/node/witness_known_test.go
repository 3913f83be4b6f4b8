//go:build known

package node_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// Until the witness stops, this is TestAWitnessWhoseDiskHangsHoldsProofInMemoryAndStoresItLater.
func TestKnownIssueAWitnessThatRestartsOnAHungDiskLosesItsProof(t *testing.T) {
	c := newCluster(t, 3, 1)
	stall := c.stallable(2)
	c.start(c.all()...)
	c.ready(c.all()...)
	mend := stall()
	defer mend()
	revert := c.image([]int{2}, 0)
	c.decide(0, "slot/", 1)
	c.stop(0, 1)
	forget := c.image(nil, 2) // which has what a kill would leave, since this disk flushes nothing
	mend()
	c.stop(2)
	forget()
	revert()
	c.start(0, 2)
	var broken error
	if got := c.insist(0, propose("slot/0", "rival", "other")); got.Value == "other" {
		broken = errors.New("a slot has a second winner, although a witness had seen the reverted machine run")
	}
	known.Issue(t, broken)
}
