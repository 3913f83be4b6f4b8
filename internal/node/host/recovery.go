package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

// The first start after a recovery. Each replica merges its group's survivors before it takes part
// (replica/recovery.go). A survivor need not have a seat, so its pages come from its store by RPC, and not from a
// replica. Disks that hold the same records find that out from their summaries, and copy nothing.

const (
	topicSurvivor = "survivor"
	// mergesAtOnce is how many groups merge at once, unless the links are too slow for that many pages.
	mergesAtOnce = 8
	// A survivor that has not answered is asked again after a pause, which doubles between these bounds.
	shortestMergePause, longestMergePause = 25 * time.Millisecond, time.Second
)

// merger is how far one replica has copied each node.
type merger struct {
	*group
	cursors map[uint32]replica.Cursor
}

// mergeSurvivors returns once no replica has survivors left to merge.
func (h *host) mergeSurvivors(ctx context.Context) {
	mergers := map[*group]merger{}
	slow := false
	for pause := shortestMergePause; h.hasUnmerged(); pause = min(2*pause, longestMergePause) {
		var merging errgroup.Group
		if merging.SetLimit(mergesAtOnce); slow {
			merging.SetLimit(1)
		}
		for _, g := range h.all() {
			if mergers[g].group == nil {
				mergers[g] = merger{g, map[uint32]replica.Cursor{}}
			}
			m := mergers[g]
			merging.Go(func() error { return m.mergeAll(ctx) })
		}
		slow = merging.Wait() != nil
		if h.repair.Wake(); !sleep.For(ctx, pause) {
			return
		}
	}
}

// hasUnmerged asks the store, since a group that has no replica now may be given one again.
func (h *host) hasUnmerged() bool {
	return slices.ContainsFunc(h.store.Groups(), func(id uint32) bool {
		saved, _ := h.store.Group(id).Saved()
		return saved.Unmerged != ""
	})
}

func (g *group) unmerged() []uint32 {
	if !g.enter() {
		return nil
	}
	defer g.mu.Unlock()
	return g.replica.Header().Unmerged.Nodes()
}

// mergeAll asks each survivor once. It then asks the other holders, which may have merged a survivor that has stopped
// since. It returns ErrSilent if a page was too late although its node is connected.
func (m merger) mergeAll(ctx context.Context) (late error) {
	sources := m.unmerged()
	for _, seat := range m.node.Map().Groups[m.id] {
		if !slices.Contains(sources, seat.Node) {
			sources = append(sources, seat.Node)
		}
	}
	for _, source := range sources {
		for more := m.node.Up(source) || source == m.node.ID; more && len(m.unmerged()) > 0; {
			var err error
			if more, err = m.mergePage(ctx, source); errors.Is(err, mesh.ErrSilent) && m.node.Peers.Connected(source) {
				late = err
			}
		}
	}
	return late
}

// mergePage merges a node's next page, and reports whether another follows.
func (m merger) mergePage(ctx context.Context, source uint32) (more bool, err error) {
	for !m.host.flusher.HasRoom() {
		if !sleep.For(ctx, flushPoll) {
			return false, ctx.Err()
		}
	}
	after := m.cursors[source]
	question := wire.AppendString(wire.AppendUint(nil, uint64(m.id)), string(after))
	question = wire.AppendString(wire.AppendString(question, string(m.disk.Summary(after, false))), string(m.disk.Markers().Digest()))
	answer, err := m.node.RPC.Ask(ctx, source, topicSurvivor, question)
	if err != nil {
		return false, err
	}
	remains, newRecords, page, markers, err := m.readPage(ctx, source, answer)
	if err != nil {
		return false, err
	}
	if newRecords && len(page.Entries) > 0 {
		if err := m.noteNewRecords(); err != nil {
			return false, err
		}
	}
	merged := false
	if m.withRecords(func() { merged = m.replica.MergeSurvivor(source, remains, page, markers) }, slotsOf(page.Entries)...); !merged {
		return false, nil
	}
	m.cursors[source] = page.Next
	m.host.repair.NoteMerged(len(page.Entries))
	m.host.flusher.backlog.Add(int64(len(answer)))
	// Until the flush, the summary lacks these records, and the next survivor would send them again.
	for page.End && (after != "" || len(page.Entries) > 0) && m.awaitsFlush() && sleep.For(ctx, flushPoll) {
	}
	return !page.End, nil
}

