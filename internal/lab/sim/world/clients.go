package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Callers look for wrong answers. They ask any node whatever its state, over HTTP or through
// the Go client, race each other for new slots, and go back to old ones.

// slot is one that some caller has proposed for.
type slot struct {
	name  string
	group uint32
	first workload.Request

	ballots  map[paxos.Ballot]paxos.Proposal // what each has been voted for with
	promised map[paxos.Ballot]bool
	voters   map[string]paxos.Seats // that have voted for each value

	told   bool // to some caller
	toldAt time.Time
	value  string
}

// call starts a caller.
func (w *world) call(do func()) {
	w.busy++
	w.clients.spawn(func() {
		do()
		w.busy--
	})
}

// trickle keeps a few callers coming until ctx ends.
func (w *world) trickle(ctx context.Context) {
	for gap := 700 * time.Millisecond; sleep.For(ctx, time.Duration(w.random.ExpFloat64()*float64(gap))); {
		if time.Since(w.origin) > time.Minute {
			gap = 2 * time.Second // a long wait for a copy is not to make more and more to copy
			for _, m := range w.machines {
				w.record.HangUp(m.number) // before a node closes an idle connection under a request
			}
		}
		w.call(w.visit)
	}
}

// crowd starts so many callers over some time.
func (w *world) crowd(callers int, over time.Duration, do func()) {
	for range callers {
		delay := time.Duration(w.random.Int64N(int64(over) + 1))
		w.call(func() {
			time.Sleep(delay)
			do()
		})
	}
}

func (w *world) visit() {
	switch w.random.IntN(12) {
	case 0:
		w.hurry()
	case 1:
		if w.random.IntN(10+len(w.slots)) < 5 { // each takes as long as there are slots
			w.readMany()
		}
	case 2, 3, 4, 5:
		w.revisit(w.anyone())
	default:
		w.propose()
	}
}

// hurry proposes through the Go client, and soon gives up. If that says that the proposal had no effect, it counts as never made.
func (w *world) hurry() {
	s := w.newSlot()
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(w.random.Int64N(int64(pick(w.random, 8*w.setup.Latency, time.Second)))))
	defer cancel()
	r := history.Request{Node: operator, Slot: s.name, Propose: true, Key: "hurried", Value: []byte("hurried"), Start: time.Now(), Outcome: history.NoAnswer}
	_, err := w.record.GoClient().Propose(ctx, r.Slot, r.Value, client.WithKey(r.Key))
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown || err == nil || errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrRetired) {
		r.End = time.Now()
		w.record.History().Add(r)
	}
}

// anyone picks a node of the cluster, or the Go client.
func (w *world) anyone() int {
	if w.random.IntN(3) == 0 {
		return history.AnyNode
	}
	return pick(w.random, w.members()...).number
}

func (w *world) newSlot() *slot {
	defer w.caller().uninterrupted()()
	number := len(w.slots)
	name := fmt.Sprintf("%s/%d;", pick(w.random, prefixes...), number)
	if w.books.rules > 0 && number%2 == 0 {
		name = datedName(number)
	}
	value := fmt.Sprint("v", number, ";", strings.Repeat("x", w.random.IntN(w.setup.ValueBytes)))
	key := fmt.Sprint("k", number)
	switch w.random.IntN(50) {
	case 0, 1:
		value = ""
	case 2:
		if w.setup.ValueBytes > 1000 {
			value += strings.Repeat("\x00\xff", (topology.MaxValue-len(value))/2)
		}
	case 3, 4:
		name += "//../a b?%2F#é"
	case 5, 6, 7, 8:
		key = ""
	}
	s := &slot{name: name, group: w.layout.Locate(name).Group, first: workload.Request{Kind: workload.First, Slot: name, Key: key, Value: []byte(value)}}
	s.promised, s.ballots, s.voters = map[paxos.Ballot]bool{}, map[paxos.Ballot]paxos.Proposal{}, map[string]paxos.Seats{}
	w.slots, w.slotNamed[name] = append(w.slots, s), s
	return s
}

