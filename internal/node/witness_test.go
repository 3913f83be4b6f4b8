package node_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// revertBesideAHungWitness decides a slot at nodes 0 and 1 while the disk of node 2 hangs. It then stops all three, and reverts node 0.
func (c *cluster) revertBesideAHungWitness() {
	stall := c.stallable(2)
	c.start(c.all()...)
	c.ready(c.all()...)
	mend := stall()
	defer mend()
	revert := c.image([]int{2}, 0)
	c.decide(0, "slot/", 1)
	c.awaitProof([]int{2}, 0) // by when the proof before is in its files
	c.stop(0, 1)
	kill := c.image(nil, 2)
	state, dirs := c.t.TempDir(), c.members[2].stateDirs
	if dirs != nil {
		c.members[2].stateDirs = []string{state}
		if err := os.CopyFS(state, os.DirFS(dirs[0])); err != nil {
			c.t.Fatal(err)
		}
	}
	mend()
	c.stop(2)
	kill()
	revert()
}

func TestAWitnessThatRestartsAfterItsDiskHungStillHasItsProof(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.revertBesideAHungWitness()
	c.start(2, 0)
	c.disproved(0)
	c.start(1)
	c.challenge(0, "slot/", 1)
}

func TestAWitnessThatRebootsAfterItsDiskHungStillHasItsProof(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.members[2].stateDirs = []string{t.TempDir()}
	c.revertBesideAHungWitness()
	c.reboot(2)
	c.start(2, 0)
	c.disproved(0)
}

func TestAWitnessShowsItsProofThoughItsStoreDoesNotOpen(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.revertBesideAHungWitness()
	mended := make(chan struct{})
	defer close(mended)
	c.beforeEachCall(2, func(errorfs.Op) error { <-mended; return nil })
	c.start(2, 0)
	c.disproved(0)
}
