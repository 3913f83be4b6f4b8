package admin

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// rivals finds two lines that give one slot different decisions. An input may be larger than memory, so this is an external
// sort: digests of the lines are spooled in sorted runs, and the runs are merged.
type rivals struct {
	perRun int
	run    []digest
	runs   spool
}

// digestsPerRun take 32 MiB. The merge takes 4 KiB more for each run.
const digestsPerRun = 1 << 20

// digest has 16 bytes of a hash of the slot, the line's position, and 8 bytes of a hash of its decision. So it sorts by slot, and then by position.
type digest [32]byte

func (d *digest) slot() []byte     { return d[:16] }
func (d *digest) position() int    { return int(binary.BigEndian.Uint64(d[16:])) }
func (d *digest) decision() []byte { return d[24:] }

// add leaves out the time, which does not tell proposals apart.
func (r *rivals) add(position int, d Decision) error {
	next := digest(sha256.Sum256([]byte(d.Slot)))
	binary.BigEndian.PutUint64(next[16:], uint64(position))
	decision := sha256.Sum256(append(wire.AppendString(nil, d.JoinedKey()), d.Value...))
	copy(next.decision(), decision[:])
	if r.run = append(r.run, next); len(r.run) < r.perRun {
		return nil
	}
	return r.endRun()
}

func (r *rivals) endRun() error {
	slices.SortFunc(r.run, func(a, b digest) int { return bytes.Compare(a[:], b[:]) })
	for i := range r.run {
		if _, err := r.runs.Write(r.run[i][:]); err != nil {
			return err
		}
	}
	r.run = r.run[:0]
	return nil
}

// find returns the positions of the earliest line that contradicts another, and of that other. They are zero if there is none.
func (r *rivals) find(ctx context.Context) (first, second int, _ error) {
	if err := r.endRun(); err != nil {
		return 0, 0, err
	}
	spooled, err := r.runs.finish()
	if err != nil {
		return 0, 0, err
	}
	type run struct {
		head digest
		rest *bufio.Reader
	}
	var runs []*run // the one with the least head is last
	advance := func(next *run) error {
		if _, err := io.ReadFull(next.rest, next.head[:]); err == io.EOF {
			return ctx.Err()
		} else if err != nil {
			return err
		}
		i, _ := slices.BinarySearchFunc(runs, next, func(a, b *run) int { return bytes.Compare(b.head[:], a.head[:]) })
		runs = slices.Insert(runs, i, next)
		return nil
	}
	for at, size := int64(0), int64(r.perRun*len(digest{})); at < r.runs.size && err == nil; at += size {
		err = advance(&run{rest: bufio.NewReader(io.NewSectionReader(spooled, at, size))})
	}
	var earliest digest // of the slot at hand
	for len(runs) > 0 && err == nil {
		least := runs[len(runs)-1]
		if d := &least.head; !bytes.Equal(d.slot(), earliest.slot()) {
			earliest = *d
		} else if !bytes.Equal(d.decision(), earliest.decision()) && (second == 0 || d.position() < second) {
			first, second = earliest.position(), d.position()
		}
		runs = runs[:len(runs)-1]
		err = advance(least)
	}
	return first, second, err
}
