package replica

import (
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/byslot"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A run carries the new slots of one home, from any groups that have the same nodes. There are three messages about a run, and
// each stands for a set of single messages of one Kind:
//
//   - Accept: the run itself. Each slot has its group, the stamp of the home's epoch (shorthand.go), its ballot and its proposal.
//   - Accepted: the run's id, and a bit for each slot that the sender has voted for, in the epoch that has the slot's stamp.
//   - Mark: the same, with a bit for each slot that has chosen its proposal.
//
// A run may also carry reads of slots that its sender has no record of. The sender need not be those slots' home, but it is
// called the home of the run. For such a slot the run stands for a Query, and the bit for a NoVote. It is never marked.
//
// This file has their encoding, and RunSlot.Single, which says what they mean. A replica may skip the single message, and
// inrun.go shows why that changes nothing.

// MaxRunSlots is the most slots that a run holds.
const MaxRunSlots = 256

// RunID names a run for ever, so that late bits cannot be taken for those of another run.
type RunID struct {
	Home NodeID
	// No two runs of the home, in any of its processes, have the same pair.
	Boot, Number uint64
}

// Run is a run, as its home has made it or another node has read it.
//
// Its owner may erase it, and use its memory and its text for another, once no replica points to any of its slots. A replica
// points to a slot that has entered it until EndFlush has followed the RunWrite that decides it, or until a read is among
// RunEffects.Answered. For a slot that leaves its run before then there is no such time. Whatever outlasts a slot is a copy.
type Run struct {
	runHead
	// Slots never move, and only their DiskNotes change, so replicas under different locks may point to them.
	Slots []RunSlot
}

// runHead is what the slots of a run share.
type runHead struct {
	ID RunID
	// note is for the run's owner, which may keep there what it needs to answer the requests.
	note any
	// requests has one for each slot at the home, and is nil elsewhere. That of a read has only an id.
	requests []proposer
}

// RunSlot is one slot of a run.
type RunSlot struct {
	run *runHead
	// text has the encodings of the name, the ballot and the proposal, which begin at these offsets. That of the name leaves out its length.
	// A read has readMark, its seat and its QueryID in place of the ballot, and no proposal.
	text                         string
	nameAt, ballotAt, proposalAt uint16
	group                        uint16
	tag                          uint32
	index                        uint8
	seat                         paxos.Seat // of the home
	read                         bool
	stamp                        uint64
	homes                        paxos.HomesID // of the ballot
	turn                         paxos.Turn    // likewise
	// DiskNote is for the disk, which may note there where it has put the slot's vote. Nothing else uses it.
	DiskNote uint64
}

// maxRunText bounds the text of one slot, whose offsets must fit.
const maxRunText = math.MaxUint16

// readMark is a byte with which no home ballot begins.
const readMark = 0x7f

// Run returns the id of the slot's run.
func (s *RunSlot) Run() RunID { return s.run.ID }

// Note returns the one with which the slot's run was begun or decoded.
func (s *RunSlot) Note() any { return s.run.note }

// Index returns the slot's place in its run.
func (s *RunSlot) Index() int { return int(s.index) }

// IsRead reports whether the run asks for the slot's record, and not for a vote.
func (s *RunSlot) IsRead() bool { return s.read }

func (s *RunSlot) atHome() bool { return s.run.requests != nil }

// asked returns the request that waits for the slot at its home.
func (s *RunSlot) asked() *proposer { return &s.run.requests[s.index] }

// Group returns the id of the slot's group.
func (s *RunSlot) Group() uint32 { return uint32(s.group) }

// Stamp returns that of the epoch in which the home proposed.
func (s *RunSlot) Stamp() uint64 { return s.stamp }

// Turn returns that of the slot's ballot, and the home that it has made.
func (s *RunSlot) Turn() (paxos.Turn, paxos.Seat) { return s.turn, s.seat }

// Name returns a copy of the slot's name.
func (s *RunSlot) Name() string { return strings.Clone(s.LentName()) }

// LentName returns the name without a copy. It is a part of the run's text, which will be overwritten, so nothing may keep it.
func (s *RunSlot) LentName() string { return s.text[s.nameAt:s.ballotAt] }

// Tag returns the byslot.Tag of the name.
func (s *RunSlot) Tag() uint32 { return s.tag }

// Size returns about how many bytes the slot takes in a message, or with its vote on a disk.
func (s *RunSlot) Size() int { return len(s.text) }

// Request returns the request that waits for the slot at its home, and 0 at any other node.
func (s *RunSlot) Request() RequestID {
	if !s.atHome() {
		return 0
	}
	return s.asked().id
}

// Answer returns the answer to that request, for a slot among RunEffects.Answered.
func (s *RunSlot) Answer() Answer {
	if s.read {
		return Answer{Request: s.asked().id, Outcome: Undecided}
	}
	return Answer{s.asked().id, Won, s.asked().proposal}
}

// Vote returns the record of a replica that has voted for the slot, which must not be a read. It shares no memory with the run.
func (s *RunSlot) Vote() paxos.Record {
	encoded := strings.Clone(s.text[s.ballotAt:])
	r := wire.NewSharingReader([]byte(encoded), encoded)
	ballot := paxos.ReadBallot(&r)
	return paxos.Record{Promised: ballot, Voted: ballot, Proposal: paxos.ReadProposal(&r)}
}

// Single returns the message that one of the given kind about the run stands for, as far as this slot goes. The epoch
// must be the one that has the slot's Stamp.
func (s *RunSlot) Single(kind Kind, from, to NodeID, epoch *Epoch) Message {
	m := Message{Kind: kind, From: from, To: to, Seat: s.seat, Epoch: *epoch, Slot: s.Name()}
	if kind == Accepted {
		m.Seat = epoch.onlySeatOf(from)
	}
	if s.read {
		r := wire.NewReader([]byte(s.text[s.ballotAt:]))
		if _, m.Query = readQuery(&r); kind == Accept {
			m.Kind = Query
		} else if kind == Accepted {
			m.Kind = NoVote
		}
		return m
	}
	vote := s.Vote()
	if m.Ballot = vote.Voted; kind == Accept {
		m.Proposal = vote.Proposal
	}
	return m
}

func appendQuery(b []byte, seat paxos.Seat, id QueryID) []byte {
	return wire.AppendUint(wire.AppendWord(append(b, readMark, byte(seat)), id.Boot), uint64(id.Request))
}

func readQuery(r *wire.Reader) (paxos.Seat, QueryID) {
	r.Uint()
	return paxos.ReadSeat(r), QueryID{r.Word(), RequestID(r.Uint())}
}

// onlySeatOf returns the seat of a node that has voted in a run. It does so only in an epoch that gives it one seat. For a node
// that has none, the result is no seat of any group.
func (e *Epoch) onlySeatOf(node NodeID) paxos.Seat {
	return paxos.Seat(bits.TrailingZeros8(uint8(e.SeatsOf(node))))
}

// RunBuilder makes a run at its home: see Replica.ProposeInRun and Replica.ReadInRun.
type RunBuilder struct {
	size    int
	run     *Run
	text    strings.Builder // the whole message
	scratch []byte
}

// Begin starts a run in one that has no slots. It has room for so many, whose names and proposals take about size bytes.
func (b *RunBuilder) Begin(run *Run, id RunID, note any, slots, size int) {
	slots = min(slots, MaxRunSlots)
	*run = Run{runHead{id, note, slices.Grow(run.requests[:0], slots)[:slots]}, slices.Grow(run.Slots[:0], slots)}
	b.run, b.size = run, size
	b.text.Reset()
}

// Len returns the number of slots that have joined.
func (b *RunBuilder) Len() int {
	if b.run == nil {
		return 0
	}
	return len(b.run.Slots)
}

func (b *RunBuilder) beginText() {
	const envelope, perSlot = 24, 44
	b.text.Grow(envelope + len(b.run.requests)*perSlot + b.size)
	b.scratch = b.run.ID.append(append(b.scratch[:0], byte(Accept)))
	b.text.Write(b.scratch)
}

// add adds a slot of which the stamp, the tag, the seat and read are set. A proposal has a ballot, and a read has a boot id.
// It returns nil if the run has no room.
func (b *RunBuilder) add(group uint32, slot string, s RunSlot, ballot paxos.Ballot, asked *proposer) *RunSlot {
	if b.text.Len() == 0 {
		b.beginText()
	}
	slots := b.run.Slots
	encoded := wire.AppendWord(wire.AppendUint(b.scratch[:0], uint64(group)), s.stamp)
	prefix := len(encoded)
	encoded = wire.AppendString(encoded, slot)
	if s.ballotAt = uint16(len(encoded) - prefix); s.read {
		encoded = appendQuery(encoded, s.seat, QueryID{ballot.Boot, asked.id})
	} else {
		encoded = ballot.Append(encoded)
		s.proposalAt, s.homes, s.turn = uint16(len(encoded)-prefix), ballot.Homes, ballot.Turn
		encoded = asked.proposal.Append(encoded)
	}
	if b.scratch = encoded; len(slots) == len(b.run.requests) || len(encoded) > maxRunText || group > math.MaxUint16 {
		return nil
	}
	b.text.Write(encoded)
	s.run, s.text = &b.run.runHead, b.text.String()[b.text.Len()-len(encoded)+prefix:]
	s.nameAt, s.group, s.index = s.ballotAt-uint16(len(slot)), uint16(group), uint8(len(slots))
	b.run.Slots, b.run.requests[len(slots)] = append(slots, s), *asked
	return &b.run.Slots[len(slots)]
}

// End returns the run and its message, or nil if no slot has joined it. The message is for the other nodes of its groups.
func (b *RunBuilder) End() (run *Run, message string) {
	run, message = b.run, b.text.String()
	b.run = nil
	if b.text.Reset(); run == nil || len(run.Slots) == 0 {
		return nil, ""
	}
	return run, message
}

// The home is left out of an encoded id. It is the sender of a run and of its marks, and the receiver of its votes.
func (id *RunID) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendWord(b, id.Boot), id.Number)
}

