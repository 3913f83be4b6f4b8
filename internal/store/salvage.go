package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/tables"
)

// salvageBatchBytes is how much Salvage hands over at once.
const salvageBatchBytes = 256 << 10

const (
	// badSectorPatience is how long a part of a file must stay unreadable, on a disk that works, before a salvage
	// does without it.
	badSectorPatience = 20 * time.Second
	// mostBadBytes is the most of a file that it does without. More may be an outage, in which the rest comes from
	// the page cache or from another disk of the volume.
	mostBadBytes = 16 << 10
)

func newSalvager(dir *directory) *salvager {
	return &salvager{dir: dir, done: map[string]bool{}, failing: map[string]badSectors{}, lineages: slices.Clone(dir.counted), markers: map[uint32]*seal.Markers{}}
}

// run hands over the records that can still be read from the files in some directories. Only a recovery does that:
// see [Stopped.Salvage]. A slot may come more than once. It stops at take's first error.
//
// If a read failed, it hands over all the rest and returns ErrUnreadable. The salvage has then not ended: call it
// again, and it goes on with the files that are left.
//
// It needs no manifest: Record.Merge gives the same result in any order, so it
// reads every table and log there is. Each record that passes its checksum was
// once held here, and may be merged like any copy. Headers are left, since their
// cursors vouch for records that may be lost.
func (sv *salvager) run(paths []string, take func(group uint32, entries []replica.Entry) error) error {
	sv.take, sv.pending, sv.bytes, sv.err = take, map[uint32][]replica.Entry{}, 0, nil
	var unread error
	for _, path := range slices.Backward(paths) {
		if sv.err == nil {
			unread = cmp.Or(unread, sv.readDirectory(path))
		}
	}
	if sv.err == nil && unread != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, unread)
	}
	return sv.err
}

// HasDamagedFiles reports whether any files have been set aside.
func (s *Store) HasDamagedFiles() bool {
	found, err := s.dir.survey()
	return err != nil || found.lastDamaged > 0
}

// DamagedFiles returns the paths of the tables, their lists and the two kinds of log that were set aside in a node's directory, whether or not
// its store is open. They may be removed, but their directories must stay until the node has caught up: without a
// live database, only those show that an empty one is not new.
func DamagedFiles(opts Options) (paths []string, err error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	dir := newDirectory(opts)
	found, err := dir.survey()
	for n := found.lastDamaged; n > 0; n-- {
		names, failure := dir.fs.List(dir.damaged(n))
		if !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
		for _, name := range names {
			if failstop.IsTable(name) || failstop.IsLog(name) || tables.IsBlockList(name) || strings.HasSuffix(name, changesSuffix) {
				paths = append(paths, dir.fs.PathJoin(dir.damaged(n), name))
			}
		}
	}
	return paths, err
}

// DamagePredatesRetirement reports whether something has been retired that the files which were set aside had not deleted.
func (s *Store) DamagePredatesRetirement() bool {
	retired := map[seal.Digest]*seal.Markers{}
	for _, g := range s.allGroups() {
		if set := g.Markers().Retired(); set != nil {
			retired[set.Digest()] = set
		}
	}
	if len(retired) == 0 {
		return false
	}
	found, _ := s.dir.survey() // if that fails, the files are kept
	for n := found.lastDamaged; n > 0; n-- {
		encoded, _ := failstop.ReadFile(s.dir.fs, s.dir.fs.PathJoin(s.dir.damaged(n), markersName))
		deleted := markers.DeletedByAny(encoded)
		for _, set := range retired {
			if deleted.Merge(set) != deleted {
				return true
			}
		}
	}
	return false
}

// salvager is a salvage that has not ended.
type salvager struct {
	dir     *directory
	done    map[string]bool       // the tables and directories that have given all that they can
	failing map[string]badSectors // by file
	// lineages are those that the counters, the notes and the tables name. A log whose first bytes are spoilt does not tell its own.
	lineages []uint64
	// logsOnly is the path of a database whose tables are sound, and need no salvage.
	logsOnly string
	// markers are those that have been found, by group, as a disk may hold them that has lost records.
	markers map[uint32]*seal.Markers

	take    func(uint32, []replica.Entry) error
	unsound map[uint32]bool // groups whose records were wrong despite their checksums
	pending map[uint32][]replica.Entry
	bytes   int
	err     error // of take
}

// badSectors are the offsets at which the reads of a file have failed since some time, while the disk worked.
type badSectors struct {
	offsets []int64
	since   time.Time
}

