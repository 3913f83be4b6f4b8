package store

import (
	"bytes"
	"cmp"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// loadFormat4 reads a database of format 4 into an empty Store. It is the second step that package format4 lists.
func (s *Store) loadFormat4() error {
	old, err := format4.Open(s.fuse, s.path, s.dir.Log)
	if err != nil {
		return err
	}
	s.converted = true
	for _, step := range []func(*format4.Database) error{s.copyState, s.copyRecords, s.checkConverted} {
		if err == nil {
			err = cmp.Or(step(old), s.fuse.Err())
		}
	}
	return cmp.Or(err, old.Close())
}

// copyState starts each group's change log afresh at its last change.
func (s *Store) copyState(old *format4.Database) error {
	if err := old.Load(append(historyKeys[:], inventoryKey, metaPrefix)); err != nil {
		return err
	}
	s.position, s.values = old.Position, old.Values
	for id, g := range old.Groups {
		head := changelog.Point{Seq: g.Last.Seq, Mark: s.position.Mark()}
		s.addGroup(id, groupState{head: head, floor: head.Seq, saved: savedHeader{g.Header, g.Flush}}, sums.New())
	}
	return s.openTables()
}

// PlainTextNote is the name under which a store notes that its node has run without TLS.
const PlainTextNote = "plain text"

// showsPlainText reports whether a record of format 4 has a client's key that names no identity, as none did with TLS.
// Release 0.1.0 kept no note, so such keys are the only sign that one like job:7 may be no identity's either.
func showsPlainText(slot []byte, p paxos.Proposal) bool {
	return p.Key != "" && p.Owner == "" && !bytes.HasPrefix(slot, []byte{0}) // the nodes' own slots begin so
}

func (s *Store) copyRecords(old *format4.Database) error {
	run := s.tables.NewBaseWriter()
	defer run.Abort()
	var g *Group
	plainText := false
	copied, reported := 0, time.Now()
	err := old.Records(func(id uint32, slot, value []byte) error {
		if g == nil || g.id != id {
			g = s.Group(id)
		}
		// These strings are parts of Pebble's buffers, and none is kept.
		r := wire.NewSharingReader(value, codec.TextOf(value))
		record := paxos.ReadRecord(&r)
		plainText = plainText || showsPlainText(slot, record.Proposal)
		g.count++
		g.sums.Add(codec.TextOf(slot), value, codec.TraitsOf(&record), iblt.Digest{})
		g.conflicts.Set(codec.TextOf(slot), record.Conflicted())
		if copied++; copied%4096 == 0 && time.Since(reported) > 10*time.Second {
			s.dir.Log.Info("still converting data of format 4", "records", copied)
			reported = time.Now()
		}
		return cmp.Or(r.Finish(), run.Append(g.id, slot, value), s.fuse.Err())
	})
	if err != nil {
		return err
	}
	if plainText {
		s.values[metaKey(PlainTextNote)] = []byte{1}
	}
	return s.tables.Ingest(run, func([]byte) error { return s.fuse.Err() })
}

func (s *Store) checkConverted(old *format4.Database) error {
	for _, g := range s.allGroups() {
		if want := old.Groups[g.id].Last; g.count != want.Count || g.sums.Digest != want.Digest {
			return g.unsound(g.count, g.sums.Digest, want.Count, want.Digest)
		}
	}
	return nil
}
