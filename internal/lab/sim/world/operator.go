package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// What an operator does, through the routes that the verdict command uses.

func (w *world) admin() *admin.Client {
	c := &admin.Client{Timeout: 3 * time.Second}
	members := w.members()
	for _, i := range w.random.Perm(len(members)) {
		c.Addresses = append(c.Addresses, members[i].address())
	}
	return c
}

// await reports whether something comes to hold in the time that a recovery may take.
func (w *world) await(every time.Duration, holds func() bool) bool {
	for began := time.Now(); !holds(); time.Sleep(every + time.Since(began)/20) {
		if time.Since(began) > local.RecoveryTime {
			return false
		}
	}
	return true
}

// mend ends a round, and reports whether the cluster became whole.
func (w *world) mend() bool {
	w.log.Warn("MENDING")
	w.mending = true
	defer func() { w.mending = false }()
	for _, m := range w.machines {
		m.data.Trap, m.counter.Trap, m.data.Unreadable = nil, nil, nil
	}
	for _, m := range w.members() {
		if w.leaving(m) && !running(m) && w.random.IntN(2) == 0 && len(w.harming([]*machine{m}, harm{lossy: true})) > 0 {
			m.file = nil // it is gone for good
		}
	}
	w.crowd(w.random.IntN(2), 500*time.Millisecond, w.readMany) // while the copies differ most
	if down := those(w.members(), func(m *machine) bool { return !running(m) }); len(down) > 0 {
		w.doWithout(down[0])
	}
	w.restoreService(w.machines)
	if rotten := those(w.members(), func(m *machine) bool { return m.harm.rotten }); len(rotten) > 0 {
		// Damage must not lie hidden until a later round adds to it. A start and its first scrub find it.
		w.killAll(rotten)
		w.startAll(rotten)
		w.awaitOpen(rotten)
		time.Sleep(6 * time.Second)
	}
	if w.mayExit() {
		time.Sleep(time.Second) // a node whose call has only just failed may still say that it is ready
	}
	if !w.awaitReady() || !w.awaitDisproofs() || !w.maintenanceEnds() {
		return false
	}
	for _, m := range w.machines {
		m.harm, m.wentBack = harm{}, m.wentBack && !m.foundBehind
	}
	w.skippedAHolder = false
	return true
}

// awaitDisproofs lets every link come up beside a machine that went back unnoticed. It may have become ready without the one peer
// that remembers a later stamp. Its disk counts as lost again when they meet, so the cluster is not whole before that.
func (w *world) awaitDisproofs() bool {
	if !slices.ContainsFunc(w.members(), func(m *machine) bool { return m.wentBack && !m.foundBehind }) {
		return true
	}
	time.Sleep(3 * time.Second) // a dial that is under way times out, and the next succeeds
	return w.awaitReady()
}

// doWithout brings back all machines but one, if docs/failures.md says what the others then do. They vote again
// unaided, unless two or more have rebooted. Then they may wait, but must say why, and go on after any of the cures.
func (w *world) doWithout(down *machine) {
	away := []*machine{down}
	doubted := those(w.allBut(away), func(m *machine) bool { return m.harm.lossy || m.harm.rebooted })
	few := len(doubted) < w.tolerance()
	if len(w.changes) > 0 || !few && slices.ContainsFunc(doubted, func(m *machine) bool { return m.harm.lossy }) {
		return
	}
	w.restoreService(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == down }))
	if few || w.setup.TrustDisk || w.setup.Counter == syncedCounter && !w.mayExit() { // a failed call may tear a counter
		w.awaitAllBut(away, func(*machine) {})
		return
	}
	if !w.awaitReasons(down) {
		return
	}
	switch cure := pick(w.random, "return", "empty-disk", "vouch"); {
	case cure == "vouch":
		w.result.Faults["cure-by-vouch"]++
		w.awaitAllBut(away, w.vouchFor)
	case cure == "empty-disk" && w.tolerance() == 2 && len(w.harming(away, harm{lossy: true})) > 0:
		w.result.Faults["cure-by-empty-disk"]++
		down.data.Root = disk.NewDirectory()
		w.strike("wipe", down)
	}
}

// awaitReasons waits until each other member is ready, or names the cures for a group that waits for a machine.
func (w *world) awaitReasons(down *machine) bool {
	cures := []string{"Start or reconnect " + down.name, "verdict node vouch"}
	if w.tolerance() == 2 {
		cures = append(cures, "start "+down.name+" on an empty disk")
	}
	var trouble string
	said := w.await(500*time.Millisecond, func() bool {
		trouble = ""
		rest := w.allBut([]*machine{down})
		w.startAll(those(rest, func(m *machine) bool { return m.harm.mayExit }))
		for _, m := range rest {
			if why := w.notReady(m); why != "" && slices.ContainsFunc(cures, func(cure string) bool { return !strings.Contains(why, cure) }) {
				trouble = fmt.Sprint("without ", down.name, ", node ", m.name, " is not ready, and does not name the cures: ", why)
			}
		}
		return trouble == ""
	})
	return w.judge(history.Recovers, said, "", "%s", trouble)
}

