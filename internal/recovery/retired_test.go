package recovery_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestAGroupThatHasLostAllItsDisksGetsTheMarkersOfTheOthers(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 2)
		must(t, err)
		m := &machine{t, layout, pebblefs.NewMem(), t.TempDir()}
		s, err := m.open(layout)
		must(t, err)
		batch := replica.Batch{Header: &replica.Header{Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}}
		batch.Markers = batch.Markers.With(seal.Marker{Span: seal.Prefix("old/"), Stage: seal.Retired}, seal.Marker{Span: seal.Prefix("day/"), Stage: seal.Sealed})
		must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: batch}}), s.Close()))
		if damaged {
			m.spoil("MANIFEST")
		}

		plan, next := m.plan()
		file, path, carried := new(bytes.Buffer), filepath.Join(t.TempDir(), recovery.PlanFile), new(recovery.Plan)
		must(t, recovery.Encode(file, plan))
		must(t, errors.Join(os.WriteFile(path, file.Bytes(), 0o600), recovery.Load(path, carried), m.apply(carried)))
		s, err = m.open(next)
		must(t, err)
		if got := s.Group(1).Markers(); got.Stage("old/1") != seal.Retired || got.Stage("day/1") != seal.Sealed {
			t.Errorf("the group without a survivor has %v", got.List())
		}
		must(t, s.Close())
	}
}

func TestAChainWhoseGroupIsLostIsNotLeftWithOnlyItsTrim(t *testing.T) {
	const kept = "invoices\x1fb0000000000000009"
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 2)
	must(t, err)
	m, own := &machine{t, layout, pebblefs.NewMem(), t.TempDir()}, layout.GroupOf(kept)
	s, err := m.open(layout)
	must(t, err)
	batch := replica.Batch{Header: &replica.Header{Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}}
	batch.Markers = batch.Markers.With(seal.Marker{Span: seal.Before("invoices\x1fb", kept), Stage: seal.Retired})
	must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(1 - own), Batch: batch}}), s.Close()))

	plan, next := m.plan()
	must(t, m.apply(plan))
	s, err = m.open(next)
	must(t, err)
	if got := s.Group(own).Markers(); got.Len() > 0 {
		t.Errorf("the chain's group has no batch, and %v", got.List())
	}
	must(t, s.Close())
}
