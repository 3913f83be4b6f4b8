package replica

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Append appends the header's encoding to b.
func (h *Header) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(h.Seat))
	b = wire.AppendUint(b, uint64(h.Term))
	b = h.Epoch.append(b)
	b = wire.AppendUint(b, uint64(h.Standing))
	b = wire.AppendBool(b, h.Joined)
	b = h.Founders.append(b)
	for seat, cursor := range h.Cursors {
		if paxos.Seat(seat) == h.Seat && h.Succession != (Succession{}) {
			cursor = h.wrap(cursor)
		}
		b = wire.AppendString(b, string(cursor))
	}
	return appendHomes(b, h.Homes)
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
	h.Homes = readHomes(&r)
	if err := r.Finish(); err != nil {
		return h, err
	}
	return h, h.unwrap()
}

// A Succession is encoded where release 0.1.0 does not look, so that the two still read each other's disks and
// pages. In a page it takes the place of the pull's summary, which is never sent back. In a header it is wrapped
// around the cursor of the replica's own seat. That release keeps the cursor as it is while it changes the rest,
// so a Succession is stored with the term and the epoch that it belongs to, and is dropped if those have changed.

// wrapped begins no cursor that a Disk can read.
const wrapped = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

func (h *Header) wrap(cursor Cursor) Cursor {
	b := h.Epoch.append(wire.AppendUint([]byte(wrapped), uint64(h.Term)))
	return Cursor(wire.AppendString(h.Succession.append(b, h.Seat), string(cursor)))
}