// awaitAllBut waits until the members are ready but for some that are away, and helps each that is not.
func (w *world) awaitAllBut(away []*machine, help func(*machine)) {
	var trouble string
	ready := w.await(500*time.Millisecond, func() bool {
		trouble = ""
		w.startAll(those(w.allBut(away), func(m *machine) bool { return m.harm.mayExit }))
		for _, m := range w.allBut(away) {
			if why := w.notReady(m); why != "" {
				trouble = fmt.Sprint("without ", names(away), ", node ", m.name, " is not ready: ", why)
				help(m)
			}
		}
		return trouble == ""
	})
	w.judge(history.Recovers, ready, "", "%s", trouble)
}

// awaitReady waits until every member is ready, and every change of members has ended.
func (w *world) awaitReady() bool {
	// In these cases docs/failures.md leaves rebooted nodes to the operator: too few disks are
	// left to outvote a rollback, or two or more have rebooted and the one that they wait for is gone for good.
	lossy, _ := w.losses()
	rebooted := len(those(w.machines, func(m *machine) bool { return m.harm.rebooted && !m.harm.lossy }))
	gone := func(m *machine) bool { return w.leaving(m) && m.file == nil }
	needsWord := lossy >= w.tolerance() || rebooted >= 2 && (w.skippedAHolder || slices.ContainsFunc(w.machines, gone))
	var trouble string
	wasReady := map[*machine]bool{}
	ready := w.await(100*time.Millisecond, func() bool {
		trouble = ""
		w.startAll(those(w.members(), func(m *machine) bool { return m.harm.mayExit || w.joining(m) }))
		for _, m := range w.members() {
			why := w.notReady(m)
			if why == "" && !wasReady[m] && w.record != nil {
				// A replica that has only just begun to vote is the likeliest to lack something.
				wasReady[m] = true
				w.crowd((w.setup.Slots+3)/4, 100*time.Millisecond, func() { w.revisit(m.number) })
			}
			if why != "" && !w.leaving(m) {
				trouble = "node " + m.name + " is not ready: " + why
			}
			if why != "" && needsWord && w.mayVouchFor(m) {
				w.vouchFor(m)
			}
		}
		if w.endChanges() {
			trouble = "the changes of members have only just ended"
		}
		for _, c := range w.changes {
			if !c.done {
				trouble = "a change of members has not ended: " + c.trouble + "; " + trouble
			}
		}
		if trouble == "" && w.books.underWay > 0 {
			trouble = "a seal or a retirement has not ended"
		}
		if trouble == "" && w.rehoming > 0 {
			trouble = "a change of home has not been made"
		}
		if trouble == "" && (len(w.changes) > 0 || w.rehomed && !w.movesHaveEnded()) {
			trouble = fmt.Sprintf("these moves have not ended: %+v", w.layout.Moves())
		}
		return trouble == ""
	})
	for _, m := range w.members() {
		if ready && w.record != nil {
			w.record.Recovered(m.number)
		}
	}
	return w.judge(history.Recovers, ready, "", "%s", trouble)
}

// notReady returns what /readyz objects to.
func (w *world) notReady(m *machine) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	answer, err := access.Client{}.Do(ctx, http.MethodGet, m.address(), "/readyz", nil)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK {
		return answer.Status + " " + string(text)
	}
	return ""
}

// mayVouchFor reports whether a word for a machine would be honest, and might be needed. A new holder may need it for an old holder's reboot.
func (w *world) mayVouchFor(m *machine) bool {
	rebooted := m.harm.rebooted
	for _, s := range m.replicas {
		if h := &s.header; h.Term > 0 && !h.Joined {
			for _, old := range []uint32{h.Succession.Former[h.Seat].Holder, h.Succession.Inherited.Holder} {
				rebooted = rebooted || old != 0 && w.machines[old-1].harm.rebooted
			}
		}
	}
	return rebooted && w.isVouchable(m)
}

// isVouchable reports whether a machine's disk has lost nothing. One that only counts as lost is left out while the others are enough.
func (w *world) isVouchable(m *machine) bool {
	lossy, _ := w.losses()
	return !m.harm.lossy || m.harm.counted && lossy > w.tolerance()
}

// vouch is honest: it names only disks that have lost nothing.
func (a action) vouch() {
	nodes := those(a.nodes, a.mayVouchFor)
	a.say(nodes, "vouch")
	for _, m := range nodes {
		a.vouchFor(m)
	}
}

func (w *world) vouchFor(m *machine) {
	var also []string
	for _, other := range w.machines {
		if w.isVouchable(other) {
			also = append(also, other.name)
		}
	}
	_, _ = w.admin().Vouch(context.Background(), m.address(), m.name, also) // the node may be down
}

// operator stands for the caller of an export or import, or one in a hurry, in the record of requests. No deadline is owed to it.
const operator = history.AnyNode - 1

