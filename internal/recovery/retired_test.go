package recovery_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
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

func TestATrimIsRecoveredInEveryGroupOnlyUpToTheLastBatchOfAnyDisk(t *testing.T) {
	batch := func(index int) string { return fmt.Sprintf("invoices\x1fb%016x", index) }
	for name, c := range map[string]struct {
		ownTrim       bool // the chain's group has the marker on this disk
		stage         seal.Stage
		here, another int // the last batch of this disk, and of one that has no marker
		want          int
	}{
		"its group is lost":              {false, seal.Retired, 0, 0, 0},
		"a survivor has only the trim":   {true, seal.Retired, 5, 0, 0},
		"the trim has only begun":        {true, seal.Closed, 5, 0, 0},
		"a survivor lags":                {false, seal.Retired, 0, 5, 5},
		"one lags, and one has the trim": {true, seal.Retired, 3, 5, 5},
		"another disk has the batch":     {true, seal.Retired, 0, 9, 9},
		"nothing is lost":                {true, seal.Retired, 12, 0, 9},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 2)
				must(t, err)
				own, header := layout.GroupOf(batch(1)), &replica.Header{Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}
				disk := func(node uint32, last int, trimmed ...uint32) *machine {
					m := &machine{t, layout, pebblefs.NewMem(), t.TempDir()}
					opts := m.options()
					opts.Cluster, opts.Node, opts.NodeName = layout.Cluster, node, layout.Nodes[node-1].Name
					s, err := store.Open(opts)
					must(t, err)
					for index := 1; index <= last; index++ {
						write := replica.Write{Slot: batch(index), Now: paxos.Decision(paxos.Proposal{Key: "chain", Value: "v"})}
						must(t, s.Commit([]store.Update{{Group: s.Group(own), Batch: replica.Batch{Header: header, Writes: []replica.Write{write}}}}))
					}
					for _, group := range trimmed {
						marked := replica.Batch{Header: header}
						marked.Markers = marked.Markers.With(seal.Marker{Span: seal.Before("invoices\x1fb", batch(9)), Stage: c.stage})
						must(t, s.Commit([]store.Update{{Group: s.Group(group), Batch: marked}}))
					}
					must(t, s.Close())
					return m
				}
				trimmed := []uint32{1 - own}
				if c.ownTrim {
					trimmed = append(trimmed, own)
				}
				m := disk(1, c.here, trimmed...)
				plan, _, err := recovery.NewPlan(layout, []*recovery.Survey{m.survey("a"), disk(2, c.another).survey("b")}, recovery.Choices{})
				must(t, err)
				next, err := topology.Parse([]byte(plan.Map))
				must(t, errors.Join(err, m.apply(plan)))
				s, err := m.open(next)
				must(t, err)
				var want *seal.Markers
				if c.want > 0 {
					want = want.With(seal.Marker{Span: seal.Before("invoices\x1fb", batch(c.want)), Stage: seal.Retired})
				}
				for group := range uint32(2) {
					if got := s.Group(group).Markers(); got.Digest() != want.Digest() {
						t.Errorf("group %d has %v, want %v", group, got.List(), want.List())
					}
				}
				must(t, errors.Join(s.Scrub(ctx, 0), s.Close()))
			})
		})
	}
}

func TestAPlanRefusesAnEarlierReleasesSurveyOfATrimmedChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 1)
		must(t, err)
		var surveys []*recovery.Survey
		for _, n := range layout.Nodes {
			m := &machine{t, layout, pebblefs.NewMem(), t.TempDir()}
			opts := m.options()
			opts.Cluster, opts.Node, opts.NodeName = layout.Cluster, uint32(len(surveys)+1), n.Name
			s, err := store.Open(opts)
			must(t, err)
			marked := replica.Batch{Header: &replica.Header{Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}}
			marked.Markers = marked.Markers.With(seal.Marker{Span: seal.Before("c\x1fb", "c\x1fb0000000000000009"), Stage: seal.Retired})
			must(t, errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: marked}}), s.Close()))
			var survey recovery.Survey
			text, err := json.Marshal(m.survey(n.Name))
			must(t, errors.Join(err, json.Unmarshal(text, &survey)))
			surveys = append(surveys, &survey)
		}
		_, _, err = recovery.NewPlan(layout, surveys, recovery.Choices{})
		must(t, err)
		surveys[1].LastBatches = nil
		if _, _, err := recovery.NewPlan(layout, surveys, recovery.Choices{}); !strings.Contains(fmt.Sprint(err), "survey that directory again") {
			t.Errorf("got the error %v, want a refusal", err)
		}
	})
}
