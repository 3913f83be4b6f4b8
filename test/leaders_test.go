package test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// leads wins a term and resigns it.
func (s site) leads(name string) uint64 {
	term, err := s.verdict.Election(name).Campaign(s.t.Context(), "me", time.Minute)
	s.check(err)
	s.check(term.Resign(s.t.Context()))
	return term.Number
}

func TestNoTermThatARestoreOrAnImportHasLostIsGivenAgain(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	old, dir := startSite(t, local.Config{Nodes: 3, Groups: 3}), t.TempDir()
	backup, export := filepath.Join(dir, "backup"), filepath.Join(dir, "export")
	old.leads("kept")
	old.run(0, "backup", "--until-complete", backup)
	old.run(0, "export", "--output", export)
	lost := map[string]uint64{"kept": old.leads("kept"), "new": old.leads("new")}

	restored := startSite(t, local.Config{Nodes: 3, Groups: 2, ForRestore: true})
	restored.run(0, "restore", backup)
	restored.run(0, "open")
	if said := restored.run(3, "leader", "show", "kept"); !strings.Contains(said, `{"term":1,"held":false,"holder":"me"}`) {
		t.Errorf("the restored election is %s", said)
	}
	for name, last := range lost {
		if first, second := restored.leads(name), restored.leads(name); first <= last || second != first+1 || second >= 1<<53 {
			t.Errorf("%s has lost term %d, and goes on with %d and %d", name, last, first, second)
		}
	}

	imported := startSite(t, local.Config{Nodes: 3, Groups: 2})
	imported.run(0, "import", export)
	if next := imported.leads("kept"); next <= lost["kept"] {
		t.Errorf("the import has lost term %d, and goes on with %d", lost["kept"], next)
	}
	old.run(0, "export", "--output", export)
	if said := imported.run(1, "import", export); !strings.Contains(said, "has other entries") {
		t.Errorf("an import of other terms says %s", said)
	}
}

// Node 2 misses the end of one election, and all of another.
func TestNoTermThatARecoveryHasLostIsGivenAgain(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	caller, last := c.newClient(), map[string]uint64{}
	lead := func(names ...string) {
		for _, name := range names {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			term, err := caller.Election(name).Campaign(ctx, "me", time.Minute)
			c.check(err)
			c.check(term.Resign(ctx))
			if term.Number <= last[name] {
				t.Errorf("in %s, term %d follows %d", name, term.Number, last[name])
			}
			last[name] = term.Number
		}
	}
	lead("end")
	c.do("stop", 2)
	lead("end", "end", "all")
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()
	caller = c.newClient()
	lead("end", "all", "end", "all")
}