var prefixes = []string{"east", "west", "pay"}

// propose offers a value for a new slot, perhaps against rivals and readers, and asks again afterwards.
func (w *world) propose() {
	s, race := w.newSlot(), 4*(w.setup.Latency+w.setup.Sync)
	w.crowd(pick(w.random, 0, 0, 0, 1, 1, 2, 5), race, func() { w.question(w.anyone(), s) })
	time.Sleep(time.Duration(w.random.Int64N(int64(race))))
	answer := w.ask(w.anyone(), s, s.first)
	if w.random.IntN(4) == 0 {
		w.ask(w.anyone(), s, s.read())
	}
	if answer.Err != nil && w.random.IntN(2) == 0 { // the others are left open
		w.ask(w.anyone(), s, s.first)
	}
}

// revisit questions an earlier slot, and often one of the latest, which a disk is likeliest to forget.
func (w *world) revisit(node int) {
	among := w.slots
	if w.random.IntN(2) == 0 {
		among = among[max(0, len(among)-20):]
	}
	if len(among) > 0 {
		w.question(node, pick(w.random, among...))
	}
}

const longWait = history.Patience + time.Second/2

// question reads a slot, repeats its first proposal, or makes a rival one.
func (w *world) question(node int, s *slot) {
	r, rival := s.first, fmt.Sprint("rival-", w.random.Uint32())
	switch w.random.IntN(9) {
	case 0, 1:
		r = s.read()
	case 2:
		r = s.read()
		if r.Wait = pick(w.random, 20*time.Millisecond, 300*time.Millisecond, longWait); node == history.AnyNode {
			r.Wait = longWait // the Go client gives up at the end of its wait, which must leave it time for an answer
		}
	case 3:
	case 4:
		r.Key = rival
	case 5:
		r.Value = []byte(rival)
	default:
		r.Key, r.Value = rival, []byte(rival)
	}
	w.ask(node, s, r)
}

func (s *slot) read() workload.Request { return workload.Request{Kind: workload.Read, Slot: s.name} }

func (w *world) ask(node int, s *slot, r workload.Request) load.Answer {
	a := w.record.Ask(w.calls, node, r)
	if (a.Outcome == load.Won || a.Outcome == load.Decided) && !s.told {
		s.told, s.toldAt, s.value = true, time.Now(), string(a.Value)
		w.decisionIsTold(s)
	} else if a.Outcome == load.Sealed || a.Outcome == load.Retired {
		a.Err = nil // it is an answer, which the record judges
	}
	return a
}

// readBack asks every node for every decision, and settles the slots that were left open.
func (w *world) readBack() {
	w.await(100*time.Millisecond, func() bool { return w.busy == 0 })
	const readers = 4
	for _, m := range w.members() {
		for reader := range readers {
			w.call(func() {
				for i := reader; i < len(w.slots) && w.readBackFrom(m, w.slots[i]); i += readers {
				}
			})
		}
	}
	// This outlasts each reader's own wait, or the run would end before that was judged.
	ended := false
	for i := 0; i < 5 && !ended; i++ {
		ended = w.await(100*time.Millisecond, func() bool { return w.busy == 0 })
	}
	w.judge(history.Recovers, ended, "", "reading every decision back has not ended in five minutes")
}

func (w *world) readBackFrom(m *machine, s *slot) bool {
	if !s.told {
		w.ask(m.number, s, s.first)
		return true
	}
	a := w.ask(m.number, s, s.read())
	if hook.Starved && a.Err != nil { // such a node may refuse a call, but not for ever
		w.await(100*time.Millisecond, func() bool {
			a = w.ask(m.number, s, s.read())
			return a.Err == nil
		})
	}
	retired := a.Outcome == load.Retired && w.books.ordered.Stage(s.name) == seal.Retired
	return w.judge(history.Durable, retired || a.Outcome == load.Decided && string(a.Value) == s.value, s.name, "node %s says %.40q, with the error %v", m.name, a.Value, a.Err)
}