// readDirectory reads all that it can, and returns the first failure that another call may not meet.
func (sv *salvager) readDirectory(from string) (unread error) {
	if sv.done[from] {
		return nil
	}
	disk := sv.dir.fs
	names, err := disk.List(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // an operator has removed it
	} else if err != nil {
		return err
	}
	sv.unsound = unsoundGroups(names)
	for _, name := range names {
		var lineage uint64
		if _, err := fmt.Sscanf(name, lineageNote, &lineage); err == nil {
			sv.lineages = append(sv.lineages, lineage)
		}
		if path := disk.PathJoin(from, name); failstop.IsTable(name) && from != sv.logsOnly && !sv.done[path] && sv.err == nil {
			err := sv.readTable(path)
			sv.done[path], unread = err == nil, cmp.Or(unread, err)
		}
	}
	manifest, _ := sv.readFile(disk.PathJoin(from, manifestName)) // it holds no record, so nothing waits for it
	checkpointed, rest, whole := openManifest(manifest)
	if whole {
		sv.lineages = append(sv.lineages, checkpointed.Lineage)
	}
	spare, err := sv.readFile(disk.PathJoin(from, markersName))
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
	for i, name := range walNames {
		logs[i], err = sv.readFile(disk.PathJoin(from, name))
		unread = cmp.Or(unread, err)
	}
	for _, log := range logs {
		sv.lineages = append(sv.lineages, lineageOf(log))
	}
	votes, lost := map[changeID][2][]byte{}, 0
	for _, commit := range commitsIn(logs, sv.lineages...) {
		if len(commit.batch) > 0 && commit.batch[0] == frameFormat {
			// A log is reused, so old commits lose their votes in the ordinary way. The tables have their decisions.
			if orphans := sv.readFrame(commit, votes); commit.number > checkpointed.Flushes {
				lost += orphans
			}
		} else {
			sv.readFormat4Commit(commit.batch)
		}
	}
	if lost > 0 && unread == nil {
		sv.dir.log.Warn("the logs show decisions whose names and values cannot be read; each is lost unless a table or another disk has the decision or its vote",
			"in", from, "decisions", lost)
	}
	sv.handOver()
	sv.done[from] = unread == nil
	return unread
}

// lineageOf returns a log's lineage, or 0. Damage may leave a first word that a client can foresee, so that must be borne
// out where no value lies, by the first or second entry. A log's end shows nothing, since a cut may put it inside a value.
func lineageOf(log []byte) uint64 {
	if len(log) < markerBytes {
		return 0
	}
	first, length := walOrder.Uint64(log), walOrder.Uint64(log[2*wordBytes:])
	for _, offset := range []uint64{0, markerBytes + length} {
		if entry, size := decodeWALEntry(log[min(offset, uint64(len(log))):]); size > 0 && entry.lineage == first {
			return first
		}
	}
	return 0
}

func (sv *salvager) readTable(path string) error {
	table, err := sv.readFile(path)
	if name := sv.dir.fs.PathBase(path); runs.IsTable(name) {
		runs.Salvage(name, table, sv.add)
		return err
	}
	list, unread := sv.readFile(tables.BlockListOf(path))
	complete := tables.Scan(table, list, func(key, value []byte) {
		sv.addFormat4(key, value)
		sv.noteLineage(key, value)
	})
	if complete {
		return err
	}
	if err = cmp.Or(err, unread); err == nil {
		sv.dir.log.Warn("a table has neither an index nor a whole list of its blocks, so those after a bad one may not be salvaged", "file", path)
	}
	return err
}

// readFile returns what can be read of a file, with zeros for the rest. It fails unless the rest is lost for good:
// the same few sectors have failed for badSectorPatience, while the file's others and the disk could be read.
func (sv *salvager) readFile(path string) (content []byte, err error) {
	dir, was := sv.dir, sv.failing[path]
	delete(sv.failing, path)
	for range 1 + failstop.Rereads {
		if content, err = failstop.ReadFile(dir.fs, path); err == nil {
			return content, nil
		}
	}
	if err = fmt.Errorf("%s: %w", path, err); !errors.Is(failstop.ExplainUnreadable(err), ErrUnreadable) || dir.liveDatabase().Probe(path) != nil {
		return content, err
	}
	content, bad, failure := failstop.ReadSectors(dir.fs, path)
	switch {
	case failure == nil && len(bad) == 0:
		return content, nil
	case failure != nil || len(bad)*failstop.SectorBytes > min(len(content)-1, mostBadBytes) || dir.liveDatabase().Probe(path) != nil:
		return content, err
	case !slices.Equal(bad, was.offsets):
		was = badSectors{bad, time.Now()}
	}
	if sv.failing[path] = was; time.Since(was.since) < badSectorPatience {
		return content, err
	}
	dir.log.Warn("salvaging a file without the sectors that stay unreadable", "file", path, "sectors", len(bad))
	return content, nil
}

