package proof

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"io"

	"github.com/verdict-project/verdict/check/internal/local"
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
	case Sealed:
		for _, view := range w.successors(id, len(w.views(id)), nil) {
			w.numbers(views[view] - 1)
		}
	case Covered:
		w.numbers(int(w.successors(id, 1, nil)[0]))
	default:
		w.numbers(list(w.successors(id, count, nil), func(box uint32) int { return int(box) })...)
	}
}