// IsRun reports whether a message about a run is the run itself, and not RunBits.
func IsRun(message []byte) bool { return len(message) > 0 && Kind(message[0]) == Accept }

// DecodeRun decodes the message that RunBuilder.End returned. It copies the message once.
func DecodeRun(from NodeID, message []byte) (*Run, error) {
	run := new(Run)
	return run, run.Decode(from, nil, message, string(message))
}

// Decode is DecodeRun into a run that has no slots. The text is a copy of the message, and must not change until the run is erased.
func (run *Run) Decode(from NodeID, note any, message []byte, text string) error {
	const usualSlotBytes = 100
	r := wire.NewSharingReader(message, text)
	if Kind(r.Uint()) != Accept {
		r.Fail()
	}
	*run = Run{runHead{ID: RunID{from, r.Word(), r.Uint()}, note: note}, slices.Grow(run.Slots[:0], min(1+r.Len()/usualSlotBytes, MaxRunSlots))}
	at := func() int { return len(message) - r.Len() }
	for r.Len() > 0 && len(run.Slots) < MaxRunSlots {
		s := RunSlot{run: &run.runHead, index: uint8(len(run.Slots)), group: uint16(r.UpTo(math.MaxUint16)), stamp: r.Word()}
		start := at()
		name := r.Text()
		s.tag, s.nameAt, s.ballotAt = byslot.Tag(name), uint16(at()-len(name)-start), uint16(at()-start)
		if s.read = r.Len() > 0 && message[at()] == readMark; s.read {
			s.seat, _ = readQuery(&r)
		} else if ballot := paxos.ReadBallot(&r); ballot.IsHome() {
			s.seat, s.homes, s.turn, s.proposalAt = ballot.Seat, ballot.Homes, ballot.Turn, uint16(at()-start)
			paxos.ReadProposal(&r)
		} else {
			r.Fail()
		}
		if s.text = text[start:at()]; len(s.text) > maxRunText {
			r.Fail()
		}
		run.Slots = append(run.Slots, s)
	}
	if len(run.Slots) == 0 {
		r.Fail()
	}
	return r.Finish()
}

