// Package salvage reads the records that are left in the files of a damaged store.
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
)

// salvageBatchBytes is how much Salvage hands over at once.
const salvageBatchBytes = 256 << 10

const (
	// BadSectorPatience is how long a part of a file must stay unreadable, on a disk that works, before a salvage
	// does without it.
	BadSectorPatience = 20 * time.Second
	// mostBadBytes is the most of a file that it does without. More may be an outage, in which the rest comes from
	// the page cache or from another disk of the volume.
	mostBadBytes = 16 << 10
	// wholeReads is how often it tries a file in one piece first.
	wholeReads = 3
)

// New begins a salvage of files in a directory.
func New(dir *datadir.Dir) *Salvager {
	return &Salvager{dir: dir, Now: time.Now, done: map[string]bool{}, failing: map[string]badSectors{}, lineages: slices.Clone(dir.Counted), Markers: map[uint32]*seal.Markers{}}
}

// Run hands over the records that can still be read from the files in some directories. Only a recovery does that:
// see stopped.Dir.Salvage. A slot may come more than once. It stops at take's first error.
//
// If a read failed, it returns ErrUnreadable. The salvage has then not ended: call it again, and it goes on with the
// files that are left. Each file is handed over once, so the number of records does not depend on the number of calls.
//
// It needs no manifest: Record.Merge gives the same result in any order, so it
// reads every table and log there is. Each record that passes its checksum was
// once held here, and may be merged like any copy. Headers are left, since their
// cursors vouch for records that may be lost.
func (sv *Salvager) Run(paths []string, take func(group uint32, entries []replica.Entry) error) error {
	sv.take, sv.pending, sv.bytes, sv.Err = take, map[uint32][]replica.Entry{}, 0, nil
	var unread error
	for _, path := range slices.Backward(paths) {
		if sv.Err == nil {
			unread = cmp.Or(unread, sv.readDirectory(path))
		}
	}
	if sv.Err == nil && unread != nil {
		return fmt.Errorf("%w: %w", failstop.ErrUnreadable, unread)
	}
	return sv.Err
}

// Salvager is a salvage that has not ended.
type Salvager struct {
	dir     *datadir.Dir
	done    map[string]bool       // the tables and directories that have given all that they can
	failing map[string]badSectors // by file
	// lineages are those that the counters, the notes and the tables name. A log whose first bytes are spoilt does not tell its own.
	lineages []uint64
	// Now is the clock by which it waits for bad sectors.
	Now func() time.Time
	// LogsOnly is the path of a database whose tables are sound, and need no salvage.
	LogsOnly string
	// Nameless has the group of each logged decision whose name and value cannot be read.
	Nameless []uint32
	// Markers are those that have been found, by group, as a disk may hold them that has lost records.
	Markers map[uint32]*seal.Markers

	take    func(uint32, []replica.Entry) error
	unsound map[uint32]bool // groups whose records were wrong despite their checksums
	pending map[uint32][]replica.Entry
	bytes   int
	Err     error // of take
}

// badSectors are the offsets at which the reads of a file have failed since some time, while the disk worked.
type badSectors struct {
	offsets []int64
	since   time.Time
}

// readDirectory reads all that it can, and returns the first failure that another call may not meet.
func (sv *Salvager) readDirectory(from string) (unread error) {
	if sv.done[from] {
		return nil
	}
	disk := sv.dir.FS
	names, err := disk.List(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // an operator has removed it
	} else if err != nil {
		return err
	}
	sv.unsound = unsoundGroups(names)
	for _, name := range names {
		var lineage uint64
		if _, err := fmt.Sscanf(name, datadir.LineageNote, &lineage); err == nil {
			sv.lineages = append(sv.lineages, lineage)
		}
		if path := disk.PathJoin(from, name); failstop.IsTable(name) && from != sv.LogsOnly && !sv.done[path] && sv.Err == nil {
			err := sv.readTable(path)
			sv.done[path], unread = err == nil, cmp.Or(unread, err)
		}
	}
	manifest, _ := sv.readFile(disk.PathJoin(from, datadir.ManifestName)) // it holds no record, so nothing waits for it
	checkpointed, rest, whole := datadir.OpenManifest(manifest)
	if whole {
		sv.lineages = append(sv.lineages, checkpointed.Lineage)
	}
	spare, err := sv.readFile(disk.PathJoin(from, datadir.MarkersName))
	if !whole {
		unread = cmp.Or(unread, err)
	}
	for _, encoded := range [][]byte{rest.Bytes(), spare} {
		groups, _ := markers.Decode(encoded) // either may be damaged
		for _, g := range groups {
			sv.addMarkers(g.ID, g.All)
		}
	}
	var logs [2][]byte
	for i, name := range wal.Names {
		logs[i], err = sv.readFile(disk.PathJoin(from, name))
		unread = cmp.Or(unread, err)
	}
	if unread != nil {
		sv.handOver()
		return unread
	}
	for _, log := range logs {
		sv.lineages = append(sv.lineages, wal.LineageOf(log))
	}
	for _, lineage := range slices.Compact(slices.Sorted(slices.Values(sv.lineages))) {
		wal.Mend(logs[0], lineage)
		wal.Mend(logs[1], lineage)
	}
	votes, lost := map[changeID][2][]byte{}, []uint32(nil)
	for _, commit := range wal.CommitsIn(logs, sv.lineages...) {
		if len(commit.Batch) > 0 && commit.Batch[0] == frame.Format {
			// A log is reused, so old commits lose their votes in the ordinary way. The tables have their decisions.
			if orphans := sv.readFrame(commit, votes); commit.Number > checkpointed.Flushes {
				lost = append(lost, orphans...)
			}
		} else {
			format4.SalvageCommit(commit.Batch, sv.add)
		}
	}
	if len(lost) > 0 {
		sv.Nameless = append(sv.Nameless, lost...)
		sv.dir.Log.Warn("the logs show decisions whose names and values cannot be read; each is lost unless a table or another disk has the decision or its vote",
			"in", from, "decisions", len(lost))
	}
	sv.handOver()
	sv.done[from] = unread == nil
	return unread
}