// lineageNote names an empty file beside the logs. Each lineage makes one before it writes to them, and when files
// are set aside, so do the counters: release 0.1.0 makes none. No damage to the content of a file can change its name.
const (
	lineagePrefix = "LINEAGE-"
	lineageNote   = lineagePrefix + "%016x"
)

// noteOwnLineage is made durable by the lineage's first commit. Like any failure, one here is left in the fuse.
func (s *Store) noteOwnLineage() {
	note, _ := s.fuse.Create(s.fuse.PathJoin(s.path, fmt.Sprintf(lineageNote, s.position.Lineage)), vfs.WriteCategoryUnspecified)
	_ = note.Close()
}

// removeOtherLineageNotes follows that commit. A note that stays does no harm.
func (s *Store) removeOtherLineageNotes() {
	names, _ := s.dir.fs.List(s.path)
	for _, name := range names {
		if strings.HasPrefix(name, lineagePrefix) && name != fmt.Sprintf(lineageNote, s.position.Lineage) {
			_ = s.fuse.Remove(s.fuse.PathJoin(s.path, name))
		}
	}
}

// unsoundNote names the file that keeps a group from being salvaged.
const unsoundNote = "UNSOUND-GROUP-%d"

func unsoundGroups(names []string) map[uint32]bool {
	groups := map[uint32]bool{}
	for _, name := range names {
		var id uint32
		if _, err := fmt.Sscanf(name, unsoundNote, &id); err == nil {
			groups[id] = true
		}
	}
	return groups
}

func (sv *salvager) noteLineage(key, value []byte) {
	if string(key) != string(positionSpace) {
		return
	}
	if p := new(position); p.decode(value) == nil {
		sv.lineages = append(sv.lineages, p.Lineage)
	}
}

// changeID names one change in the logs.
type changeID struct {
	lineage uint64
	group   uint32
	seq     uint64
}

// readFrame keeps each vote's slot and record for its mark. A mark whose vote is lost names no slot, and is only counted.
func (sv *salvager) readFrame(commit walEntry, votes map[changeID][2][]byte) (orphans int) {
	var f frameReader
	for f.begin(commit.batch); f.next(); {
		switch f.kind {
		case opNew, opReplace, opRewrite:
			votes[changeID{commit.lineage, f.group, f.seq}] = [2][]byte{f.key, f.value}
			sv.add(f.group, f.key, f.value)
		case opMark:
			if vote, found := votes[changeID{commit.lineage, f.group, f.seq - f.back}]; found && int(f.skip) <= len(vote[1]) {
				sv.add(f.group, vote[0], appendMarked(nil, vote[1], f.skip))
			} else {
				orphans++
			}
		case opMarkers:
			sv.addMarkers(f.group, f.added)
		case opValue, opTables, opGroup, opHeader, opRestate:
		}
	}
	return orphans
}

func (sv *salvager) addMarkers(group uint32, found *seal.Markers) {
	sv.markers[group] = sv.markers[group].Merge(found.WithoutRecords())
}

func (sv *salvager) readFormat4Commit(batch []byte) {
	for writes := batchrepr.Read(batch); ; {
		_, key, value, ok, _ := writes.Next() // it has passed its checksum
		if !ok {
			return
		}
		sv.addFormat4(key, value)
	}
}

func (sv *salvager) addFormat4(key, value []byte) {
	if len(key) >= groupKeyLen && key[0] == recordSpace {
		sv.add(groupOf(key), key[groupKeyLen:], value)
	}
}

func (sv *salvager) add(id uint32, slot, value []byte) {
	if sv.err != nil || sv.unsound[id] {
		return
	}
	found, err := decodeRecord(value)
	if err != nil {
		return
	}
	sv.pending[id] = append(sv.pending[id], replica.Entry{Slot: string(slot), Record: found})
	if sv.bytes += len(slot) + len(value); sv.bytes >= salvageBatchBytes {
		sv.handOver()
	}
}

func (sv *salvager) handOver() {
	for id, entries := range sv.pending {
		if sv.err == nil {
			sv.err = sv.take(id, entries)
		}
	}
	clear(sv.pending)
	sv.bytes = 0
}
