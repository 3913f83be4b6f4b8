package runs

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// Scrub checks the table with the least number after the given one, and returns its number, or 0 if there is none. It
// calls pace after each block. If that returns false, Scrub stops and returns after.
//
// It checks the file on the device, and not in the kernel's cache, against its checksums, and the index in memory against the file. If thorough is set it
// also asks the filter about every record, which takes most of the time.
func (s *Set) Scrub(after uint64, thorough bool, pace func(bytes int) bool) (next uint64, err error) {
	v := s.View()
	var t file
	for f := range v.files() {
		if f.number > after && (t.table == nil || f.number < t.number) {
			t = *f
		}
	}
	if t.table == nil {
		v.Release()
		return 0, v.err
	}
	only := s.newView(layout{stack: []run{{files: []file{t}}}})
	defer only.Release()
	v.Release()

	opened, err := t.open() // anew, since an open file would hide that it has been deleted or replaced
	if err != nil {
		return after, err
	}
	device := &table{index: t.index, set: s, number: t.number, id: t.id, indexAt: t.indexAt, handle: &handle{file: failstop.Uncached(opened)}}
	device.handle.users.Store(1)
	defer device.handle.release()
	if whole, err := t.checkRecords(device, thorough, pace); err != nil || !whole {
		return after, err
	}
	if _, err := device.readBlock(make([]byte, t.filterBytes()), t.filterAt, filterBlock); err != nil {
		return after, err
	}
	if _, err := device.readSample(); err != nil {
		return after, err
	}
	stored := make([]byte, t.indexBytes())
	if _, err := device.readBlock(stored, t.indexAt, indexBlock); err != nil {
		return after, err
	}
	if !bytes.Equal(stored, t.index.memory.bytes) {
		return after, damaged("the index of %s has changed in memory", t.path())
	}
	return t.number, nil
}

// LastNumber returns a number that no present table exceeds, and every later one does.
func (s *Set) LastNumber() uint64 { return s.lastNumber.Load() }

// BeforeNewest returns the least number after which the tables have at most so many bytes.
func (s *Set) BeforeNewest(bytes int64) uint64 {
	v := s.View()
	defer v.Release()
	for _, f := range slices.SortedFunc(v.files(), func(a, b *file) int { return cmp.Compare(b.number, a.number) }) {
		if bytes -= f.size; bytes < 0 {
			return f.number
		}
	}
	return 0
}

// checkRecords reads through device, which is the same table with a handle of its own. It leaves out dropped groups.
func (f *file) checkRecords(device *table, thorough bool, pace func(bytes int) bool) (whole bool, err error) {
	var r blockReader
	var count int64
	var hashes []uint64
	for group := range f.groups() {
		if f.isDropped(group) {
			continue
		}
		start, end := f.section(group)
		for r.open(device, group, start, end, longestRead); r.nextBlock(); {
			size := headerBytes + len(r.rest)
			for hashes = hashes[:0]; thorough && r.records.next(); count++ {
				hashes = append(hashes, f.set.hash(group, r.slot))
			}
			f.set.mu.RLock()
			passed := f.filter.passesAll(hashes)
			f.set.mu.RUnlock()
			if !passed {
				return false, damaged("%s holds a slot that its filter lacks", f.path())
			}
			if !pace(size) {
				return false, nil
			}
		}
		if r.err != nil {
			return false, r.err
		}
	}
	if thorough && len(f.dropped) == 0 && count != f.records {
		return false, damaged("%s holds %d records, and should hold %d", f.path(), count, f.records)
	}
	return true, nil
}

// Salvage shows visit the records of every sound block in what is left of a table. Name is the file's base name.
func Salvage(name string, content []byte, visit func(group uint32, slot, value []byte)) {
	match := tableName.FindStringSubmatch(name)
	if match == nil {
		return
	}
	id, _ := strconv.ParseUint(match[1], 16, 64)
	salvage(id, content, visit)
	// The file may have been given another table's name. No client's bytes lie in the first header.
	if len(content) >= headerBytes && order.Uint64(content) != id {
		if _, _, ok := checkBlock(content, order.Uint64(content), 0, recordBlock); ok {
			salvage(order.Uint64(content), content, visit)
		}
	}
}

func salvage(id uint64, content []byte, visit func(group uint32, slot, value []byte)) {
	marker := order.AppendUint64(nil, id)
	for at := 0; ; at++ {
		skip := bytes.Index(content[at:], marker)
		if skip < 0 {
			return
		}
		at += skip
		block, group, _ := checkBlock(content[at:], id, int64(at), recordBlock)
		for r := (records{rest: block}); r.next(); {
			visit(group, r.slot, r.value)
		}
		at += len(block)
	}
}

// passesAll asks about many hashes at a time, so that their misses of the cache overlap.
func (f *filter) passesAll(hashes []uint64) bool {
	var probes [32]probe
	for some := range slices.Chunk(hashes, len(probes)) {
		for i, hash := range some {
			f.choose(&probes[i], hash)
			probes[i].aim()
		}
		for i := range some {
			if !probes[i].passed() {
				return false
			}
		}
	}
	return true
}
