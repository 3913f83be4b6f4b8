package proof_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

// A certificate has slack, so some changes to it leave a proof. What the verifier
// accepts must then still mean what a proof means: its boxes hold every state of every run.
// That is checked here from the definition of a box, with nothing of the verifier's.
func TestACertificateThatHoldsWithABitChangedStillCoversEveryRun(t *testing.T) {
	// One worker always writes the same file, so there it is no matter of luck what the flips hit.
	if accepted, exposed := flipBits(t, certifyWith(t, search.Options{Workers: 1}), 400); accepted == 0 || exposed == 0 {
		t.Errorf("%d were accepted, and %d of the others were seen to leave out a state: this test needs both", accepted, exposed)
	}
	// Several write another one each time.
	flipBits(t, certify(t, 0), 400)
}

// flipBits fails if a changed file is accepted but leaves out a state. It counts those that are
// accepted, and a few of those that are rejected and do leave one out.
func flipBits(t *testing.T, file []byte, flips int) (accepted, exposed int) {
	graph, err := local.New(toy.Ballots(false), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	magic, zipped, _ := bytes.Cut(file, []byte("\n"))
	unzipped, _ := gzip.NewReader(bytes.NewReader(zipped))
	body, err := io.ReadAll(unzipped)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	states := wander(graph, random)
	for range flips {
		bit, forged := random.IntN(8*len(body)), bytes.NewBufferString(string(magic)+"\n")
		zipper, _ := gzip.NewWriterLevel(forged, gzip.NoCompression)
		_, _ = zipper.Write(slices.Concat(body[:bit/8], []byte{body[bit/8] ^ 1<<(bit%8)}, body[bit/8+1:]))
		if err := zipper.Close(); err != nil {
			t.Error(err)
		}
		p, err := proof.Read(forged, func(string) (*local.Graph, error) { return graph, nil })
		if err != nil {
			continue
		}
		if len(p.Check(t.Context(), 1)) == 0 {
			if accepted++; !holdsAll(p, states) {
				t.Errorf("with bit %d changed it is accepted, but leaves out a state", bit)
			}
		} else if exposed < 3 && !holdsAll(p, states) {
			exposed++
		}
	}
	return accepted, exposed
}

// whole is a state of the whole system.
type whole struct {
	nodes   []local.Point
	inboxes []local.Bits
	monitor local.Monitor
}

// wander returns the states of many random runs.
func wander(g *local.Graph, random *rand.Rand) (states []whole) {
	seen := map[string]bool{}
	for range 200 {
		w, spent := whole{inboxes: make([]local.Bits, len(g.System.Nodes))}, local.Spent(0)
		for node := range g.System.Nodes {
			w.nodes = append(w.nodes, local.Point{State: local.State(node)})
		}
		for range 300 {
			if key := fmt.Sprint(w); !seen[key] {
				seen[key], states = true, append(states, w)
			}
			node := random.IntN(len(w.nodes))
			if edges := enabled(g, w.nodes[node].State, w.inboxes[node], spent, g.Limit); len(edges) > 0 {
				e := edges[random.IntN(len(edges))]
				w, spent = w.after(g, node, e), spent+e.Budget.One()
			}
		}
	}
	return states
}

func enabled(g *local.Graph, from local.State, inbox local.Bits, spent, limit local.Spent) []local.Edge {
	edges, _ := g.Edges(from, inbox, spent)
	return slices.DeleteFunc(slices.Clone(edges), func(e local.Edge) bool {
		return e.Delivery && !inbox.Has(uint32(e.Input)) || !(spent + e.Budget.One()).Within(limit)
	})
}

func (w whole) after(g *local.Graph, node int, e local.Edge) whole {
	w.nodes, w.inboxes = slices.Clone(w.nodes), slices.Clone(w.inboxes)
	w.nodes[node] = local.Point{State: e.To, Spent: w.nodes[node].Spent + e.Budget.One()}
	for _, o := range g.Outputs(e.Effect) {
		if info := g.Output(o); info.Kind == local.Message {
			w.inboxes[info.Message.To] = slices.Clone(w.inboxes[info.Message.To])
			w.inboxes[info.Message.To].Add(uint32(info.Input))
		} else {
			w.monitor, _ = g.Judge(w.monitor, o)
		}
	}
	return w
}

func holdsAll(p *proof.Proof, states []whole) bool {
	members := make([]*local.Set, len(p.Views))
	inViews := func(w whole, view func(node int) uint32) bool {
		for node, point := range w.nodes {
			id := view(node)
			if !w.inboxes[node].Within(p.Views[id].Inbox) {
				return false
			}
			if members[id] == nil {
				members[id] = statesOf(p.Graph, p.Views[id])
			}
			if !members[id].Covers(point) {
				return false
			}
		}
		return true
	}
	box, boxes := uint32(0), uint32(p.Boxes.Len())
	return !slices.ContainsFunc(states, func(w whole) bool {
		for range boxes { // from the box that held the state before, which mostly holds this one
			row := p.Boxes.Row(box)
			if local.Monitor(row[len(w.nodes)]) == w.monitor && inViews(w, func(node int) uint32 { return row[node] }) ||
				*p.Kinds.At(box) == proof.Approximated && inViews(w, func(node int) uint32 { return *p.Next.At(*p.First.At(box) + uint32(node)) }) {
				return false
			}
			box = (box + 1) % boxes
		}
		return true
	})
}

// statesOf returns all that silent steps lead to from a view's roots.
func statesOf(g *local.Graph, v *proof.View) *local.Set {
	var states local.Set
	for _, root := range v.Roots {
		states.Add(root)
	}
	for at := 0; at < len(states.Points); at++ {
		from := states.Points[at]
		for _, e := range enabled(g, from.State, v.Inbox, from.Spent, v.Limit) {
			if !slices.ContainsFunc(g.Outputs(e.Effect), func(o local.Output) bool { return !slices.Contains(v.Muted, o) }) {
				states.Add(local.Point{State: e.To, Spent: from.Spent + e.Budget.One()})
			}
		}
	}
	return &states
}