// Erase leaves the run without slots, and keeps their memory. A slot that is still used then has no name and no run.
func (run *Run) Erase() {
	clear(run.requests[:min(len(run.requests), len(run.Slots))])
	clear(run.Slots)
	*run = Run{runHead{requests: run.requests[:0]}, run.Slots[:0]}
}

// SlotSet is a set of places in a run.
type SlotSet [MaxRunSlots / 64]uint64

// AllSlots has every place.
var AllSlots = SlotSet{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}

// With returns the union of two sets.
func (set SlotSet) With(other SlotSet) SlotSet {
	for i := range set {
		set[i] |= other[i]
	}
	return set
}

// Without returns the places that are not in the other set.
func (set SlotSet) Without(other SlotSet) SlotSet {
	for i := range set {
		set[i] &^= other[i]
	}
	return set
}

// Reads returns the places of the run's reads.
func (run *Run) Reads() (set SlotSet) {
	for i := range run.Slots {
		if s := &run.Slots[i]; s.read {
			set.Add(s)
		}
	}
	return set
}

// Add adds a slot.
func (set *SlotSet) Add(s *RunSlot) { set[s.index/64] |= 1 << (s.index % 64) }

// Len returns the number of slots in the set.
func (set *SlotSet) Len() (n int) {
	for _, word := range set {
		n += bits.OnesCount64(word)
	}
	return n
}

