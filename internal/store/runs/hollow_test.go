package runs

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
)

func TestAHollowedTableIsReadScrubbedAndErased(t *testing.T) {
	f, records := newFixture(t, 1, 1<<20), map[key]string{}
	for i := range 3000 {
		records[key{uint32(i % 3), fmt.Sprintf("%04d", i)}] = fmt.Sprintf("value %d of group %d", i, i%3)
	}
	f.add(records)
	disk := &smallDisk{FS: f.disk, size: uint64(f.Stats().Bytes)}
	f.opts.FS, f.opts.Hollow = disk, func(path string, parts [][2]int64) error {
		file, err := f.disk.OpenReadWrite(path)
		f.must(err)
		for _, part := range parts {
			_, err = file.WriteAt(make([]byte, (part[1]-part[0])/2), part[0]) // as if a crash came half-way
			f.must(err)
		}
		return file.Close()
	}
	holds := func(text string) bool { return bytes.Contains(f.read(f.Files()[0]), []byte(text)) }

	before := f.View()
	f.must(f.DropGroup(1, nil))
	maps.DeleteFunc(f.want, func(k key, _ string) bool { return k.group == 1 })
	f.must(f.MergeAllDue(t.Context()))
	f.checkView(before, records, []uint32{0, 1, 2}, "")
	before.Release()

	if f.must(f.MergeAllDue(t.Context())); holds("value 1 of group 1") || !holds("value 2998 of group 1") {
		t.Fatal("the table was not hollowed")
	}
	f.must(f.reopen())
	f.must(f.scrub())
	f.check(0, 1, 2)
	if f.erase("0", "3"); holds("of group 1") {
		t.Error("an erasure has left records of the dropped group")
	}
	f.check(0, 1, 2)
}
