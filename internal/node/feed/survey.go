package feed

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// nodesAtOnce bounds the nodes that one survey asks at once, and votesAtOnce its reads.
	nodesAtOnce, votesAtOnce = 16, 32
	// A question names at most this many groups, or slots.
	perQuestion = 1024
	// voteGrace lets a round that is under way end by itself, which spares a read.
	voteGrace = 25 * time.Millisecond
	// scanPatience outlasts a restart, and leaves a backup under 5 s behind.
	scanPatience = 3 * time.Second
)

// survey finds every decision of some groups that was chosen before it began, and is not covered by bookmarks. It asks a
// majority of each group for names only, with one question to a node for all its groups. It then fetches the records of
// the slots that are news, each from one node.
type survey struct {
	hub      *hub
	prefixes prefixes
	given    *recent

	queues  map[uint32][]*reading // by node
	names   int                   // how many it was sent
	doubted time.Time             // when it began to wait for replicas that could spare a scan
}

// task is one group's part of a survey.
type task struct {
	group uint32
	since bookmarks

	majority  int
	unasked   []uint32 // the best first
	reading   int
	attested  []replica.Attestation // by the replicas that have been read to their end
	logEnded  int                   // replicas that vote, but cannot go on from their bookmarks
	refusal   string                // the latest
	unread    bool                  // a vote could not be resolved
	needsScan bool
	dropped   bool // a catch-up has left it for later
}

// reading is one replica's part of a task.
type reading struct {
	*task
	at          store.Place
	attestation replica.Attestation // of its first excerpt
}

func (t *task) complete() bool { return !t.unread && replica.Conclusive(t.attested) }

// lacksLogs reports whether a majority votes, but too few of its change logs reach back far enough.
func (t *task) lacksLogs() bool {
	return t.logEnded > 0 && len(t.attested)+t.logEnded >= t.majority && !replica.Conclusive(t.attested)
}

// planScans marks the groups that lack logs. If the replicas that have not answered could make up for those, it gives them
// scanPatience, once for all groups and runs.
func (s *survey) planScans(tasks []*task) {
	for _, t := range tasks {
		if !t.lacksLogs() {
			continue
		}
		if t.logEnded < t.majority && s.doubted.IsZero() {
			s.doubted = time.Now()
		}
		t.needsScan = t.logEnded >= t.majority || time.Since(s.doubted) >= scanPatience
	}
}

// trouble names no slot, since a hub tells it to the watchers of every prefix.
func (t *task) trouble() string {
	if t.unread {
		return fmt.Sprintf("group %d cannot yet finish a proposal that was left half done", t.group)
	} else if t.lacksLogs() {
		return fmt.Sprintf("too few of group %d's change logs reach back to the cursor; unless another replica answers within %v, its decisions are all given again", t.group, scanPatience)
	}
	return fmt.Sprintf("group %d has no majority of voting replicas in reach%s", t.group, t.refusal)
}

// page is one node's answer about the readings at the front of its queue.
type page struct {
	node     uint32
	excerpts []excerpt
	err      error
	wanted   []name // to fetch from it
}

type name struct {
	*task
	slot string
}

func (s *survey) run(ctx context.Context, tasks []*task) {
	for s.begin(tasks); len(s.queues) > 0 && ctx.Err() == nil; {
		s.readOn(ctx, func(pages []*page) { s.resolve(ctx, s.fetchAll(ctx, pages), s.hub.give) })
	}
	s.planScans(tasks)
}

func (s *survey) begin(tasks []*task) {
	layout, rank := s.hub.cluster.Map(), s.hub.ranks()
	s.queues = map[uint32][]*reading{}
	for _, t := range tasks {
		t.majority, t.unasked = paxos.Majority(len(layout.Groups[t.group])), s.hub.answering(t.group, rank)
		// Without a majority, the rest would be read from the same bookmarks again and again.
		if len(t.unasked) >= t.majority {
			s.enlist(t)
		}
	}
}

// readOn asks each node for its next page of names, which take must deal with.
func (s *survey) readOn(ctx context.Context, take func([]*page)) {
	var pages []*page
	for _, id := range slices.Sorted(maps.Keys(s.queues)) {
		pages = append(pages, &page{node: id})
	}
	each(pages, nodesAtOnce, func(p *page) { s.askNames(ctx, p) })
	take(pages)
	for _, p := range pages {
		s.advance(p)
	}
}

// drop ends the reading for some tasks.
func (s *survey) drop(tasks []*task) {
	for _, t := range tasks {
		t.dropped = true
	}
	for id, queue := range s.queues {
		if s.queues[id] = slices.DeleteFunc(queue, func(rd *reading) bool { return rd.dropped }); len(s.queues[id]) == 0 {
			delete(s.queues, id)
		}
	}
}

func each[T any](all []T, atOnce int, f func(T)) {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for _, one := range all {
		g.Go(func() error { f(one); return nil })
	}
	_ = g.Wait() // which has no error to return
}

// enlist begins to read as many more replicas as a task needs.
func (s *survey) enlist(t *task) {
	for len(t.unasked) > 0 && (len(t.attested)+t.reading < t.majority || t.reading == 0 && !replica.Conclusive(t.attested)) {
		id := t.unasked[0]
		s.queues[id], t.unasked, t.reading = append(s.queues[id], &reading{task: t}), t.unasked[1:], t.reading+1
	}
}