// Select appends those of the run's slots that are in the set.
func (run *Run) Select(to []*RunSlot, set SlotSet) []*RunSlot {
	for w, word := range set {
		for ; word != 0; word &= word - 1 {
			i := 64*w + bits.TrailingZeros64(word)
			if i >= len(run.Slots) {
				return to
			}
			to = append(to, &run.Slots[i])
		}
	}
	return to
}

// RunBits is the votes or the marks for some slots of a run. Votes go to the run's home, and marks to all who were sent the run.
type RunBits struct {
	Kind  Kind // Accepted or Mark
	Run   RunID
	Slots SlotSet
}

// Append appends the message's encoding to b.
func (m *RunBits) Append(b []byte) []byte {
	b = m.Run.append(append(b, byte(m.Kind)))
	words := m.Slots[:]
	for len(words) > 0 && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	for _, word := range words {
		b = wire.AppendWord(b, word)
	}
	return b
}

// DecodeRunBits decodes what RunBits.Append wrote.
func DecodeRunBits(from, to NodeID, message []byte) (RunBits, error) {
	r := wire.NewReader(message)
	m := RunBits{Kind: Kind(r.UpTo(uint64(Mark))), Run: RunID{from, r.Word(), r.Uint()}}
	if m.Kind == Accepted {
		m.Run.Home = to
	} else if m.Kind != Mark {
		r.Fail()
	}
	for i := 0; i < len(m.Slots) && r.Len() > 0; i++ {
		m.Slots[i] = r.Word()
	}
	return m, r.Finish()
}

// RunEffects is what the caller must do about the slots that a replica keeps in their runs.
type RunEffects struct {
	// Voted are the slots whose votes are to be sent, and Marked those whose marks are. Gather makes both messages.
	Voted, Marked []*RunSlot
	// Answered are the slots whose requests have ended: see RunSlot.Answer. Effects.Answers leaves those out.
	Answered []*RunSlot
	// Decided are the slots in runs whose decisions are new to the replica.
	Decided []*RunSlot
	// Left are undecided slots that the replica has taken out of their runs. At the home they now need timers.
	Left []*RunSlot
}

// Gather adds the votes and marks to some messages, which may hold those of other replicas of the same node.
func (e *RunEffects) Gather(messages []RunBits) []RunBits {
	for _, s := range e.Voted {
		messages = withBit(messages, Accepted, s)
	}
	for _, s := range e.Marked {
		messages = withBit(messages, Mark, s)
	}
	return messages
}

// withBit looks only at the latest few messages, so that a flush of many short runs takes no quadratic time.
func withBit(messages []RunBits, kind Kind, s *RunSlot) []RunBits {
	const latest = 64
	for i := len(messages) - 1; i >= max(len(messages)-latest, 0); i-- {
		if m := &messages[i]; m.Run.Number == s.run.ID.Number && m.Run == s.run.ID && m.Kind == kind {
			m.Slots.Add(s)
			return messages
		}
	}
	messages = append(messages, RunBits{Kind: kind, Run: s.run.ID})
	messages[len(messages)-1].Slots.Add(s)
	return messages
}