// awaitsFlush reports whether the replica has merged a survivor that its disk still lists.
func (m merger) awaitsFlush() bool {
	if !m.enter() {
		return false
	}
	defer m.mu.Unlock()
	saved, _ := m.disk.Saved()
	return saved.Unmerged != m.replica.Header().Unmerged
}

// answerSurvivor returns a page of a group's records, with what the header says of them.
func (n *machine) answerSurvivor(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	id, after, have := r.UpTo(uint64(len(n.Map().Groups)-1)), replica.Cursor(r.Text()), replica.Summary(r.Text())
	known := seal.Digest(r.Text())
	if err := r.Finish(); err != nil {
		return nil, err
	}
	h := n.replicas.host.Load()
	if h == nil {
		return nil, errStoreClosed
	}
	disk := h.store.Group(uint32(id))
	before, _ := disk.Saved()
	markers := disk.Markers()
	page, err := disk.Changes(after, have, false)
	if err != nil {
		h.fail(err)
		return nil, err
	}
	since, _ := disk.Saved()
	newRecords, err := HasNewRecords(h.store, n.Map().Cluster.String(), uint32(id))
	if err != nil {
		return nil, err
	}
	b := wire.AppendBool(wire.AppendUint(nil, uint64(min(before.Remains(), since.Remains()))), newRecords)
	b = wire.AppendBool(wire.AppendString(b, string(page.Next)), page.End)
	b = n.markerSets.Append(b, markers.Merge(disk.Markers().Retired()).Beyond(known))
	for _, entry := range page.Entries {
		b = entry.Record.Append(wire.AppendString(b, entry.Slot))
	}
	return b, nil
}

func (m merger) readPage(ctx context.Context, source uint32, b []byte) (remains replica.Remains, newRecords bool, page replica.Changes, markers *seal.Markers, err error) {
	r := wire.NewReader(b)
	remains, newRecords = replica.Remains(r.UpTo(uint64(replica.AllRemains))), r.Bool()
	page.Next, page.End = replica.Cursor(r.Text()), r.Bool()
	markers, err = m.node.markerSets.Read(ctx, &r, source, m.disk.Markers())
	for r.Len() > 0 {
		page.Entries = append(page.Entries, replica.Entry{Slot: r.Text(), Record: paxos.ReadRecord(&r)})
	}
	return remains, newRecords, page, markers, cmp.Or(err, r.Finish())
}

// NewRecordsKey names a store's note that a group may hold records which were made under a cluster's id, though its
// replica is still merging. Say that b has finished, and votes for y, and c stops after one of b's pages. A further
// plan for the old cluster must not mix that vote with those of a disk which the first plan left out.
func NewRecordsKey(cluster string, group uint32) string {
	return fmt.Sprintf("records of %s in %d", cluster, group)
}

// HasNewRecords reports whether a group of a store that was recovered as cluster may hold records that were made under
// that id. It may if a replica has run that had nothing left to merge, even as a learner. It also may if it has merged
// a page of a group that may: c can pass b's vote on to d, while both are still merging.
func HasNewRecords(db *store.Store, cluster string, group uint32) (bool, error) {
	if header, _ := db.Group(group).Saved(); header.Unmerged == "" && header.Epoch.Size() > 0 {
		return true, nil
	}
	note, err := db.Meta(NewRecordsKey(cluster, group))
	return note != nil, err
}

func (m merger) noteNewRecords() error {
	key := NewRecordsKey(m.node.Map().Cluster.String(), m.id)
	if note, err := m.host.store.Meta(key); note != nil || err != nil {
		return err
	}
	return m.host.store.SetMeta(key, []byte{1})
}
