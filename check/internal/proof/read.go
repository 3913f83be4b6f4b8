package proof

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// ErrNotCertificate is returned for a file of some other kind.
var ErrNotCertificate = errors.New("this is not a certificate, or not of this version")

// Read reads a certificate, running the handlers of the graph that open returns
// for the system's name. It checks only that every number names something of
// the right kind. If the content is at fault, the error is a *Flaw.
func Read(from io.Reader, open func(name string) (*local.Graph, error)) (*Proof, error) {
	head := make([]byte, len(magic))
	if _, err := io.ReadFull(from, head); err != nil || string(head) != magic {
		return nil, ErrNotCertificate
	}
	// The whole file is read first, so that damage is not taken for anything else.
	var body []byte
	zipped, err := gzip.NewReader(bufio.NewReader(from))
	if err == nil {
		body, err = io.ReadAll(zipped)
	}
	if err != nil {
		return nil, flaw(nil, "it is corrupt: %v", err)
	}
	r := &reader{rest: body, monitors: []local.Monitor{0}}
	if r.Graph, err = open(r.text()); err != nil {
		return nil, err
	}
	for node := range r.Graph.System.Nodes {
		r.states = append(r.states, local.State(node))
	}
	r.Folded = r.below(2) == 1
	for r.flaw == nil && r.entry() {
	}
	r.checkReferences()
	r.boxes()
	if r.flaw != nil {
		return nil, r.flaw
	}
	p := r.Proof
	return &p, nil
}

// reader returns zeros once it has met a flaw.
type reader struct {
	Proof
	rest []byte
	flaw *Flaw

	states   []local.State
	outputs  []local.Output
	monitors []local.Monitor
}

func (r *reader) require(ok bool, reason string) bool {
	if !ok && r.flaw == nil {
		r.flaw = flaw(nil, "%s", reason)
	}
	return r.flaw == nil
}

const (
	malformed = "it is corrupt: it refers to something that it does not hold"
	different = "it is for handlers that behave otherwise: "
)

