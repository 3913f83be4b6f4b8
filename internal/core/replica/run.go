package replica

import (
	"math"
	"math/bits"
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
type Run struct {
	ID RunID
	// Slots never move, and only their DiskNotes change, so replicas under different locks may point to them.
	Slots []RunSlot
}

// RunSlot is one slot of a run.
type RunSlot struct {
	run *RunID
	// text has the encodings of the name, the ballot and the proposal, which begin at these offsets. That of the name leaves out its length.
	text                         string
	nameAt, ballotAt, proposalAt uint16
	group                        uint16
	tag                          uint32
	index                        uint8
	seat                         paxos.Seat // of the ballot
	stamp                        uint64
	homes                        paxos.HomesID // of the ballot
	// asked is the request that waits for the slot. It is nil except at the home.
	asked *proposer
	// DiskNote is for the disk, which may note there where it has put the slot's vote. Nothing else uses it.
	DiskNote uint64
}

// maxRunText bounds the text of one slot, whose offsets must fit.
const maxRunText = math.MaxUint16

// Run returns the id of the slot's run.
func (s *RunSlot) Run() RunID { return *s.run }

// Group returns the id of the slot's group.
func (s *RunSlot) Group() uint32 { return uint32(s.group) }

// Stamp returns that of the epoch in which the home proposed.
func (s *RunSlot) Stamp() uint64 { return s.stamp }

// Name returns the slot's name. It shares the memory of the whole run.
func (s *RunSlot) Name() string { return s.text[s.nameAt:s.ballotAt] }

// Size returns about how many bytes the slot takes in a message, or with its vote on a disk.
func (s *RunSlot) Size() int { return len(s.text) }

// Request returns the request that waits for the slot at its home, and 0 at any other node.
func (s *RunSlot) Request() RequestID {
	if s.asked == nil {
		return 0
	}
	return s.asked.id
}

// Asked returns the proposal of that request.
func (s *RunSlot) Asked() paxos.Proposal { return s.asked.proposal }

// Vote returns the record of a replica that has voted for the slot.
func (s *RunSlot) Vote() paxos.Record {
	encoded := s.text[s.ballotAt:]
	r := wire.NewSharingReader([]byte(encoded), encoded)
	ballot := paxos.ReadBallot(&r)
	return paxos.Record{Promised: ballot, Voted: ballot, Proposal: paxos.ReadProposal(&r)}
}

// Single returns the message of the given kind that a message about the run stands for, as far as this slot goes. The epoch
// must be the one that has the slot's Stamp.
func (s *RunSlot) Single(kind Kind, from, to NodeID, epoch *Epoch) Message {
	vote := s.Vote()
	m := Message{Kind: kind, From: from, To: to, Seat: vote.Voted.Seat, Epoch: *epoch, Slot: s.Name(), Ballot: vote.Voted}
	if kind == Accept {
		m.Proposal = vote.Proposal
	}
	if kind == Accepted {
		m.Seat = epoch.onlySeatOf(from)
	}
	return m
}

// onlySeatOf returns the seat of a node that has voted in a run. It does so only in an epoch that gives it one seat. For a node
// that has none, the result is no seat of any group.
func (e *Epoch) onlySeatOf(node NodeID) paxos.Seat {
	return paxos.Seat(bits.TrailingZeros8(uint8(e.SeatsOf(node))))
}

// RunBuilder makes a run at its home: see Replica.ProposeInRun.
type RunBuilder struct {
	id          RunID
	slots, size int
	run         *Run
	asked       []proposer
	text        strings.Builder // the whole message
	scratch     []byte
}

// Begin starts a run with room for so many slots, whose names and proposals take about size bytes. It costs nothing until a slot joins.
func (b *RunBuilder) Begin(id RunID, slots, size int) {
	b.run, b.id, b.slots, b.size = nil, id, min(slots, MaxRunSlots), size
}

// Len returns the number of slots that have joined.
func (b *RunBuilder) Len() int { return len(b.asked) }

func (b *RunBuilder) allocate() {
	const envelope, perSlot = 24, 36
	b.run, b.asked = &Run{ID: b.id, Slots: make([]RunSlot, 0, b.slots)}, make([]proposer, 0, b.slots)
	b.text.Reset()
	b.text.Grow(envelope + b.slots*perSlot + b.size)
	b.scratch = b.id.append(append(b.scratch[:0], byte(Accept)))
	b.text.Write(b.scratch)
}

// add returns nil if the run has no room for the slot.
func (b *RunBuilder) add(group uint32, stamp uint64, slot string, ballot paxos.Ballot, asked proposer) *RunSlot {
	if b.run == nil {
		b.allocate()
	}
	slots := b.run.Slots
	encoded := wire.AppendWord(wire.AppendUint(b.scratch[:0], uint64(group)), stamp)
	prefix := len(encoded)
	encoded = wire.AppendString(encoded, slot)
	ballotAt := len(encoded) - prefix
	encoded = ballot.Append(encoded)
	proposalAt := len(encoded) - prefix
	if b.scratch = asked.proposal.Append(encoded); len(slots) == cap(slots) || len(b.scratch) > maxRunText || group > math.MaxUint16 {
		return nil
	}
	b.text.Write(b.scratch)
	b.asked = append(b.asked, asked)
	b.run.Slots = append(slots, RunSlot{
		run: &b.run.ID, text: b.text.String()[b.text.Len()-len(b.scratch)+prefix:],
		nameAt: uint16(ballotAt - len(slot)), ballotAt: uint16(ballotAt), proposalAt: uint16(proposalAt),
		group: uint16(group), tag: byslot.Tag(slot), index: uint8(len(slots)), stamp: stamp, seat: ballot.Seat, homes: ballot.Homes, asked: &b.asked[len(slots)],
	})
	return &b.run.Slots[len(slots)]
}

// End returns the run and its message, or nil if no slot has joined it. The message is for the other nodes of its groups.
func (b *RunBuilder) End() (run *Run, message string) {
	run, message = b.run, b.text.String()
	b.run, b.asked = nil, nil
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
	const usualSlotBytes = 80
	text := string(message)
	r := wire.NewSharingReader(message, text)
	if Kind(r.Uint()) != Accept {
		r.Fail()
	}
	run := &Run{ID: RunID{from, r.Word(), r.Uint()}, Slots: make([]RunSlot, 0, min(1+r.Len()/usualSlotBytes, MaxRunSlots))}
	at := func() int { return len(message) - r.Len() }
	for r.Len() > 0 && len(run.Slots) < MaxRunSlots {
		s := RunSlot{run: &run.ID, index: uint8(len(run.Slots)), group: uint16(r.UpTo(math.MaxUint16)), stamp: r.Word()}
		start := at()
		name := r.Text()
		s.tag, s.nameAt, s.ballotAt = byslot.Tag(name), uint16(at()-len(name)-start), uint16(at()-start)
		ballot := paxos.ReadBallot(&r)
		s.seat, s.homes, s.proposalAt = ballot.Seat, ballot.Homes, uint16(at()-start)
		paxos.ReadProposal(&r)
		if s.text = text[start:at()]; !ballot.IsHome() || len(s.text) > maxRunText {
			r.Fail()
		}
		run.Slots = append(run.Slots, s)
	}
	if len(run.Slots) == 0 {
		r.Fail()
	}
	return run, r.Finish()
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
		if m := &messages[i]; m.Run.Number == s.run.Number && m.Run == *s.run && m.Kind == kind {
			m.Slots.Add(s)
			return messages
		}
	}
	messages = append(messages, RunBits{Kind: kind, Run: *s.run})
	messages[len(messages)-1].Slots.Add(s)
	return messages
}
