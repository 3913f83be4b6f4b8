package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// FormatVersion covers the log, the keys below and their values. It is part of the
// database's name, so another version is refused before anything is opened.
const FormatVersion = 4

// The first byte of a key. Numbers in keys are big-endian, so that they sort.
const (
	conflictSpace = 'c' // group, slot  -> nothing; the slot's record is Conflicted
	flushedSpace  = 'f' //              -> the identities of files that are flushed
	headerSpace   = 'h' // group        -> flush that wrote it, replica.Header
	journalSpace  = 'j' // place        -> for each group, its id and changes
	logSpace      = 'l' // group, seq   -> the changes up to seq
	metaSpace     = 'm' // name         -> value
	rollSpace     = 'n' // group, seq   -> the slots that are new up to seq
	positionSpace = 'p' //              -> position
	recordSpace   = 'r' // group, slot  -> paxos.Record
	sketchSpace   = 's' // group        -> a point, and the sketch of the records there
	tallySpace    = 't' //              -> sum of every commit's token
)

const groupKeyLen = 1 + 4

var (
	inventoryKey = []byte{flushedSpace}
	positionKey  = []byte{positionSpace}
	tallyKey     = []byte{tallySpace}
)

func metaKey(name string) []byte { return append([]byte{metaSpace}, name...) }

func journalKey(place uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{journalSpace}, place)
}

func groupKey(to []byte, space byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(to, space), group)
}

func recordKey(to []byte, group uint32, slot string) []byte {
	return append(groupKey(to, recordSpace, group), slot...)
}

func conflictKey(group uint32, slot string) []byte {
	return append(groupKey(nil, conflictSpace, group), slot...)
}

func logKey(to []byte, group uint32, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(to, logSpace, group), seq)
}

func rollKey(to []byte, group uint32, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(to, rollSpace, group), seq)
}

func groupOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }
func slotOf(key []byte) string  { return string(key[groupKeyLen:]) }
func seqOf(key []byte) uint64   { return binary.BigEndian.Uint64(key[groupKeyLen:]) }

func spaceBounds(space byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}}
}

func groupBounds(space byte, group uint32) *pebble.IterOptions {
	bounds := spaceBounds(space)
	bounds.LowerBound = groupKey(nil, space, group)
	if next := group + 1; next != 0 {
		bounds.UpperBound = groupKey(nil, space, next)
	}
	return bounds
}
