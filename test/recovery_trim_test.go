package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// The one disk that remains has the trim and its receipt, and no batch.
func TestARecoveredChainIsExportedWithoutTheTrimThatWasTakenBack(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	kept, name := c.coordinatorAndChainApart()
	c.grow(name, 1, 9)
	c.output("chain", "trim", "--before", "9", name)
	c.loseAllDisksBut(kept)
	c.recoverWithLoss()
	c.output("open")
	c.grow(name, 1, 3)
	if export := c.output("export"); strings.Contains(export, `"retired"`) || strings.Count(export, `\u001fb`) != 3 {
		t.Errorf("the export has %s", export)
	}
	if books := c.output("books"); strings.Contains(books, name) {
		t.Errorf("the books have %s", books)
	}
}

// coordinatorAndChainApart returns a node of the control group, and a chain that it does not hold.
func (c *cluster) coordinatorAndChainApart() (node int, name string) {
	layout, err := topology.Load(c.File)
	c.check(err)
	coordinator := layout.Groups[topology.ControlGroup][0].Node
	for name = "invoices"; slices.Contains(layout.GroupsOf(coordinator), layout.GroupOf(name+"\x1fb0000000000000001")); {
		name += "x"
	}
	return int(coordinator) - 1, name
}

func TestAChainWhoseTrimHadOnlyBegunIsRecoveredAndMoved(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c, next := startClusterOf(t, local.Config{Nodes: 3, Groups: 1}), startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.grow("c", 1, 5)
	c.do("stop", 0, 1, 2)
	c.beginSealOf(0, seal.Before("c\x1fb", "c\x1fb0000000000000004"))
	c.recoverAll(0, "lost nothing")
	c.output("open")
	c.grow("c", 6, 6)
	next.output("import", c.exportToFile())
	next.grow("c", 7, 7)
	if c.output("chain", "trim", "--before", "4", "c"); !strings.Contains(c.output("export"), `"retired"`) {
		t.Error("the trim cannot be repeated")
	}
}

// grow requires that appends get the numbers from first to last.
func (c *cluster) grow(name string, first, last uint64) {
	chain := c.newClient().Chain(name)
	for want := first; want <= last; want++ {
		if got, err := chain.Append(c.t.Context(), []byte("v")); got != want || err != nil {
			c.t.Fatalf("append %d gets %d and %v", want, got, err)
		}
	}
}
