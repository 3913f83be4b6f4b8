package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// records holds a record for each of slotNames.
type records [len(slotNames)]paxos.Record

func slotIndex(slot string) int { return slices.Index(slotNames[:], slot) }

// image is the content of a disk. It is never changed once made.
type image struct {
	header  string // encoded as the store does it
	records records
	// evidence is the worst that any start has found out about the disk. As in
	// the store, it stands until a header is saved.
	evidence replica.Standing
}

// with returns the image after a batch.
func (im image) with(batch replica.Batch) *image {
	if batch.Header != nil {
		im.header, im.evidence = string(batch.Header.Append(nil)), replica.Current
	}
	for _, w := range batch.Writes {
		record := &im.records[slotIndex(w.Slot)]
		if *record != w.Was {
			panic(fmt.Sprintf("a write replaces %+v, but the disk holds %+v", w.Was, *record))
		}
		stored := wire.NewReader(w.Now.Append(nil))
		*record = paxos.ReadRecord(&stored)
	}
	return &im
}

func (im *image) savedHeader() replica.Header {
	if im.header == "" {
		return replica.Header{}
	}
	header, err := replica.DecodeHeader([]byte(im.header))
	if err != nil {
		panic(fmt.Sprintf("a saved header does not decode: %v", err))
	}
	return header
}

// disk implements replica.Disk.
type disk struct {
	durable image
	// flushing is the disk as it will be when the flush under way ends.
	flushing *image
	// showing is set if reads already see flushing.
	showing bool
	// failing is set if the next read of a record fails.
	failing bool
	// prompt is set while every write is flushed at once.
	prompt bool
	paged  bool
}

func (d *disk) visible() *records {
	if d.showing {
		return &d.flushing.records
	}
	return &d.durable.records
}

// endFlush ends the flush under way, if any, which is kept or lost.
func (d *disk) endFlush(kept bool) {
	if kept {
		d.durable = *d.flushing
	}
	d.flushing, d.showing = nil, false
}

func (d *disk) Record(slot string) (paxos.Record, error) {
	if d.failing {
		d.failing = false
		return paxos.Record{}, errors.New("unreadable")
	}
	return d.visible()[slotIndex(slot)], nil
}

// Summary says nothing. A replica only passes it on to Changes, which here has
// no use for it.
func (d *disk) Summary(replica.Cursor, bool) replica.Summary { return "" }

// Changes returns everything at once, unless the disk is paged. Then a cursor
// spells out the records that it stands for, and a page holds one record.
func (d *disk) Changes(after replica.Cursor, _ replica.Summary, _ bool) (replica.Changes, error) {
	held := readCursor(after)
	var page replica.Changes
	for i, record := range d.visible() {
		if held[i].Merge(record) == held[i] {
			continue
		}
		page.Entries = append(page.Entries, replica.Entry{Slot: slotNames[i], Record: record})
		if d.paged {
			held[i] = held[i].Merge(record)
			page.Next = cursorOf(held)
			return page, nil
		}
	}
	page.Next, page.End = after, true
	return page, nil
}

func cursorOf(held records) replica.Cursor {
	var b []byte
	for _, record := range held {
		b = record.Append(b)
	}
	return replica.Cursor(b)
}

func readCursor(cursor replica.Cursor) (held records) {
	if cursor != "" {
		r := wire.NewReader([]byte(cursor))
		for i := range held {
			held[i] = paxos.ReadRecord(&r)
		}
	}
	return held
}
