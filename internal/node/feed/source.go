package feed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// The topics, each with its question and its answer. The last two also bear retirements: see retired.go.
const (
	topicSubscribe = "feed-subscribe" // node, prefixes: a bookmark
	topicPush      = "feed-push"      // entries: nothing
	topicNames     = "feed-names"     // prefixes, and a group, a bookmark and a place for each of some groups: an excerpt for each of the first
	topicRecords   = "feed-records"   // a group and a slot for each of some slots: the entries of the first
)

const (
	// lease is how long a node pushes decisions to a hub that it has not heard from.
	lease = 10 * time.Second
	// pushGap lets decisions share a message, on a node that makes more than a few hundred a second.
	pushGap = 2 * time.Millisecond
	// maxUnpushed bounds the bytes that wait to be pushed. A survey finds what is dropped.
	maxUnpushed = 8 << 20
	// An answer ends once it has pageBytes, or has taken pageTime.
	pageBytes = 256 << 10
	pageTime  = 100 * time.Millisecond
	// maxReading bounds the answers for which the disk is read at once, and maxWaiting those that wait as well. So feeds
	// take only so much from callers, and a disk that hangs holds few threads.
	maxReading, maxWaiting = 4, 128
)

// source serves the feeds of all nodes from this node's replicas.
type source struct {
	mesh             *mesh.Mesh
	replicas         *host.Replicas
	reading, waiting chan struct{}
	retired          retirements

	mu          sync.Mutex
	subscribers map[uint32]subscriber // by node; replaced, and never changed. While there are any, push runs
	unpushed    []replica.Entry
	bytes       int
	wake        chan struct{}
}

type subscriber struct {
	prefixes prefixes
	until    time.Time
}

func newSource(m *mesh.Mesh, replicas *host.Replicas) *source {
	s := &source{mesh: m, replicas: replicas, wake: make(chan struct{}, 1)}
	s.reading, s.waiting = make(chan struct{}, maxReading), make(chan struct{}, maxWaiting)
	s.retired.sets, s.retired.merged, s.retired.heard = replicas.MarkerSets(), map[uint32]*seal.Markers{}, map[uint32]uint64{}
	m.RPC.Handle(topicSubscribe, s.subscribe)
	m.RPC.Handle(topicNames, s.inTurn(s.answerNames))
	m.RPC.Handle(topicRecords, s.inTurn(s.answerRecords))
	return s
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *source) subscribe(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	id, wanted := r.Uint32(), readStrings(&r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	if len(s.subscribers) == 0 {
		s.replicas.Tap(s.hear)
		go s.push()
	}
	subscribers := map[uint32]subscriber{}
	maps.Copy(subscribers, s.subscribers)
	subscribers[id], s.subscribers = subscriber{wanted, time.Now().Add(lease)}, subscribers
	s.mu.Unlock()
	bookmark, err := s.replicas.Bookmark()
	return bookmark.Append(nil), err
}

// hear takes a decision that a caller is being told. Its group is locked.
func (s *source) hear(e replica.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.unpushed); n == 0 {
		signal(s.wake)
	} else if s.unpushed[n-1].Slot == e.Slot || s.bytes > maxUnpushed { // rivals are told one after another
		return
	}
	s.unpushed, s.bytes = append(s.unpushed, e), s.bytes+sizeOf(&e)
}

// push sends decisions to the hubs until the last lease has ended.
func (s *source) push() {
	var entries []replica.Entry
	var message []byte
	for expiry := time.Tick(lease / 4); ; {
		select {
		case <-s.mesh.Ctx.Done():
			return
		case <-expiry:
			if !s.expire() {
				return
			}
		case <-s.wake:
		}
		s.mu.Lock()
		subscribers := s.subscribers
		entries, s.unpushed, s.bytes = s.unpushed, entries[:0], 0
		s.mu.Unlock()
		out := s.mesh.Outbox.Begin()
		for id, to := range subscribers {
			for i := range entries {
				if to.prefixes.cover(entries[i].Slot) {
					message = appendEntry(message, &entries[i])
				}
				if len(message) >= pageBytes || len(message) > 0 && i == len(entries)-1 {
					s.mesh.RPC.TellInBulk(out, id, topicPush, message)
					message = message[:0]
				}
			}
		}
		out.End()
		clear(entries)
		time.Sleep(pushGap)
	}
}

// expire reports whether any subscriber is left.
func (s *source) expire() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.subscribers = maps.Clone(s.subscribers)
	maps.DeleteFunc(s.subscribers, func(_ uint32, to subscriber) bool { return time.Now().After(to.until) })
	if len(s.subscribers) == 0 {
		s.replicas.Tap(nil)
	}
	return len(s.subscribers) > 0
}

