package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/stopped"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Apply moves the named node's directory to the new cluster, and reports whether that was still to be done. It refuses
// a directory that is in use, or is not as it was surveyed. If it is interrupted, no node starts on the directory until
// Apply has been called again.
//
// Apply writes the map, and a header and the markers for each group. The only records that it writes are the plan's own, and those from
// damaged files that the database lacks.
func (p *Plan) Apply(ctx context.Context, name string, opts store.Options) (applied bool, err error) {
	return p.apply(ctx, name, opts, false)
}

// Check fails if Apply would refuse the directory as it is now.
func (p *Plan) Check(ctx context.Context, name string, opts store.Options) error {
	_, err := p.apply(ctx, name, opts, true)
	return err
}

func (p *Plan) apply(ctx context.Context, name string, opts store.Options, onlyCheck bool) (applied bool, err error) {
	layout, err := topology.Parse([]byte(p.Map))
	if err != nil {
		return false, err
	}
	self, member := layout.NodeNamed(name)
	i := slices.IndexFunc(p.Disks, func(d Disk) bool { return d.Node == name })
	if !member {
		return false, fmt.Errorf("the plan has no node named %q", name)
	} else if i < 0 {
		return false, fmt.Errorf("node %s was not surveyed for this plan, so there is nothing to apply: start it on an empty directory", name)
	}
	dir, err := stopped.Lock(opts)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()

	owner := stopped.Owner{Cluster: p.To, Node: self.ID, Name: name}
	begun := slices.Contains(dir.Recoveries, stopped.Recovery{From: p.From, To: p.To})
	if !begun && dir.Owner == owner && slices.Contains(dir.Recoveries, stopped.Recovery{From: p.From, To: p.To, Ended: true}) {
		return false, nil
	}
	now, err := dir.Examine(func(*store.Store) error { return nil })
	if err != nil {
		return false, fmt.Errorf("read %s: %w", opts.Dir, err)
	}
	change := difference(p.Disks[i].State, now, begun, dir.Owner == owner)
	if change == "" && !begun {
		if change, err = p.Disks[i].shortfall(ctx, dir); err != nil {
			return false, err
		}
	}
	if change != "" {
		return false, fmt.Errorf("%s %s. If it is the right directory for node %s, survey every node again, and make a new plan with another --out", opts.Dir, change, name)
	}
	standing, err := p.Disks[i].standing(dir)
	if err != nil || onlyCheck {
		return false, err
	}
	db, err := dir.Reassign(p.From, owner, p.Disks[i].State)
	if err != nil {
		return false, err
	}
	w := &writer{db: db, survives: p.Disks[i].Groups, found: map[uint32]Records{}}
	if err = errors.Join(p.Disks[i].noteResumed(db, p.From), p.Disks[i].unseal(db), w.salvage(ctx, dir)); err == nil {
		err = p.write(ctx, w, p.Disks[i], layout, self.ID, standing)
	}
	if err := errors.Join(err, db.Close()); err != nil {
		return false, err
	}
	return true, dir.EndRecovery(p.From)
}

// difference says how a directory differs from its survey, apart from what the plan's own steps have done if it has
// begun, or has renamed the database too.
func difference(surveyed, now stopped.State, begun, renamed bool) string {
	switch {
	case now.Identity != surveyed.Identity:
		return "is not the directory that was surveyed, or has been copied, restored or given to another user since"
	case now.Damage != "" && (surveyed.Damage == "" || renamed):
		return "has been damaged since its survey (" + now.Damage + ")"
	case begun && renamed:
		return ""
	case now.SetAside != surveyed.SetAside && !begun:
		return "has other damaged files than at its survey"
	case now.Commit != surveyed.Commit && (now.Commit != "" || surveyed.Damage == ""): // damage that the survey found keeps it from opening
		return "has changed since its survey, as it does when its node starts"
	}
	return ""
}

// standing is Unknown if the machine has rebooted since its survey. It may then have been put back whole, after it took
// the plan and voted. Its replicas wait for the others, as after any reboot.
func (d Disk) standing(dir *stopped.Dir) (replica.Standing, error) {
	witnesses, err := dir.Witnesses()
	if !slices.Contains(witnesses, d.Witness) {
		return replica.Unknown, err
	}
	return replica.Current, err
}

// shortfall says whether the directory has fewer records to salvage than at its survey, as when somebody has cleared a damaged
// file away. A State cannot show that, since a database that does not open has no last commit.
func (d Disk) shortfall(ctx context.Context, dir *stopped.Dir) (string, error) {
	found := 0
	_, err := dir.Salvage(ctx, d.State, func(_ uint32, entries []replica.Entry) error {
		found += len(entries)
		return nil
	})
	if err != nil || found >= d.Salvaged {
		return "", err
	}
	return fmt.Sprintf("has %d of the %d records that its survey could salvage, so put back any file that was moved away", found, d.Salvaged), nil
}

func (d Disk) noteResumed(db *store.Store, from string) error {
	if len(d.Resumed) == 0 {
		return nil
	}
	var list []byte
	for _, group := range d.Resumed {
		list = wire.AppendUint(list, uint64(group))
	}
	return db.SetMeta(resumedKey+from, list)
}

