package store

import (
	"bytes"
	"math"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/markers"
)

// A frame is the bytes of one commit: frameFormat, the position, and then operations. It is written to the log, and
// each record's bytes stay in memory as they are, where look-ups read them.
// A commit and a replay both take effect by Store.apply.

// frameFormat tells a frame from a commit of format 4, which begins with a zero.
const frameFormat = 5

// op is the first byte of an operation.
type op uint8

const (
	opValue   op = iota // key, value: see Store.values
	opTables            // edition, the manifest of the tables
	opGroup             // id, seq of its head. The operations up to the next opGroup are this group's
	opHeader            // replica.Header
	opRestate           // restatement
	opMarkers           // the markers that were added

	// The rest write a record. Each is followed by the record's traits.
	opNew     // slot, record
	opReplace // the hash of the record that a checkpoint has taken; slot, record
	opRewrite // slot, record, in place of a record that no checkpoint has taken
	// opMark is a decision that follows this replica's own vote. It says how many changes ago the vote was, and how
	// many of the vote's first bytes to replace by decidedByte. So neither the name nor the value is written again.
	opMark
)

// decidedByte begins an encoded decision.
const decidedByte = 1

// traits are what the store needs to know of a record without decoding it.
type traits uint8

const (
	decided traits = 1 << iota
	conflicted
	loggedTraits = decided | conflicted
)

func traitsOf(r *paxos.Record) traits {
	switch {
	case !r.Decided:
		return 0
	case r.Dispute != "" && r.Conflicted():
		return decided | conflicted
	}
	return decided
}

// frame is a commit that is being encoded.
type frame struct {
	number  uint64
	bytes   []byte
	scratch []byte
	hints   []Hint   // scratch too
	targets []target // of each write
	groups  []*Group // of each opGroup
}

func (f *frame) begin(p *position) {
	clear(f.targets)
	f.groups = f.groups[:0]
	f.number, f.targets, f.bytes = p.Flushes, f.targets[:0], p.append(append(f.bytes[:0], frameFormat))
}

func appendBytes(to, b []byte) []byte { return append(wire.AppendUint(to, uint64(len(b))), b...) }

func (f *frame) value(key string, value []byte) {
	f.bytes = appendBytes(wire.AppendString(append(f.bytes, byte(opValue)), key), value)
}

func (f *frame) tables(list tableList) { f.bytes = list.append(append(f.bytes, byte(opTables))) }

func (f *frame) group(g *Group) {
	if f.groups = append(f.groups, g); g.encodedFor != f.number {
		g.encoded, g.encodedFor = 0, f.number
	}
	f.bytes = wire.AppendUint(wire.AppendUint(append(f.bytes, byte(opGroup)), uint64(g.id)), g.head.seq+uint64(g.encoded))
}

func (f *frame) header(h *replica.Header) {
	f.scratch = h.Append(f.scratch[:0])
	f.bytes = appendBytes(append(f.bytes, byte(opHeader)), f.scratch)
}

func (f *frame) markers(g *Group, now *seal.Markers) {
	f.bytes, g.committing = markers.Added(g.markers, now).Append(append(f.bytes, byte(opMarkers))), now
}

func (f *frame) restate(r *restatement) { f.bytes = r.append(append(f.bytes, byte(opRestate))) }

// writes encodes a group's writes. It reads only what a writer alone changes, so it needs no lock but store.writing.
func (f *frame) writes(g *Group, writes []replica.Write) {
	for i := range writes {
		if w := &writes[i]; w.Was.Decided != w.Now.Decided || w.Was != w.Now {
			f.write(g, w)
			g.encoded++
		}
	}
}

func (f *frame) write(g *Group, w *replica.Write) {
	young, hash, last := g.young, hashOf(w.Slot), -1
	isNew := w.Was.Promised.Boot == 0 && w.Was == paxos.Record{} // the first test only saves time
	if !isNew {
		last = young.find(w.Slot, hash)
	}
	f.targets = append(f.targets, g.targetOf(hash, last))
	f.scratch = w.Now.Append(f.scratch[:0])
	b, now, traits := f.bytes, f.scratch, byte(traitsOf(&w.Now))
	if isNew {
		b = append(b, byte(opNew), traits)
	} else if last < 0 {
		f.scratch = w.Was.Append(f.scratch)
		b = iblt.Hash(w.Slot, f.scratch[len(now):]).Append(append(b, byte(opReplace), traits))
	} else if _, vote := young.bytesOf(&young.entries[last]); isMarkOf(vote, now) {
		back := len(young.entries) + g.encoded - last
		f.bytes = append(wire.AppendUint(append(b, byte(opMark), traits), uint64(back)), byte(len(vote)-len(now)+1))
		return
	} else {
		b = append(b, byte(opRewrite), traits)
	}
	f.bytes = appendBytes(wire.AppendString(b, w.Slot), now)
}

// isMarkOf reports whether an opMark can make an encoded record out of an earlier one.
func isMarkOf(vote, now []byte) bool {
	return now[0] == decidedByte && len(vote) >= len(now) && len(vote)-len(now) < math.MaxInt8 && bytes.HasSuffix(vote, now[1:])
}

// appendMarked appends the decision that an opMark makes of a vote.
func appendMarked(to, vote []byte, skip uint8) []byte {
	return append(append(to, decidedByte), vote[skip:]...)
}

// operation is a decoded one. Which fields it has depends on its kind, and its bytes are parts of the frame.
type operation struct {
	kind op

	group uint32 // of the last opGroup
	seq   uint64 // of that group's head, after this operation

	key, value []byte // also a slot and its record, and a header
	tables     tableList
	restated   *restatement
	added      *seal.Markers

	traits traits
	both   []byte      // the slot and the record, as they are encoded
	was    iblt.Digest // opReplace
	back   uint64      // opMark
	skip   uint8       // opMark
}

// frameReader decodes a frame.
type frameReader struct {
	wire.Reader
	frame    []byte
	position position
	operation
}

func (f *frameReader) begin(frame []byte) {
	f.Reader, f.frame = wire.NewReader(frame), frame
	if f.Uint() != frameFormat {
		f.Fail()
	}
	f.position.read(&f.Reader)
}

// next decodes an operation. Once it returns false, Finish says whether the frame was well formed.
func (f *frameReader) next() bool {
	if f.Len() == 0 {
		return false
	}
	r := &f.Reader
	switch f.kind = op(r.UpTo(uint64(opMark))); f.kind {
	case opValue:
		f.key, f.value = r.Bytes(), r.Bytes()
	case opTables:
		f.tables = readTableList(r)
	case opGroup:
		f.group, f.seq = r.Uint32(), r.Uint()
	case opHeader:
		f.value = r.Bytes()
	case opMarkers:
		f.added = seal.ReadMarkers(r)
	case opRestate:
		f.seq, f.restated = f.seq+1, readRestatement(r)
	case opNew, opReplace, opRewrite:
		if f.seq, f.traits, f.was = f.seq+1, traits(r.UpTo(uint64(loggedTraits))), (iblt.Digest{}); f.kind == opReplace {
			f.was = iblt.ReadDigest(r)
		}
		start := len(f.frame) - r.Len()
		f.key, f.value = r.Bytes(), r.Bytes()
		f.both = f.frame[start : len(f.frame)-r.Len()]
	case opMark:
		f.seq, f.traits, f.back, f.skip = f.seq+1, traits(r.UpTo(uint64(loggedTraits))), r.Uint(), uint8(r.UpTo(math.MaxInt8))
	}
	return r.Len() > 0 || r.Finish() == nil
}