var errBusy = errors.New("its disk is busy with other feeds")

func (s *source) inTurn(answer func(*wire.Reader) ([]byte, error)) mesh.RPCHandler {
	return func(question []byte) ([]byte, error) {
		select {
		case s.waiting <- struct{}{}:
			defer func() { <-s.waiting }()
		default:
			return nil, errBusy
		}
		select {
		case s.reading <- struct{}{}:
			defer func() { <-s.reading }()
		case <-time.After(mesh.RPCTimeout):
			return nil, errBusy
		}
		r := wire.NewReader(question)
		heard := r.Word()
		b, err := answer(&r)
		if err == nil && r.Len() == 0 { // a full page leaves the rest of its question unread
			err = r.Finish()
		}
		return append(s.retired.appendAnswer(nil, heard), b...), err
	}
}

// excerpt is a part of what one replica has stored since a bookmark.
type excerpt struct {
	refusal        string // unless empty, why there is nothing else
	attestation    replica.Attestation
	decided, votes []string
	conflicts      []string    // among the decided
	next           store.Place // zero at the end
}

func (e *excerpt) ends() bool { return e.next == store.Place{} }

func (e *excerpt) append(b []byte) []byte {
	if b = wire.AppendString(b, e.refusal); e.refusal != "" {
		return b
	}
	return e.next.Append(appendStrings(appendStrings(appendStrings(e.attestation.Append(b), e.decided), e.votes), e.conflicts))
}

func readExcerpt(r *wire.Reader) excerpt {
	if refusal := r.Text(); refusal != "" {
		return excerpt{refusal: refusal}
	}
	return excerpt{"", replica.ReadAttestation(r), readStrings(r), readStrings(r), readStrings(r), store.ReadPlace(r)}
}

func (s *source) answerNames(r *wire.Reader) (b []byte, _ error) {
	wanted, began, size, read := prefixes(readStrings(r)), time.Now(), 0, 0
	roll := s.replicas.CallRoll(true)
	defer roll.End()
	for e := (excerpt{}); r.Len() > 0 && (b == nil || len(b) < pageBytes && time.Since(began) < pageTime); b = e.append(b) {
		e = excerpt{decided: e.decided[:0]}
		var err error
		group := r.Uint32()
		e.attestation, e.next, err = s.replicas.NamesSince(group, store.ReadBookmark(r), store.ReadPlace(r), func(slot string, decided bool) bool {
			switch {
			case !wanted.cover(slot):
			case decided:
				e.decided, size = append(e.decided, slot), size+len(slot)
			default:
				e.votes, size = append(e.votes, slot), size+len(slot)
			}
			read++
			return size < pageBytes && (read%256 != 0 || time.Since(began) < pageTime)
		})
		if paused := time.Now(); err == nil {
			err = roll.Back(e.attestation)
			began = began.Add(time.Since(paused)) // pageTime is for the disk, and a round trip may take longer
		}
		if err == nil {
			e.conflicts, err = s.replicas.ConflictsAmong(group, e.decided)
		}
		s.retired.addOwn(group, s.replicas.LatestMarkers(group))
		if slices.Reverse(e.decided); err != nil {
			e.refusal = err.Error()
		}
	}
	return b, nil
}

func (s *source) answerRecords(r *wire.Reader) (b []byte, err error) {
	for began := time.Now(); r.Len() > 0 && err == nil && (b == nil || len(b) < pageBytes && time.Since(began) < pageTime); {
		group, e := r.Uint32(), replica.Entry{Slot: r.Text()}
		if e.Record, err = s.replicas.Decision(group, e.Slot); !e.Record.Decided {
			s.retired.addOwn(group, s.replicas.LatestMarkers(group))
		}
		b = appendEntry(b, &e)
	}
	return b, err
}

// ask is RPC.Ask for the topics that also bear retirements.
func (f *Feed) ask(ctx context.Context, id uint32, topic string, question []byte, read func(*wire.Reader)) error {
	body, err := f.mesh.RPC.Ask(ctx, id, topic, append(f.source.retired.appendQuestion(nil, id), question...))
	r := wire.NewReader(body)
	if topic == topicNames { // whose many strings are soon dropped
		r = wire.NewSharingReader(body, string(body))
	}
	unfetched := f.source.retired.readAnswer(ctx, &r, id)
	read(&r)
	return cmp.Or(err, unfetched, r.Finish())
}
