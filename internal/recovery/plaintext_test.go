package recovery_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestARecoveryKeepsTheNoteThatItsClusterHasRunWithoutTLS(t *testing.T) {
	for where, note := range map[string]func(*store.Store) error{
		"nowhere":      func(*store.Store) error { return nil },
		"in the store": func(db *store.Store) error { return db.SetMeta(host.StoredPlainText, []byte{1}) },
		"in a header": func(db *store.Store) error {
			header, _ := db.Group(0).Saved()
			header.PlainText = true
			return db.Commit([]store.Update{{Group: db.Group(0), Batch: replica.Batch{Header: &header}}})
		},
	} {
		t.Run(where, func(t *testing.T) {
			a := newMachine(t, pebblefs.NewMem(), 1)
			a.inspect(a.layout, func(db *store.Store) { must(t, note(db)) })
			b := a.neighbour()
			plan, _, err := recovery.NewPlan(a.layout, []*recovery.Survey{a.survey("a"), b.survey("b")}, recovery.Choices{})
			must(t, err)
			for i, m := range []*machine{a, b} {
				opts := m.options()
				opts.Cluster, opts.Node, opts.NodeName = mapOf(t, plan).Cluster, uint32(i+1), "ab"[i:i+1]
				_, err := plan.Apply(t.Context(), opts.NodeName, m.options())
				must(t, err)
				db, err := store.Open(opts)
				must(t, err)
				if header, _ := db.Group(0).Saved(); header.PlainText != (where != "nowhere") {
					t.Errorf("%s has the note: %v", opts.NodeName, header.PlainText)
				}
				must(t, db.Close())
			}
		})
	}
}
