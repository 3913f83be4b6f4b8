package paxos

import "github.com/verdict-project/verdict/internal/core/wire"

// withHomes is a flag in the encoded seat, which says that Homes follows. Ballots without Homes then need no extra
// byte.
const withHomes = 8

// Append appends the ballot's encoding.
func (b Ballot) Append(to []byte) []byte {
	to = wire.AppendUint(to, b.Round)
	if b.Homes == 0 {
		to = wire.AppendUint(to, uint64(b.Seat))
	} else {
		to = wire.AppendWord(wire.AppendUint(to, uint64(b.Seat)+withHomes), uint64(b.Homes))
	}
	to = wire.AppendWord(to, b.Boot)
	if b.IsHome() {
		to = wire.AppendUint(to, b.Era)
	}
	return to
}

// ReadBallot decodes what Ballot.Append wrote.
func ReadBallot(r *wire.Reader) Ballot {
	b := Ballot{Round: r.Uint()}
	seat := r.UpTo(MaxSeats - 1 + withHomes)
	if b.Seat = Seat(seat % withHomes); b.Seat >= MaxSeats {
		r.Fail()
		return Ballot{}
	}
	if seat >= withHomes {
		b.Homes = HomesID(r.Word())
	}
	if b.Boot = r.Word(); b.IsHome() {
		b.Era = r.Uint()
	}
	return b
}

// ReadSeat decodes a seat that was written as a varint.
func ReadSeat(r *wire.Reader) Seat { return Seat(r.UpTo(MaxSeats - 1)) }

// A proposal is encoded as a zero byte, a tag that says which fields follow, and those fields. In format 4 it began
// with the length of its key, which was zero only for the zero Proposal. That is three zero bytes in both formats.
const (
	noProposal      = iota // another zero byte
	plainProposal          // Key, Value, At
	ownedProposal          // Owner, Key, Value, At
	doubtedProposal        // the same, of one that is Doubted
)

// Append appends the proposal's encoding to b.
func (p Proposal) Append(b []byte) []byte {
	switch {
	case p.Format4 == Doubted:
		b = wire.AppendString(append(b, 0, doubtedProposal), p.Owner)
	case p.Format4 != 0:
		return p.appendFormat4(b)
	case p.Owner != "":
		b = wire.AppendString(append(b, 0, ownedProposal), p.Owner)
	case p == Proposal{}:
		return append(b, 0, noProposal, 0)
	default:
		b = append(b, 0, plainProposal)
	}
	return wire.AppendUint(wire.AppendString(wire.AppendString(b, p.Key), p.Value), p.At)
}

// ReadProposal decodes what Proposal.Append wrote.
func ReadProposal(r *wire.Reader) (p Proposal) {
	if key := r.Text(); key != "" {
		return readFormat4(r, key)
	}
	switch r.UpTo(doubtedProposal) {
	case noProposal:
		r.UpTo(0)
		return p
	case ownedProposal:
		p.Owner = r.Text()
	case doubtedProposal:
		p.Owner, p.Format4 = r.Text(), Doubted
	}
	p.Key, p.Value, p.At = r.Text(), r.Text(), r.Uint()
	return p
}

// disputedRecord begins a record that has a Dispute. Any other begins with Decided, as 0 or 1.
const disputedRecord = 2

// Append appends the record's encoding to b. Equal records encode equally, and
// a decided one, the kind that is kept for ever, spends nothing on ballots.
func (r Record) Append(b []byte) []byte {
	if r.Dispute != "" {
		return r.Dispute.Append(wire.AppendUint(b, disputedRecord))
	}
	b = wire.AppendBool(b, r.Decided)
	if !r.Decided {
		b = r.Voted.Append(r.Promised.Append(b))
	}
	return r.Proposal.Append(b)
}

// ReadRecord decodes what Record.Append wrote.
func ReadRecord(r *wire.Reader) Record {
	switch r.UpTo(disputedRecord) {
	case disputedRecord:
		return ReadDispute(r)
	case 1:
		return Decision(ReadProposal(r))
	}
	return Record{Promised: ReadBallot(r), Voted: ReadBallot(r), Proposal: ReadProposal(r)}
}
