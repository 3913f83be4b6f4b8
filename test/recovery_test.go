package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func (c *cluster) newClient() *client.Client {
	caller, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	c.check(err)
	c.t.Cleanup(func() { caller.Close() })
	return caller
}

// recoverWithLoss recovers a stopped cluster that has lost most of its disks, and starts it.
func (c *cluster) recoverWithLoss() {
	out := c.t.TempDir()
	args := []string{"recover", "--cluster", c.File, "--yes", "--out", out}
	for _, n := range c.Nodes {
		c.check(os.MkdirAll(n.Data, 0o700))
		args = append(args, n.Name+"="+n.Data)
	}
	c.exits(0, "MAY HAVE LOST DECISIONS", args...)
	c.check(os.Rename(filepath.Join(out, "cluster.yaml"), c.File))
	c.startAll()
}

// A name has eight released runs and then a result, in 18 slots. A recovery keeps only the last few.
func TestOnceDoesNotRunAgainAfterARecoveryHasLostSixteenSlotsInARow(t *testing.T) {
	t.Parallel()
	const slots, lastFence = 18, 9
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	caller, request := c.newClient(), []byte("pay 10")
	for range lastFence - 1 {
		_, err := caller.Once(ctx, "whole", request, func(context.Context, int) ([]byte, error) {
			return nil, client.NothingHappened(errors.New("the bank is closed"))
		})
		if _, released := errors.AsType[*client.ReleasedError](err); !released {
			t.Fatal(err)
		}
	}
	_, err := caller.Once(ctx, "whole", request, func(context.Context, int) ([]byte, error) { return []byte("paid"), nil })
	c.check(err)

	// The slots are copied to other names, last ones first, so that node 2 holds only those.
	name := func(gap int) string { return fmt.Sprint("gap-", gap) }
	copySlots := func(gap, from, to int) {
		for n := from; n < to; n++ {
			record, err := caller.Read(ctx, fmt.Sprint("whole/once/", n))
			c.check(err)
			_, err = caller.Propose(ctx, fmt.Sprint(name(gap), "/once/", n), record)
			c.check(err)
		}
	}
	c.do("kill", 0)
	copySlots(15, 15, slots)
	copySlots(16, 16, slots)
	c.startAll()
	c.do("stop", 2)
	copySlots(15, 0, 15)
	copySlots(16, 0, 16)
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()

	caller = c.newClient()
	again := func(gap int) error {
		got, err := caller.Once(ctx, name(gap), request, func(context.Context, int) ([]byte, error) { return []byte("paid twice"), nil })
		if c.check(err); got.Ran || string(got.Value) != "paid" {
			return fmt.Errorf("the result of run %d was kept, and a caller gets %q from run %d", lastFence, got.Value, got.Fence)
		}
		return nil
	}
	c.check(again(15))
	_, err = caller.Read(ctx, fmt.Sprint(name(16), "/once/", slots-1))
	c.check(err)
	c.check(again(16))
}
