package contract

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
)

// Magic begins a certificate that holds a contract. A File follows, as gzipped gob.
const Magic = "verdict certificate of a contract, version 1\n"

// File is a contract in which messages and stages go by their place in its lists.
// Nothing in it is trusted: whatever contract it describes, that one is checked.
type File struct {
	System   string
	Messages []Witness
	Stages   []StageEntry
	Moves    []Move
	Sends    []Send
}

// Witness says how to make a node send a message, which whoever reads it must
// have their own handlers do.
type Witness struct {
	Node int
	Path []InputEntry
	// Delivery and Number name the message among those of the last step.
	Delivery check.Step
	Number   int
}

// InputEntry is an action, or else an earlier message.
type InputEntry struct {
	Action  string
	Message local.Output
}

// StageEntry describes a stage.
type StageEntry struct {
	Leads []local.Output
	Spent local.Spent
}

// Write writes a contract that the machines keep as a certificate.
func (c *Contract) Write(to io.Writer, machines []*machine.Machine) error {
	f := File{System: c.Graph.System.Name, Moves: c.Moves}
	place := make([]local.Output, c.Graph.OutputCount())
	for o := range local.Output(len(place)) {
		if info := c.Graph.Output(o); info.Kind == local.Message {
			w := Witness{Node: info.Message.From, Delivery: info.Message.Delivery(), Number: info.Number}
			for _, in := range machines[w.Node].Witness(o) {
				action, message := c.Graph.Input(w.Node, in)
				w.Path = append(w.Path, InputEntry{action, place[message]})
			}
			place[o], f.Messages = local.Output(len(f.Messages)), append(f.Messages, w)
		}
	}
	for id := range Stage(c.Stages()) {
		entry := StageEntry{Spent: c.stages.At(id).spent}
		for _, lead := range c.stages.At(id).leads {
			entry.Leads = append(entry.Leads, place[lead])
		}
		f.Stages = append(f.Stages, entry)
	}
	for _, s := range c.Sends {
		f.Sends = append(f.Sends, Send{s.From, place[s.Message]})
	}
	return f.Write(to)
}

// Write writes the file, beginning with Magic.
func (f *File) Write(to io.Writer) error {
	_, err := io.WriteString(to, Magic)
	zipped := gzip.NewWriter(to)
	return errors.Join(err, gob.NewEncoder(zipped).Encode(f), zipped.Close())
}

// Read reads a file that is known to begin with Magic. It reads to the end first, so
// that damage is not taken for anything else.
func Read(from io.Reader) (f File, err error) {
	if _, err := io.CopyN(io.Discard, from, int64(len(Magic))); err != nil {
		return f, err
	}
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return f, err
	}
	body, err := io.ReadAll(zipped)
	if err != nil {
		return f, err
	}
	err = gob.NewDecoder(bytes.NewReader(body)).Decode(&f)
	return f, err
}

var errDangling = errors.New("it is corrupt: it refers to something that it does not hold")

// Contract returns the file's contract for the handlers of a graph.
func (f *File) Contract(g *local.Graph) (*Contract, error) {
	var messages []local.Output
	for _, w := range f.Messages {
		message, err := w.replay(g, messages)
		if err != nil {
			return nil, err
		}
		messages = append(messages, message)
	}
	c, whole := New(g), true
	var stages []Stage
	for _, entry := range f.Stages {
		var leads []local.Output
		for _, lead := range entry.Leads {
			leads = append(leads, lookUp(messages, lead, &whole))
		}
		slices.Sort(leads)
		stages = append(stages, c.stage(leads, entry.Spent))
	}
	var moves []Move
	for _, m := range f.Moves {
		moves = append(moves, Move{lookUp(stages, m.From, &whole), lookUp(stages, m.To, &whole), m.Node})
	}
	var sends []Send
	for _, s := range f.Sends {
		sends = append(sends, Send{lookUp(stages, s.From, &whole), lookUp(messages, s.Message, &whole)})
	}
	if !whole {
		return nil, errDangling
	}
	c.Allow(moves, sends)
	return c, nil
}

// lookUp clears whole if the list has no such place.
func lookUp[T ~uint32](list []T, place T, whole *bool) T {
	if uint64(place) >= uint64(len(list)) {
		*whole = false
		return 0
	}
	return list[place]
}

func (w *Witness) replay(g *local.Graph, earlier []local.Output) (local.Output, error) {
	if w.Node < 0 || w.Node >= len(g.System.Nodes) {
		return 0, errDangling
	}
	var path []local.Input
	for _, in := range w.Path {
		if in.Action != "" {
			path = append(path, g.Action(w.Node, in.Action))
		} else if uint64(in.Message) < uint64(len(earlier)) && g.Output(earlier[in.Message]).Message.To == w.Node {
			path = append(path, g.Output(earlier[in.Message]).Input)
		} else {
			return 0, errDangling
		}
	}
	// Each step is taken in turn, so that the stepper learns what the node shares.
	stepper, last := g.NewStepper(w.Node, true), local.NoEffect
	for i, in := range path {
		stepper.Visit(path[:i])
		last = stepper.Take(local.Step{From: local.State(w.Node), Input: in}).Effect
	}
	for _, o := range g.Outputs(last) {
		if info := g.Output(o); info.Kind == local.Message && info.Message.Delivery() == w.Delivery && info.Number == w.Number {
			return o, nil
		}
	}
	return 0, fmt.Errorf("it is for handlers that behave otherwise: %s does not send %q when it says", g.System.Nodes[w.Node], w.Delivery.Message)
}