func (s *survey) askNames(ctx context.Context, p *page) {
	queue, question := s.queues[p.node], appendStrings(nil, s.prefixes)
	queue = queue[:min(len(queue), perQuestion)]
	for _, rd := range queue {
		question = rd.at.Append(rd.since[p.node].Append(wire.AppendUint(question, uint64(rd.group))))
	}
	p.err = s.hub.ask(ctx, p.node, topicNames, question, func(r *wire.Reader) {
		for more := true; more; more = r.Len() > 0 && len(p.excerpts) < len(queue) {
			p.excerpts = append(p.excerpts, readExcerpt(r))
		}
	})
}

// fetchAll gives the decisions that the pages name, and returns the slots for which their nodes have none. If a node fails, its page
// counts for nothing, and what other pages name too is fetched from their nodes.
func (s *survey) fetchAll(ctx context.Context, pages []*page) (undecided []name) {
	pages = slices.DeleteFunc(slices.Clone(pages), func(p *page) bool { return p.err != nil })
	claimed := map[string]bool{}
	claim := func(p *page, t *task, slots []string) {
		for _, slot := range s.given.lacking(slots) {
			if !claimed[slot] {
				p.wanted, claimed[slot] = append(p.wanted, name{t, slot}), true
			}
		}
	}
	// The nodes take turns to claim, so that they share the reads of the disk.
	for i, more := 0, true; more; i++ {
		more = false
		for turn := range pages {
			if p := pages[(turn+i)%len(pages)]; i < len(p.excerpts) {
				for _, slot := range p.excerpts[i].conflicts { // news even if a decision was given, and other nodes may not know yet
					p.wanted, claimed[slot] = append(p.wanted, name{s.queues[p.node][i].task, slot}), true
				}
				claim(p, s.queues[p.node][i].task, p.excerpts[i].decided)
				claim(p, s.queues[p.node][i].task, p.excerpts[i].votes)
				more = true
			}
		}
	}
	each(pages, nodesAtOnce, func(p *page) { p.wanted, p.err = s.fetch(ctx, p.node, p.wanted) })
	for _, p := range pages {
		undecided, p.wanted = append(undecided, p.wanted...), nil
	}
	if slices.ContainsFunc(pages, func(p *page) bool { return p.err != nil }) {
		return s.fetchAll(ctx, pages)
	}
	return undecided
}

func (s *survey) fetch(ctx context.Context, from uint32, names []name) (undecided []name, err error) {
	for len(names) > 0 {
		found, err := s.askRecords(ctx, from, names)
		if err != nil {
			return nil, err
		}
		for i := range found {
			if !found[i].Record.Decided {
				undecided = append(undecided, names[i])
			}
		}
		names = names[len(found):]
		found = slices.DeleteFunc(found, func(e replica.Entry) bool { return !e.Record.Decided })
		s.hub.give(found)
	}
	return undecided, nil
}

// askRecords returns a node's entries for the first of some names.
func (s *survey) askRecords(ctx context.Context, from uint32, names []name) (found []replica.Entry, _ error) {
	var question []byte
	for _, n := range names[:min(len(names), perQuestion)] {
		question = wire.AppendString(wire.AppendUint(question, uint64(n.group)), n.slot)
	}
	err := s.hub.ask(ctx, from, topicRecords, question, func(r *wire.Reader) {
		if found = readEntries(r); len(found) == 0 || len(found) > len(names) {
			r.Fail()
		}
	})
	return found, cmp.Or(err, ctx.Err())
}

// resolve gives the decisions of those slots that have one, although the replica that named them knows only a vote.
// It calls give from several goroutines.
func (s *survey) resolve(ctx context.Context, votes []name, give func([]replica.Entry)) {
	if len(votes) == 0 {
		return
	}
	sleep.For(ctx, voteGrace)
	var failures sync.Map // by task. After one, the group's other reads would only wait too
	each(votes, votesAtOnce, func(n name) {
		if _, failed := failures.Load(n.task); failed || n.unread || s.given.has(n.slot) {
			return
		}
		if found, err := s.hub.cluster.Resolve(ctx, n.slot); err != nil {
			failures.Store(n.task, true)
		} else {
			s.hub.source.retired.add(found.Retired)
			give(found.Decisions)
		}
	})
	for t := range failures.Range {
		t.(*task).unread = true
	}
}

func (s *survey) refuse(t *task, by uint32, why string) {
	other, _ := s.hub.cluster.Map().Node(by)
	t.refusal = "; node " + other.Name + ": " + why
}

// advance moves a node's readings past a page that has been dealt with.
func (s *survey) advance(p *page) {
	queue := s.queues[p.node]
	delete(s.queues, p.node)
	for i, rd := range queue {
		e := excerpt{next: rd.at}
		if p.err != nil {
			e.refusal = p.err.Error()
		} else if i < len(p.excerpts) {
			if e = p.excerpts[i]; rd.at == (store.Place{}) {
				rd.attestation = e.attestation
			}
			rd.at, s.names = e.next, s.names+len(e.decided)
		}
		switch {
		case e.refusal == store.ErrLogEnded.Error():
			rd.logEnded++
		case e.refusal != "":
			s.refuse(rd.task, p.node, e.refusal)
		case i < len(p.excerpts) && e.ends():
			rd.attested = append(rd.attested, rd.attestation)
		default:
			s.queues[p.node] = append(s.queues[p.node], rd)
			continue
		}
		rd.task.reading--
		s.enlist(rd.task)
	}
	if p.err != nil {
		s.hub.distrust(p.node)
	}
}