func (h *Header) unwrap() error {
	for seat, cursor := range h.Cursors {
		if len(cursor) < len(wrapped) || cursor[:len(wrapped)] != wrapped {
			continue
		}
		r := wire.NewReader([]byte(cursor[len(wrapped):]))
		term, epoch, succession := r.Uint32(), readEpoch(&r), readSuccession(&r, h.Seat)
		if h.Cursors[seat] = Cursor(r.Text()); paxos.Seat(seat) == h.Seat && term == h.Term && epoch == h.Epoch {
			h.Succession = succession
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// append writes a list for each seat, which ends at the first zero: Former, Earlier and, in the own seat, Passed.
// A last list has Inherited, twice if it is Trusted. A reader that knows only the first of each list is safe.
func (s *Succession) append(b []byte, own paxos.Seat) []byte {
	for seat := range paxos.Seat(paxos.MaxSeats) {
		list := Epoch{s.Former[seat], s.Earlier[seat]}
		if seat == own {
			list[2] = s.Passed
		}
		b = list.append(b)
	}
	inherited := Epoch{s.Inherited}
	if s.Trusted {
		inherited[1] = s.Inherited
	}
	return wire.AppendUint(inherited.append(b), uint64(s.Standing))
}

func readSuccession(r *wire.Reader, own paxos.Seat) (s Succession) {
	for seat := range paxos.Seat(paxos.MaxSeats) {
		list := readEpoch(r)
		if s.Former[seat], s.Earlier[seat] = list[0], list[1]; seat == own {
			s.Passed = list[2]
		}
	}
	inherited := readEpoch(r)
	s.Inherited, s.Trusted, s.Standing = inherited[0], inherited.Size() > 1, Standing(r.UpTo(uint64(Behind)))
	return s
}

// appendHomes ends a header, a pull or a page. A cluster with no home rules spends nothing on it.
func appendHomes(b []byte, id paxos.HomesID) []byte {
	if id == 0 {
		return b
	}
	return wire.AppendWord(b, uint64(id))
}

func readHomes(r *wire.Reader) paxos.HomesID {
	if r.Len() == 0 {
		return 0
	}
	return paxos.HomesID(r.Word())
}

func (e *Epoch) append(b []byte) []byte {
	incarnations := e[:e.Size()]
	b = wire.AppendUint(b, uint64(len(incarnations)))
	for _, incarnation := range incarnations {
		b = wire.AppendUint(b, uint64(incarnation.Term))
		b = wire.AppendUint(b, uint64(incarnation.Holder))
		b = wire.AppendUint(b, uint64(incarnation.Count))
		b = wire.AppendWord(b, incarnation.Boot)
	}
	return b
}

func readEpoch(r *wire.Reader) (e Epoch) {
	for seat := range r.UpTo(paxos.MaxSeats) {
		e[seat] = Incarnation{Term: r.Uint32(), Holder: r.Uint32(), Count: r.Uint32(), Boot: r.Word()}
		if e[seat].Holder == 0 {
			r.Fail()
		}
	}
	return e
}

// Append appends the message's encoding to b. From and To are left to the
// transport, which knows better than the sender's word who is at each end.
func (m *Message) Append(b []byte) []byte {
	b = m.Epoch.append(append(b, byte(m.Kind), byte(m.Seat)))
	switch m.Kind {
	case Pull:
		return appendHomes(m.Pull.append(b), m.Homes)
	case Page:
		pull := m.Pull
		if pull.Have = ""; m.Page.Succession != (Succession{}) {
			pull.Have = Summary(m.Page.Succession.append(nil, m.Seat))
		}
		return appendHomes(m.Page.append(pull.append(b)), m.Homes)
	}
	b = wire.AppendString(b, m.Slot)
	switch m.Kind {
	case Prepare, Accepted:
		b = m.Ballot.Append(b)
	case Promise:
		b = m.Proposal.Append(m.Other.Append(m.Ballot.Append(b)))
	case Accept:
		b = m.Proposal.Append(m.Ballot.Append(b))
	case Reject:
		b = m.Other.Append(m.Ballot.Append(b))
	case Decided:
		if b = m.Proposal.Append(b); m.Dispute != "" {
			b = m.Dispute.Append(b)
		}
	case Query, NoVote, HasVote:
		b = wire.AppendUint(wire.AppendWord(b, m.Query.Boot), uint64(m.Query.Request))
	}
	return b
}

// DecodeMessage decodes what Message.Append wrote.
func DecodeMessage(from, to NodeID, b []byte) (Message, error) {
	r := wire.NewReader(b)
	m := Message{From: from, To: to, Kind: Kind(r.UpTo(uint64(Page))), Seat: paxos.ReadSeat(&r), Epoch: readEpoch(&r)}
	if m.Kind != Pull && m.Kind != Page {
		m.Slot = r.Text()
	}
	switch m.Kind {
	case Prepare, Accepted:
		m.Ballot = paxos.ReadBallot(&r)
	case Promise:
		m.Ballot, m.Other, m.Proposal = paxos.ReadBallot(&r), paxos.ReadBallot(&r), paxos.ReadProposal(&r)
	case Accept:
		m.Ballot, m.Proposal = paxos.ReadBallot(&r), paxos.ReadProposal(&r)
	case Reject:
		m.Ballot, m.Other = paxos.ReadBallot(&r), paxos.ReadBallot(&r)
	case Decided:
		if m.Proposal = paxos.ReadProposal(&r); r.Len() > 0 {
			record := paxos.ReadDispute(&r)
			m.Proposal, m.Dispute = record.Proposal, record.Dispute
		}
	case Query, NoVote, HasVote:
		m.Query = QueryID{Boot: r.Word(), Request: RequestID(r.Uint())}
	case Pull:
		m.Pull, m.Homes = readPull(&r), readHomes(&r)
	case Page:
		m.Pull, m.Page, m.Homes = readPull(&r), readPage(&r), readHomes(&r)
		if inner := wire.NewReader([]byte(m.Pull.Have)); inner.Len() > 0 {
			if m.Page.Succession, m.Pull.Have = readSuccession(&inner, m.Seat), ""; inner.Finish() != nil {
				r.Fail()
			}
		}
	default:
		r.Fail()
	}
	return m, r.Finish()
}

func (p *PullRequest) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendWord(b, p.Boot), string(p.After))
	b = wire.AppendString(b, string(p.Have))
	return wire.AppendBool(wire.AppendBool(b, p.Probe), p.Blank)
}

func readPull(r *wire.Reader) PullRequest {
	return PullRequest{Boot: r.Word(), After: Cursor(r.Text()), Have: Summary(r.Text()), Probe: r.Bool(), Blank: r.Bool()}
}

// flags returns the fields of a page that share one byte, from its lowest bit up.
func (p *PullReply) flags() [4]*bool {
	return [...]*bool{&p.Joined, &p.Heir, &p.Unpermitted, &p.Trusted}
}

func (p *PullReply) append(b []byte) []byte {
	var bits uint64
	for i, flag := range p.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	b = wire.AppendUint(wire.AppendUint(b, uint64(p.Standing)), bits)
	b = wire.AppendBool(wire.AppendString(p.Founders.append(b), string(p.Next)), p.End)
	b = wire.AppendUint(b, uint64(len(p.Entries)))
	for _, entry := range p.Entries {
		b = entry.Record.Append(wire.AppendString(b, entry.Slot))
	}
	return b
}

func readPage(r *wire.Reader) *PullReply {
	p := &PullReply{Standing: Standing(r.UpTo(uint64(Behind)))}
	bits := r.UpTo(1<<len(p.flags()) - 1)
	for i, flag := range p.flags() {
		*flag = bits>>i&1 == 1
	}
	p.Founders = readEpoch(r)
	p.Next, p.End = Cursor(r.Text()), r.Bool()
	for range r.Count() {
		if r.Len() == 0 {
			r.Fail()
			break
		}
		p.Entries = append(p.Entries, Entry{Slot: r.Text(), Record: paxos.ReadRecord(r)})
	}
	return p
}