func (sv *Salvager) readTable(path string) error {
	table, err := sv.readFile(path)
	if err != nil {
		return err
	}
	if name := sv.dir.FS.PathBase(path); runs.IsTable(name) {
		runs.Salvage(name, table, sv.add)
		return nil
	}
	list, unread := sv.readFile(datadir.BlockListOf(path))
	if unread != nil {
		if _, complete := format4.SalvageTable(table, list, func(uint32, []byte, []byte) {}); !complete {
			return unread
		}
	}
	lineages, complete := format4.SalvageTable(table, list, sv.add)
	sv.lineages = append(sv.lineages, lineages...)
	if !complete {
		sv.dir.Log.Warn("a table has neither an index nor a whole list of its blocks, so those after a bad one may not be salvaged", "file", path)
	}
	return nil
}

// readFile returns what can be read of a file, with zeros for the rest. It fails unless the rest is lost for good:
// the same few sectors have failed for badSectorPatience, while the file's others and the disk could be read.
func (sv *Salvager) readFile(path string) (content []byte, err error) {
	dir, was := sv.dir, sv.failing[path]
	delete(sv.failing, path)
	for range wholeReads {
		if content, err = failstop.ReadFile(dir.FS, path); err == nil {
			return content, nil
		}
	}
	if err = fmt.Errorf("%s: %w", path, err); !errors.Is(failstop.ExplainUnreadable(err), failstop.ErrUnreadable) || dir.LiveDatabase().Probe(path) != nil {
		return content, err
	}
	content, bad, failure := failstop.ReadSectors(dir.FS, path)
	switch {
	case failure == nil && len(bad) == 0:
		return content, nil
	case failure != nil || len(bad)*failstop.SectorBytes > min(len(content)-1, mostBadBytes) || dir.LiveDatabase().Probe(path) != nil:
		return content, err
	case !slices.Equal(bad, was.offsets):
		was = badSectors{bad, sv.Now()}
	}
	if sv.failing[path] = was; sv.Now().Sub(was.since) < BadSectorPatience {
		return content, err
	}
	dir.Log.Warn("salvaging a file without the sectors that stay unreadable", "file", path, "sectors", len(bad))
	return content, nil
}

func unsoundGroups(names []string) map[uint32]bool {
	groups := map[uint32]bool{}
	for _, name := range names {
		var id uint32
		if _, err := fmt.Sscanf(name, datadir.UnsoundNote, &id); err == nil {
			groups[id] = true
		}
	}
	return groups
}

// changeID names one change in the logs.
type changeID struct {
	lineage uint64
	group   uint32
	seq     uint64
}

// readFrame keeps each vote's slot and record for its mark. A mark whose vote is lost names no slot, so only its group is returned.
func (sv *Salvager) readFrame(commit wal.Entry, votes map[changeID][2][]byte) (orphans []uint32) {
	var f frame.Reader
	for f.Begin(commit.Batch); f.Next(); {
		switch f.Kind {
		case frame.OpNew, frame.OpReplace, frame.OpRewrite:
			votes[changeID{commit.Lineage, f.Group, f.Seq}] = [2][]byte{f.Key, f.Value}
			sv.add(f.Group, f.Key, f.Value)
		case frame.OpMark:
			if vote, found := votes[changeID{commit.Lineage, f.Group, f.Seq - f.Back}]; found && int(f.Skip) <= len(vote[1]) {
				sv.add(f.Group, vote[0], frame.AppendMarked(nil, vote[1], f.Skip))
			} else {
				orphans = append(orphans, f.Group)
			}
		case frame.OpMarkers:
			sv.addMarkers(f.Group, f.Added)
		case frame.OpValue, frame.OpTables, frame.OpGroup, frame.OpHeader, frame.OpRestate, frame.OpReopen, frame.OpUnseal:
		}
	}
	return orphans
}

func (sv *Salvager) addMarkers(group uint32, found *seal.Markers) {
	sv.Markers[group] = sv.Markers[group].Merge(found.WithoutRecords())
}

func (sv *Salvager) add(id uint32, slot, value []byte) {
	if sv.Err != nil || sv.unsound[id] {
		return
	}
	found, err := codec.DecodeRecord(value)
	if err != nil {
		return
	}
	sv.pending[id] = append(sv.pending[id], replica.Entry{Slot: string(slot), Record: found})
	if sv.bytes += len(slot) + len(value); sv.bytes >= salvageBatchBytes {
		sv.handOver()
	}
}

func (sv *Salvager) handOver() {
	for id, entries := range sv.pending {
		if sv.Err == nil {
			sv.Err = sv.take(id, entries)
		}
	}
	clear(sv.pending)
	sv.bytes = 0
}