func (d Disk) unseal(db *store.Store) error {
	for _, group := range d.Unsealed {
		if err := db.Group(group).Discard(); err != nil {
			return err
		}
	}
	return nil
}

// write commits what is left to do after the salvage.
func (p *Plan) write(ctx context.Context, w *writer, disk Disk, layout *topology.Map, self replica.NodeID, standing replica.Standing) error {
	records := p.records(layout)
	for _, slot := range slices.Sorted(maps.Keys(records)) {
		if err := w.merge(layout.Locate(slot).Group, []replica.Entry{{Slot: slot, Record: records[slot]}}); err != nil {
			return err
		}
	}
	if err := w.commit(); err != nil {
		return err
	} else if err := p.clearLeftovers(w.db, disk.Leftovers, layout, records); err != nil {
		return err
	} else if err := w.db.TakeBack(ctx, stream.SetOf(p.Untrimmed, seal.Retired)); err != nil {
		return err
	}
	groups, ids := p.groups(layout), slices.Concat(layout.GroupsOf(self), w.survives, w.db.Groups())
	slices.Sort(ids)
	var headers []store.Update
	for _, id := range slices.Compact(ids) {
		update := store.Update{Group: w.db.Group(id), Batch: replica.Batch{Header: new(groups[id].Header(self))}, Reopen: p.Choices.SealLater, Unseal: p.withdrawnFrom(id)}
		update.Batch.Header.Standing = max(update.Batch.Header.Standing, standing)
		update.Batch.Header.PlainText = p.PlainText
		if _, seated := layout.SeatOf(id, self); seated {
			update.Batch.Markers = update.Group.Markers().Merge(p.markersOf(layout, id, groups[id]))
		}
		headers = append(headers, update)
	}
	if err := w.db.Commit(headers); err != nil {
		return err
	}
	return w.db.SetMeta(host.StoredMap, []byte(p.Map))
}

// markersOf returns the plan's markers for one group. Sealed is a vote that every undecided slot is void, which only a
// group without any record can be given. In any other a span is Closed: no new proposal wins, an old vote can still be
// finished, and a survivor that has the seal passes it on with its records.
//
// With SealLater a disk drops even its own Closed markers, which would keep the import out. If any survivor has voted for void
// on those promises, it is Sealed, and every replica takes that marker before it votes.
func (p *Plan) markersOf(layout *topology.Map, group uint32, begins replica.Recovery) *seal.Markers {
	here := func(spans []stream.Span, stage seal.Stage) *seal.Markers {
		return stream.SetOf(spansOf(layout, group, spans), stage)
	}
	everywhere, loose := p.retirementsOf(group)
	switch retired := here(everywhere, seal.Retired); {
	case p.Choices.SealLater:
		return retired
	case len(begins.Survivors) == 0:
		return retired.Merge(here(p.Sealed, seal.Sealed))
	default:
		return retired.Merge(here(slices.Concat(p.Sealed, loose), seal.Closed))
	}
}

// commitBytes is about how much a writer collects for one commit.
const commitBytes = 1 << 20

// writer merges records into a store.
type writer struct {
	db       *store.Store
	survives []uint32
	found    map[uint32]Records
	bytes    int
}

// salvage merges the records and the markers of the damaged files.
func (w *writer) salvage(ctx context.Context, dir *stopped.Dir) error {
	markers, err := dir.Salvage(ctx, stopped.State{}, w.merge)
	if err != nil || len(markers) == 0 {
		return err
	}
	var updates []store.Update
	for _, id := range w.survives {
		group := w.db.Group(id)
		updates = append(updates, store.Update{Group: group, Batch: replica.Batch{Markers: group.Markers().Merge(markers[id])}})
	}
	return w.db.Commit(updates)
}

// merge skips a group of which the plan does not make this disk a survivor. Other replicas would not merge those records.
func (w *writer) merge(group uint32, entries []replica.Entry) error {
	if _, survives := slices.BinarySearch(w.survives, group); !survives {
		return nil
	}
	if w.found[group] == nil {
		w.found[group] = Records{}
	}
	for _, entry := range entries {
		w.found[group].merge(entry.Slot, entry.Record)
		w.bytes += len(entry.Slot) + len(entry.Record.Append(nil))
	}
	if w.bytes < commitBytes {
		return nil
	}
	return w.commit()
}

func (w *writer) commit() error {
	var updates []store.Update
	for _, id := range slices.Sorted(maps.Keys(w.found)) {
		update := store.Update{Group: w.db.Group(id)}
		for _, slot := range slices.Sorted(maps.Keys(w.found[id])) {
			was, err := update.Group.Record(slot)
			if err != nil {
				return err
			}
			if now := was.Merge(w.found[id][slot]); now != was && update.Group.Markers().Stage(slot) != seal.Retired {
				update.Batch.Writes = append(update.Batch.Writes, replica.Write{Slot: slot, Was: was, Now: now})
			}
		}
		updates = append(updates, update)
	}
	clear(w.found)
	w.bytes = 0
	return w.db.Commit(updates)
}
