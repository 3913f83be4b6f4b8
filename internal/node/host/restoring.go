package host

import (
	"cmp"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
)

// A restore puts tables of decisions on the disks of replicas that vote. To the replica that is the same as being told of each
// decision, provided that the table overwrites nothing, and that nothing overwrites it:
//
//  1. The table has only slots for which the disk holds no record.
//  2. From before that is checked until the table is durable, every read of a slot in its range fails. A replica
//     writes no record that it could not read.
//  3. At both ends of that time no such slot is pinned, so no record from before is used afterwards.

// settlePatience is how long a table waits for the events in its range to end.
const settlePatience = 5 * time.Second

var errRangeBusy = errors.New("its replica has written among those slots meanwhile")

// Sorted is [store.Group.AppendSorted] on the disk of a replica that has caught up. Retired is as it was afterwards. Lately is the part of
// that which may hold some of the entries.
func (rs *Replicas) Sorted(to []byte, id uint32, from string) (entries []byte, more bool, retired, lately *seal.Markers, w replica.Attestation, err error) {
	w, err = rs.backed(id, func(g *group) error {
		return g.host.repair.ReadInTurn(func(pause func()) (err error) {
			before := g.disk.Markers().Retired()
			entries, more, err = g.disk.AppendSorted(to, from, pause)
			retired = g.disk.Markers().Retired()
			lately = retired.Since(before)
			return err
		})
	})
	return entries, more, retired, lately, w, err
}

// Load makes sound decisions durable at a replica that has caught up, but for [store.Filling.Others]. The attestation is taken
// afterwards, as for a vote: whoever has copied this disk without them is in its epoch.
func (rs *Replicas) Load(id uint32, decisions []byte) (others []string, _ replica.Attestation, err error) {
	var loaded *group
	_, err = rs.attested(id, func(g *group) (err error) {
		loaded = g
		others, err = g.load(decisions)
		return err
	})
	if err != nil {
		return nil, replica.Attestation{}, err
	}
	w, err := rs.backed(id, func(g *group) error {
		if g != loaded {
			return ErrNoReplica
		}
		return nil
	})
	return others, w, err
}

func (g *group) load(decisions []byte) ([]string, error) {
	var table *store.Filling
	err := g.host.repair.ReadInTurn(func(pause func()) (err error) {
		if table, err = g.disk.Fill(decisions, pause); err != nil || table.Records == 0 {
			return err
		}
		return table.Sync()
	})
	if table == nil {
		return nil, err
	}
	defer table.Close()
	if err == nil && table.Records > 0 {
		err = g.ingestBesideVotes(table)
	}
	return table.Others, err
}

func (g *group) ingestBesideVotes(table *store.Filling) error {
	g.ingesting.Lock()
	defer g.ingesting.Unlock()
	if !g.enter() {
		return ErrNoReplica
	}
	g.memory.loading = table
	g.mu.Unlock()

	began, err := time.Now(), errRangeBusy
	late := func() bool { return time.Since(began) > settlePatience }
	if g.await(func() bool { return !g.memory.pinsLoading() && !g.replica.HasUnflushedRecords() }, late) {
		if fits, failure := table.StillFits(); !fits {
			err = cmp.Or(failure, err)
		} else if err = table.Ingest(); err != nil && !errors.Is(err, store.ErrFull) && !errors.Is(err, store.ErrBadPiece) {
			g.host.fail(err) // the table may be on the disk or not, so the range must stay unreadable
			return err
		}
	}
	g.await(func() bool {
		if err == nil && g.memory.pinsLoading() {
			return false
		}
		g.memory.loading, g.memory.last = nil, replica.Entry{}
		return true
	}, func() bool { return false })
	return err
}

// await asks, with the group entered, until something holds. It is false if that comes too late, or the replica stops.
func (g *group) await(holds, late func() bool) bool {
	for ; !late() && g.enter(); time.Sleep(time.Millisecond) {
		held := holds()
		if g.mu.Unlock(); held {
			return true
		}
		g.host.flusher.Wake()
	}
	return false
}

func (m *memory) isLoading(slot string) bool {
	return m.loading != nil && m.loading.From <= slot && slot <= m.loading.To
}

func (m *memory) pinsLoading() bool {
	for slot := range m.pins.All {
		if m.isLoading(slot) {
			return true
		}
	}
	return false
}