// readMany exports or lists. One that ends counts as a read of every slot that has its prefix.
func (w *world) readMany() {
	prefix, kind, scan := pick(w.random, append(prefixes, "", "", "", "")...), "export", w.export
	if w.random.IntN(2) == 0 {
		kind, scan = "list", w.list
	}
	w.result.Faults[kind]++
	began, slots, listed := time.Now(), w.slots, map[string]bool{}
	read := func(slot string, outcome history.Outcome, value string) {
		w.record.History().Add(history.Request{Node: operator, Slot: slot, Start: began, End: time.Now(), Outcome: outcome, Answer: []byte(value)})
	}
	var retired *seal.Markers
	err := scan(prefix, func(slot, value string) {
		if listed[slot] = true; !chain.IsSlot(slot) && !strings.HasPrefix(slot, "runs/") {
			read(slot, history.Decided, value)
		}
	}, func(span stream.Span) { retired = retired.With(seal.Marker{Span: span.Span, Stage: seal.Retired}) })
	for _, s := range slots {
		switch {
		case err != nil || listed[s.name] || !strings.HasPrefix(s.name, prefix):
		case retired.Stage(s.name) == seal.Retired:
			read(s.name, history.Retired, "")
		case w.books.ordered.Stage(s.name) != seal.Open: // a listing does not tell "sealed" from "undecided"
			w.judge(history.Exported, !s.told || !s.toldAt.Before(began), s.name, "a %s has neither its decision nor a marker", kind)
		default:
			read(s.name, history.Undecided, "")
		}
	}
}

func (w *world) export(prefix string, found func(slot, value string), retired func(stream.Span)) error {
	var out bytes.Buffer
	cluster := w.admin()
	e := admin.Exporter{Map: w.layout, Prefix: prefix, Fetch: cluster.Export, Books: cluster.Books, Progress: func(admin.Position) {}}
	_, err := e.Export(context.Background(), admin.Position{}, &out)
	for line := range bytes.Lines(out.Bytes()) {
		if note := (admin.Note{}); bytes.HasPrefix(line, []byte(`{"retired"`)) && json.Unmarshal(line, &note) == nil {
			retired(*note.Retired)
		}
	}
	var unread error
	for d, bad := range admin.ReadLines(&out, 0) {
		if unread = bad; bad == nil {
			found(d.Slot, d.Value)
		}
	}
	if (unread == nil) != (err == nil) {
		w.judge(history.OneDecision, false, "", "an export that ended with %v is read with %v", err, unread)
	}
	return err
}

func (w *world) list(prefix string, found func(slot, value string), retired func(stream.Span)) error {
	for d, err := range w.record.GoClient().List(context.Background(), client.ListQuery{Prefix: prefix, Limit: pick(w.random, 0, 0, 2)}) {
		if partly, ok := errors.AsType[*client.PartlyRetiredError](err); ok {
			for _, span := range partly.Retired {
				retired(span)
			}
			return nil
		} else if err != nil {
			return err
		}
		found(d.Slot, string(d.Value))
	}
	return nil
}

// importSome imports new slots, which others race for. An import that meets no conflict has won them all.
func (a action) importSome() {
	a.say(a.nodes[:1], "import")
	var batch []admin.Decision
	for range 1 + a.r.IntN(4) {
		s := a.newSlot()
		batch = append(batch, admin.Decision{Slot: s.name, Proposal: paxos.Proposal{Key: "imported", Value: "imported " + s.name}})
		a.crowd(1, 4*a.setup.Latency, func() { a.question(a.anyone(), s) })
	}
	a.call(func() {
		text, err := json.Marshal(batch)
		check(err)
		began := time.Now()
		result, err := a.admin().Import(context.Background(), text, admin.Keys{})
		for _, d := range batch {
			r := history.Request{Node: operator, Slot: d.Slot, Propose: true, Key: d.Key, Value: []byte(d.Value), Start: began, End: time.Now(), Outcome: history.NoAnswer}
			if err == nil && result.Retired == 0 && !slices.Contains(result.Conflicts, d.Slot) {
				r.Outcome, r.Answer = history.Won, r.Value
			}
			a.record.History().Add(r)
		}
	})
}

// status looks at the cluster in whatever state it is. That must harm no node, and may fail.
func (a action) status() {
	a.say(a.nodes[:1], "status")
	a.call(func() {
		ctx := context.Background()
		_, _ = a.admin().Overview(ctx)
		_, _ = a.admin().Inspect(ctx, a.newSlot().name)
	})
}

// changeHome sets or removes a home rule. The command is repeated until it has ended or been refused.
func (a action) changeHome() {
	for range pick(a.r, 1, 1, 2, 3) { // operators who race for the next version of the map
		a.setHome()
	}
}

func (a action) setHome() {
	rule := topology.HomeRule{Prefix: pick(a.r, prefixes...), Zone: pick(a.r, "", zoneOf(0), zoneOf(1), zoneOf(2))}
	a.say(a.nodes[:1], "home", rule.Prefix+"="+rule.Zone)
	a.rehomed = true
	a.rehoming++
	a.kernel(func() {
		for ; ; time.Sleep(300 * time.Millisecond) {
			progress, err := a.admin().ChangeMembers(context.Background(), topology.ChangeRequest{Home: &rule})
			if _, unavailable := errors.AsType[admin.UnavailableError](err); progress.Begun || err != nil && !unavailable {
				break
			}
		}
		a.rehoming--
	})
}
