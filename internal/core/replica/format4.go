package replica

import (
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A header of disk format 4 has a fixed layout, in which two fields hide inside others. It stays on the disk until its
// replica next saves a header.

// isFormat4Header goes by the first byte. That was the seat, and no tag of a field is as small.
func isFormat4Header(b []byte) bool { return len(b) > 0 && b[0] < paxos.MaxSeats }

func decodeFormat4Header(b []byte) (Header, error) {
	r := wire.NewReader(b)
	h := Header{
		Seat:     paxos.ReadSeat(&r),
		Term:     r.Uint32(),
		Epoch:    readEpoch(&r),
		Standing: Standing(r.UpTo(uint64(Behind))),
		Joined:   r.Bool(),
		Founders: readEpoch(&r),
		Cursors:  readCursors(&r),
	}
	if r.Len() > 0 {
		h.Homes = paxos.HomesID(r.Word())
	}
	if err := r.Finish(); err != nil {
		return h, err
	}
	err := h.unwrapSuccession()
	h.Floor = h.floorOfGeneration()
	return h, err
}

// unwrapSuccession takes the Succession out of the cursor that it was wrapped around. Release 0.1.0 left that cursor
// alone while it changed the rest of the header, so a Succession counts only with the term and epoch stored beside it.
func (h *Header) unwrapSuccession() error {
	const wrapped = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	for seat, cursor := range h.Cursors {
		inside, ok := strings.CutPrefix(string(cursor), wrapped)
		if !ok {
			continue
		}
		r := wire.NewReader([]byte(inside))
		term, epoch, succession := r.Uint32(), readEpoch(&r), readFormat4Succession(&r)
		if h.Cursors[seat] = Cursor(r.Text()); paxos.Seat(seat) == h.Seat && term == h.Term && epoch == h.Epoch {
			h.Succession = succession
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// readFormat4Succession reads a list for each seat, of which only the first entry, Former, is still used.
// A last list has Inherited, twice if it is Trusted.
func readFormat4Succession(r *wire.Reader) (s Succession) {
	for seat := range paxos.Seat(paxos.MaxSeats) {
		s.Former[seat] = readEpoch(r)[0]
	}
	inherited := readEpoch(r)
	s.Inherited, s.Trusted, s.Standing = inherited[0], inherited.Size() > 1, Standing(r.UpTo(uint64(Behind)))
	return s
}

// floorOfGeneration returns the Floor that an accepted loss left. Each loss began a generation with its own range of
// rounds, and stored that as the upper part of an incarnation's Count. The counts stay as they are, so that the
// incarnations keep their order on disks that are converted at different times.
func (h *Header) floorOfGeneration() uint64 {
	const (
		firstGeneration     = 1 << 21 // above what any number of ordinary claims can count up to
		countsPerGeneration = 1 << 3
		roundsPerGeneration = 1 << 24
	)
	var count uint32
	for seat := range h.Epoch {
		count = max(count, h.Epoch[seat].Count, h.Succession.Former[seat].Count)
	}
	if generation := uint64(count / countsPerGeneration); generation >= firstGeneration {
		return generation * roundsPerGeneration
	}
	return 0
}
