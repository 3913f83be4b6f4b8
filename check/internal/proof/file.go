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
)

// A certificate is the magic line, and then a gzip stream of varints:
//
//	the system's name, and Folded
//	entries, each beginning with its tag, up to tagEnd
//	the number of boxes, and for each its views, its monitor, its Kind, and its part of Next
//
// It holds no state of any node. It says how to get there from an earlier one,
// so whoever reads it has to run their own handlers. An entry refers to earlier
// ones by their number among those with the same tag; only views may refer to later views.
const magic = "verdict certificate, version 1\n"

const (
	tagEnd     = iota
	tagState   // a state, then an input: an action's name, or "" and an output. The starts come first, unlisted.
	tagOutput  // the hash of an output that the step of an earlier tagState had
	tagMonitor // the outputs that lead to it. The start comes first, unlisted.
	tagView    // spent, limit, roots, inbox, muted, covers, and exits, whose To is 0 or 1 + a view
)

// Write writes a proof that holds as a certificate.
func (p *Proof) Write(to io.Writer) error {
	if _, err := io.WriteString(to, magic); err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(to, gzip.BestSpeed) // fails only on a bad level
	w := &writer{Proof: p, out: bufio.NewWriterSize(zipped, 1<<16),
		steps: map[local.Step]int{}, outputs: map[local.Output]int{}, monitors: map[local.Monitor]int{0: 0}}
	w.text(p.Graph.System.Name)
	w.numbers(map[bool]int{true: 1}[p.Folded])
	views := w.writeViews()
	for box := range uint32(p.Boxes.Len()) {
		w.monitorNumber(p.monitor(box))
	}
	w.numbers(tagEnd, p.Boxes.Len())
	for box := range uint32(p.Boxes.Len()) {
		w.box(box, views)
	}
	if err := w.out.Flush(); err != nil {
		return err
	}
	return zipped.Close()
}

// writer numbers things as it writes them. Errors stay in out until it is flushed.
type writer struct {
	*Proof
	out      *bufio.Writer
	steps    map[local.Step]int
	outputs  map[local.Output]int
	monitors map[local.Monitor]int
}

func (w *writer) numbers(numbers ...int) {
	b := w.out.AvailableBuffer()
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	_, _ = w.out.Write(b)
}

func (w *writer) text(s string) {
	w.numbers(len(s))
	_, _ = w.out.WriteString(s)
}

// list returns the numbers of some items, after their count.
func list[T any](items []T, number func(T) int) []int {
	numbers := []int{len(items)}
	for _, item := range items {
		numbers = append(numbers, number(item))
	}
	return numbers
}

func (w *writer) stateNumber(s local.State) int {
	if origin, ok := w.Graph.Origin(s); ok {
		return w.stepNumber(origin)
	}
	return int(s)
}

func (w *writer) stepNumber(step local.Step) int {
	if n, ok := w.steps[step]; ok {
		return n
	}
	from := w.stateNumber(step.From)
	if action, message := w.Graph.Input(w.Graph.Node(step.From), step.Input); action != "" {
		w.numbers(tagState, from)
		w.text(action)
	} else {
		w.numbers(tagState, from, 0, w.outputNumber(message))
	}
	w.steps[step] = len(w.Graph.System.Nodes) + len(w.steps)
	return w.steps[step]
}

func (w *writer) outputNumber(o local.Output) int {
	if _, ok := w.outputs[o]; !ok {
		info := w.Graph.Output(o)
		w.stepNumber(info.Origin)
		w.numbers(tagOutput)
		w.text(string(info.Hash[:]))
		w.outputs[o] = len(w.outputs)
	}
	return w.outputs[o]
}

func (w *writer) monitorNumber(m local.Monitor) int {
	if _, ok := w.monitors[m]; !ok {
		w.numbers(append([]int{tagMonitor}, list(w.Graph.History(m), w.outputNumber)...)...)
		w.monitors[m] = len(w.monitors)
	}
	return w.monitors[m]
}

// writeViews writes the views that are in use, and returns 1 + the number of each.
func (w *writer) writeViews() []int {
	numbers, count := make([]int, len(w.Views)), 0
	for id := range w.Views {
		if w.Views[id] != nil {
			count++
			numbers[id] = count
		}
	}
	for id := range w.Views {
		if v := w.Views[id]; v != nil {
			w.view(v, numbers)
		}
	}
	return numbers
}

func (w *writer) view(v *View, views []int) {
	var inbox []local.Output
	for in := range v.Inbox.All() {
		_, message := w.Graph.Input(w.Graph.Node(v.Roots[0].State), local.Input(in))
		inbox = append(inbox, message)
	}
	entry := []int{tagView, int(v.Spent), int(v.Limit), len(v.Roots)}
	for _, root := range v.Roots {
		entry = append(entry, w.stateNumber(root.State), int(root.Spent))
	}
	entry = append(append(entry, list(inbox, w.outputNumber)...), list(v.Muted, w.outputNumber)...)
	entry = append(entry, list(v.Covers, func(view uint32) int { return views[view] - 1 })...)
	entry = append(entry, len(v.Exits))
	for _, x := range v.Exits {
		to := 0
		if x.To != Nowhere {
			to = views[x.To]
		}
		entry = append(append(entry, list(w.Graph.Outputs(x.Effect), w.outputNumber)...), int(x.Spent), to)
	}
	w.numbers(entry...)
}

func (w *writer) box(id uint32, views []int) {
	spare, _ := w.spare(w.views(id))
	count := 0
	for _, view := range w.views(id) {
		w.numbers(views[view] - 1)
		for _, x := range w.Views[view].Exits {
			if x.Spent.Within(spare + w.Views[view].Spent) {
				count++
			}
		}
	}
	kind := *w.Kinds.At(id)
	switch w.numbers(w.monitors[w.monitor(id)], int(kind)); kind {
	case Approximated:
		for _, view := range w.successors(id, len(w.views(id)), nil) {
			w.numbers(views[view] - 1)
		}
	case Covered:
		w.numbers(int(w.successors(id, 1, nil)[0]))
	default:
		w.numbers(list(w.successors(id, count, nil), func(box uint32) int { return int(box) })...)
	}
}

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
	r.Boxes, r.Kinds = &local.Rows[uint32]{Width: nodes + 1}, &local.Rows[Kind]{}
	r.First, r.Next = &local.Rows[uint32]{}, &local.Rows[uint32]{}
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
		case Approximated:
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
