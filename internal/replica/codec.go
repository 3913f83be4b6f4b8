package replica

import (
	"github.com/verdict-project/verdict/internal/paxos"
	"github.com/verdict-project/verdict/internal/wire"
)

// Append appends the header's encoding to b.
func (h *Header) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(h.Seat))
	b = wire.AppendUint(b, uint64(h.Term))
	b = h.Epoch.append(b)
	b = wire.AppendUint(b, uint64(h.Standing))
	b = wire.AppendBool(b, h.Joined)
	b = h.Founders.append(b)
	for _, cursor := range h.Cursors {
		b = wire.AppendString(b, string(cursor))
	}
	return b
}

// DecodeHeader decodes what Header.Append wrote.
func DecodeHeader(b []byte) (Header, error) {
	r := wire.NewReader(b)
	h := Header{
		Seat:     paxos.ReadSeat(&r),
		Term:     r.Uint32(),
		Epoch:    readEpoch(&r),
		Standing: Standing(r.UpTo(uint64(Behind))),
		Joined:   r.Bool(),
		Founders: readEpoch(&r),
	}
	for seat := range h.Cursors {
		h.Cursors[seat] = Cursor(r.Text())
	}
	return h, r.Finish()
}

func (e *Epoch) append(b []byte) []byte {
	lives := e[:e.Size()]
	b = wire.AppendUint(b, uint64(len(lives)))
	for _, life := range lives {
		b = wire.AppendUint(b, uint64(life.Term))
		b = wire.AppendUint(b, uint64(life.Holder))
		b = wire.AppendUint(b, uint64(life.Count))
		b = wire.AppendWord(b, life.Boot)
	}
	return b
}

func readEpoch(r *wire.Reader) (e Epoch) {
	for seat := range r.UpTo(paxos.MaxSeats) {
		e[seat] = Life{Term: r.Uint32(), Holder: r.Uint32(), Count: r.Uint32(), Boot: r.Word()}
		if e[seat].Holder == 0 {
			r.Fail()
		}
	}
	return e
}