func (r *reader) below(limit int) int {
	n, size := binary.Uvarint(r.rest)
	if !r.require(size > 0 && n < uint64(limit), malformed) {
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

// count reads the length of a list, each item of which takes a byte or more.
func (r *reader) count() int { return r.below(len(r.rest)) }

func (r *reader) text() string {
	n := r.count()
	if !r.require(n <= len(r.rest), malformed) {
		return ""
	}
	text := string(r.rest[:n])
	r.rest = r.rest[n:]
	return text
}

func (r *reader) spent() local.Spent {
	spent := local.Spent(r.below(math.MaxInt))
	r.require(spent.Valid() && spent.Within(r.Graph.Limit), "it spends more than the budgets allow")
	return spent
}

func pick[T any](r *reader, from []T) (item T) {
	if i := r.below(len(from)); r.flaw == nil {
		return from[i]
	}
	return item
}

func pickList[T any](r *reader, from []T) (items []T) {
	for n := r.count(); n > 0 && r.flaw == nil; n-- {
		items = append(items, pick(r, from))
	}
	if r.flaw != nil {
		return nil
	}
	return items
}

// input returns the number at node of a message, which must be addressed to it.
func (r *reader) input(node int, o local.Output) local.Input {
	if r.flaw != nil {
		return 0
	}
	info := r.Graph.Output(o)
	r.require(info.Kind == local.Message && info.Message.To == node, malformed)
	return info.Input
}

// entry reads one entry, and reports whether more may follow.
func (r *reader) entry() bool {
	switch r.below(tagView + 1) {
	case tagState:
		r.state()
	case tagOutput:
		var hash snapshot.Hash
		copy(hash[:], r.text())
		o, ok := r.Graph.FindOutput(hash)
		r.require(ok, fmt.Sprintf("%sthe step to local state %d does not have the outputs that it had", different, len(r.states)-1))
		r.outputs = append(r.outputs, o)
	case tagMonitor:
		var m local.Monitor
		for _, o := range pickList(r, r.outputs) {
			m, _ = r.Graph.Judge(m, o)
		}
		r.monitors = append(r.monitors, m)
	case tagView:
		r.view()
	default:
		return false
	}
	return true
}

func (r *reader) state() {
	step := local.Step{From: pick(r, r.states)}
	node, action := r.Graph.Node(step.From), r.text()
	if action != "" {
		step.Input = r.Graph.Action(node, action)
	} else {
		step.Input = r.input(node, pick(r, r.outputs))
	}
	if r.flaw == nil {
		to, _, ok := r.Graph.Take(step)
		r.require(ok, different+"they do not offer to "+action)
		r.states = append(r.states, to)
	}
}

func (r *reader) view() {
	v := View{Spent: r.spent(), Limit: r.spent()}
	for n := r.count(); n > 0 && r.flaw == nil; n-- {
		v.Roots = append(v.Roots, local.Point{State: pick(r, r.states), Spent: r.spent()})
	}
	if !r.require(len(v.Roots) > 0, malformed) {
		return
	}
	node := r.Graph.Node(v.Roots[0].State)
	r.require(!slices.ContainsFunc(v.Roots, func(p local.Point) bool { return r.Graph.Node(p.State) != node }), malformed)
	for _, message := range pickList(r, r.outputs) {
		v.Inbox.Add(uint32(r.input(node, message)))
	}
	v.Muted = pickList(r, r.outputs)
	slices.Sort(v.Muted)
	for n := r.count(); n > 0 && r.flaw == nil; n-- {
		v.Covers = append(v.Covers, uint32(r.below(Nowhere)))
	}
	for n := r.count(); n > 0 && r.flaw == nil; n-- {
		v.Exits = append(v.Exits, Exit{r.Graph.EffectOf(pickList(r, r.outputs)), r.spent(), uint32(r.below(Nowhere)) - 1})
	}
	r.Views = append(r.Views, &v)
}

// isViewOf reports whether a number is that of a view of the node.
func (r *reader) isViewOf(node int, view uint32) bool {
	return int(view) < len(r.Views) && r.Graph.Node(r.Views[view].Roots[0].State) == node
}

func (r *reader) checkReferences() {
	for _, v := range r.Views {
		for _, inner := range v.Covers {
			r.require(r.isViewOf(r.Graph.Node(v.Roots[0].State), inner), malformed)
		}
		for _, x := range v.Exits {
			r.require(x.To == Nowhere || r.isViewOf(r.Graph.Node(v.Roots[0].State), x.To), malformed)
		}
	}
}

func (r *reader) viewOf(node int) uint32 {
	view := uint32(r.below(len(r.Views)))
	r.require(r.isViewOf(node, view), malformed)
	return view
}

func (r *reader) boxes() {
	nodes, count := len(r.Graph.System.Nodes), r.count()
	r.Boxes, r.Kinds = &table.Rows[uint32]{Width: nodes + 1}, &table.Rows[Kind]{}
	r.First, r.Next = &table.Rows[uint32]{}, &table.Rows[uint32]{}
	for r.Boxes.Len() < count && r.flaw == nil {
		box := r.Boxes.Row(r.Boxes.Add(1))
		for node := range nodes {
			box[node] = r.viewOf(node)
		}
		box[nodes] = uint32(pick(r, r.monitors))
		kind := Kind(r.below(int(Covered) + 1))
		*r.Kinds.At(r.Kinds.Add(1)), *r.First.At(r.First.Add(1)) = kind, uint32(r.Next.Len())
		add := func(n uint32) { *r.Next.At(r.Next.Add(1)) = n }
		switch kind {
		case Sealed:
			for node := range nodes {
				add(r.viewOf(node))
			}
		case Covered:
			add(uint32(r.below(count)))
		default:
			for range r.count() {
				add(uint32(r.below(count)))
			}
		}
	}
	r.require(len(r.rest) == 0, malformed)
}
