package replica_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// Each replica here exists twice. One gets runs, and its twin gets the single messages that those stand for. After every
// event of a random history, the two must have said, answered, learned, stored and opened the same.
func TestARunDoesJustWhatItsSingleMessagesWould(t *testing.T) {
	heavy.Skip(t)
	seen := map[string]int{}
	for seed := range uint64(150) {
		c := newTwinCluster(t, seed, seen)
		for range 600 {
			c.step()
		}
	}
	for _, what := range []string{
		"decided in a run at the home", "decided in a run elsewhere", "left at the home", "left elsewhere", "a run of several groups",
		"single accept", "single accepted", "single mark", "a single of an earlier epoch", "a vote and its mark in one write", "a bit for a slot that has left",
		"a read answered in a run", "a read left", "single query", "single no-vote", "a run of reads and proposals",
	} {
		if seen[what] < 20 {
			t.Errorf("the histories had %d cases of %q", seen[what], what)
		}
	}
}

const twinGroups = 3

type twinCluster struct {
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	seen    map[string]int
	nodes   []*twinNode
	network []twinPacket
	epochs  map[uint64]replica.Epoch // by stamp
	slots   int                      // the latest few are in use
	ids     replica.RequestID
	history []string
}

type twinNode struct {
	id     replica.NodeID
	boots  uint64
	groups [twinGroups]twins
	runs   map[replica.RunID]*replica.Run
}

// twins has the replica that gets runs at index 0.
type twins struct {
	replicas [2]*replica.Replica
	disks    [2]*memoryDisk
	flushing *[2]replica.Batch
}

// twinPacket is a message about a run if group is negative.
type twinPacket struct {
	from, to replica.NodeID
	group    int
	bytes    []byte
}

func newTwinCluster(t *testing.T, seed uint64, seen map[string]int) *twinCluster {
	c := &twinCluster{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), seen: seen, epochs: map[uint64]replica.Epoch{}, slots: 4}
	for id := range 3 + 2*replica.NodeID(seed%2) {
		c.nodes = append(c.nodes, &twinNode{id: id + 1})
	}
	for _, n := range c.nodes {
		c.restart(n, true, replica.Current)
		for group := range twinGroups {
			c.both(n, group, func(r *replica.Replica) { r.Permit(firstDisk) })
		}
	}
	for range 3 {
		c.heal()
	}
	return c
}

func (c *twinCluster) restart(n *twinNode, empty bool, evidence replica.Standing) {
	n.boots, n.runs = n.boots+1, map[replica.RunID]*replica.Run{}
	for group := range n.groups {
		cfg := replica.Config{Self: n.id, Boot: n.boots << bootShift, Disk: firstDisk, Reticent: true, Stamped: true}
		for i := range c.nodes { // each group seats the nodes in another order
			seat := (i + group) % len(c.nodes)
			if cfg.Holders[seat].Holder = c.nodes[i].id; c.nodes[i] == n {
				cfg.Seat = paxos.Seat(seat)
			}
		}
		g := &n.groups[group]
		for i := range g.replicas {
			if empty {
				g.disks[i] = &memoryDisk{records: map[string]paxos.Record{}}
			}
			cfg.Markers = g.disks[i].markers
			g.replicas[i], g.flushing = replica.Start(cfg, g.disks[i], g.disks[i].header, evidence), nil
		}
	}
}

// heal has all replicas pull from each other, and delivers and flushes everything.
func (c *twinCluster) heal() {
	for _, n := range c.nodes {
		for group := range twinGroups {
			c.both(n, group, func(r *replica.Replica) {
				r.Resume()
				for seat := range paxos.Seat(len(c.nodes)) {
					r.Pull(seat, false)
				}
			})
		}
	}
	for range 4 {
		for _, n := range c.nodes {
			for group := range twinGroups {
				c.flush(n, group)
				c.flush(n, group)
			}
		}
		sent := c.network
		c.network = nil
		for _, p := range sent {
			c.deliver(p)
		}
	}
}

func (c *twinCluster) slot() string { return fmt.Sprint("s/", c.slots-c.random.IntN(8), "/") }

func (c *twinCluster) proposal() (replica.RequestID, paxos.Proposal) {
	c.ids++
	return c.ids, paxos.Proposal{Owner: "o"[:c.ids%2], Key: fmt.Sprint("k", c.ids), Value: fmt.Sprint("v", c.ids), At: uint64(c.ids)}
}

func (c *twinCluster) step() {
	n, group, slot := c.nodes[c.random.IntN(len(c.nodes))], c.random.IntN(twinGroups), c.slot()
	on := func(name string, event func(r *replica.Replica)) {
		c.note("%d/%d: %s %s", n.id, group, name, slot)
		c.both(n, group, event)
	}
	switch draw := c.random.IntN(1000); {
	case draw < 400 && len(c.network) > 0:
		i := c.random.IntN(len(c.network))
		p, fate := c.network[i], c.random.IntN(20)
		if fate != 0 { // otherwise it comes again
			c.network = slices.Delete(c.network, i, i+1)
		}
		if fate != 1 {
			c.deliver(p)
		}
	case draw < 700:
		c.flush(n, group)
	case draw < 880:
		for group := range twinGroups {
			c.flush(n, group)
		}
	case draw < 920:
		c.slots += c.random.IntN(6)
		c.proposeRun(n)
	case draw < 922:
		seat := paxos.Seat(c.random.IntN(3))
		on("turn", func(r *replica.Replica) { r.NextTurn(seat, true) })
	case draw < 935:
		id, p := c.proposal()
		on("propose", func(r *replica.Replica) { r.Propose(id, slot, p) })
	case draw < 950:
		c.ids++
		on("read", func(r *replica.Replica) { r.Read(c.ids, slot) })
	case draw < 965:
		on("timeout", func(r *replica.Replica) { r.Timeout(slot) })
	case draw < 975:
		on("cancel", func(r *replica.Replica) {
			for id := range c.ids + 1 {
				r.Cancel(id, slot)
			}
		})
	case draw < 977:
		on("leave all", (*replica.Replica).LeaveRuns)
	case draw < 982:
		on("leave", func(r *replica.Replica) { r.LeaveRun(slot) })
	case draw < 984:
		on("close", func(r *replica.Replica) { r.Close(seal.Prefix(slot)) })
	case draw < 986:
		on("retire", func(r *replica.Replica) { r.Retire(seal.Prefix(slot)) })
	case draw < 988:
		on("park", func(r *replica.Replica) { r.Park() })
	case draw < 990:
		on("pause", (*replica.Replica).Pause)
	case draw < 992:
		homes := paxos.NewHomes(uint32(c.slots), nil, [paxos.MaxSeats]string{})
		for _, n := range c.nodes[:n.id] {
			c.both(n, group, func(r *replica.Replica) { r.Rehome(homes) })
		}
	case draw < 995:
		evidence := replica.Standing(c.random.IntN(3))
		c.note("%d: restart, %v", n.id, evidence)
		c.restart(n, evidence == replica.Behind, evidence)
	case draw < 997:
		on("pull", func(r *replica.Replica) { r.Pull(paxos.Seat(draw%2), false) })
	default:
		c.note("heal")
		c.heal()
	}
}

func (c *twinCluster) note(format string, args ...any) {
	c.history = append(c.history, fmt.Sprintf(format, args...))
}

func (c *twinCluster) both(n *twinNode, group int, event func(*replica.Replica)) {
	for _, r := range n.groups[group].replicas {
		event(r)
	}
	c.compare(n, nil)
}

func (c *twinCluster) proposeRun(n *twinNode) {
	var b replica.RunBuilder
	b.Begin(new(replica.Run), replica.RunID{Home: n.id, Boot: n.boots, Number: uint64(c.ids)}, nil, 5, 0)
	for range 12 {
		group, slot := c.random.IntN(twinGroups), c.slot()
		id, p := c.proposal()
		if g := &n.groups[group]; c.random.IntN(8) == 0 {
			if g.replicas[0].ReadInRun(&b, uint32(group), id, slot) {
				c.note("%d/%d: read %s in a run", n.id, group, slot)
				g.replicas[1].Read(id, slot)
				c.epochs[g.replicas[0].Epoch().Stamp()] = *g.replicas[0].Epoch()
			}
		} else if g.replicas[0].ProposeInRun(&b, uint32(group), replica.WithTLS, id, slot, p) {
			c.note("%d/%d: propose %s in a run", n.id, group, slot)
			g.replicas[1].Propose(id, slot, p)
			g.replicas[0].Pending().Ballots++
			c.epochs[g.replicas[0].Epoch().Stamp()] = *g.replicas[0].Epoch()
		}
	}
	run, message := b.End()
	if run == nil {
		return
	}
	if n.runs[run.ID] = run; run.Slots[0].Group() != run.Slots[len(run.Slots)-1].Group() {
		c.seen["a run of several groups"]++
	}
	if reads := run.Reads(); reads.Len() > 0 && reads.Len() < len(run.Slots) {
		c.seen["a run of reads and proposals"]++
	}
	c.compare(n, []byte(message))
}

func (c *twinCluster) flush(n *twinNode, group int) {
	g := &n.groups[group]
	if g.flushing == nil {
		if g.replicas[1].Urgency() != replica.Clean {
			c.note("%d/%d: begin flush", n.id, group)
			g.flushing = &[2]replica.Batch{g.replicas[0].BeginFlush(), g.replicas[1].BeginFlush()}
		}
		return
	}
	c.note("%d/%d: end flush", n.id, group)
	var writes [2]map[string]replica.Write
	for i, batch := range g.flushing {
		writes[i] = map[string]replica.Write{}
		for w := range batch.AllWrites {
			if _, twice := writes[i][w.Slot]; twice {
				c.fail("a batch writes %s twice", w.Slot)
			}
			writes[i][w.Slot] = w
		}
		for _, w := range batch.InRuns {
			want := w.Write()
			if w.IsNew() && w.Decides() {
				c.seen["a vote and its mark in one write"]++
			}
			if string(w.Append(nil)) != string(wire.AppendString(wire.AppendString(nil, want.Slot), string(want.Now.Append(nil)))) {
				c.fail("%+v is encoded as %q", want, w.Append(nil))
			}
		}
		g.disks[i].write(batch)
	}
	if !maps.Equal(writes[0], writes[1]) {
		c.fail("with runs a batch has %+v, and without %+v", writes[0], writes[1])
	}
	g.flushing = nil
	c.both(n, group, (*replica.Replica).EndFlush)
}

// slotsOf decodes a message about a run at a node, which keeps any run that is new to it.
func (c *twinCluster) slotsOf(n *twinNode, p twinPacket) (replica.Kind, []*replica.RunSlot) {
	if !replica.IsRun(p.bytes) {
		bits, err := replica.DecodeRunBits(p.from, p.to, p.bytes)
		if err != nil {
			c.fail("%v", err)
		}
		if run := n.runs[bits.Run]; run != nil {
			return bits.Kind, run.Select(nil, bits.Slots)
		}
		return bits.Kind, nil
	}
	run, err := replica.DecodeRun(p.from, p.bytes)
	if err != nil {
		c.fail("%v", err)
	}
	if n.runs[run.ID] == nil {
		n.runs[run.ID] = run
	}
	return replica.Accept, run.Select(nil, replica.AllSlots)
}

func (c *twinCluster) single(kind replica.Kind, p twinPacket, s *replica.RunSlot) replica.Message {
	epoch := c.epochs[s.Stamp()]
	return s.Single(kind, p.from, p.to, &epoch)
}

func (c *twinCluster) deliver(p twinPacket) {
	n := c.nodes[p.to-1]
	if p.group >= 0 {
		c.both(n, p.group, func(r *replica.Replica) {
			m, err := replica.DecodeMessage(p.from, p.to, p.bytes)
			if err != nil {
				c.fail("%v", err)
			}
			c.note("%d/%d: %s %s from %d", n.id, p.group, describe(m), m.Slot, p.from)
			r.Receive(&m)
		})
		return
	}
	kind, slots := c.slotsOf(n, p)
	for _, s := range slots {
		g, m := &n.groups[s.Group()], c.single(kind, p, s)
		c.note("%d/%d: %v %s from %d, in a run", n.id, s.Group(), kind, s.Name(), p.from)
		if !g.replicas[0].ReceiveInRun(kind, p.from, s) {
			if c.seen["single "+m.Kind.String()]++; m.Epoch != *g.replicas[0].Epoch() {
				c.seen["a single of an earlier epoch"]++
			}
			g.replicas[0].Receive(&m)
		}
		g.replicas[1].Receive(&m)
	}
	c.compare(n, nil)
}

// compare carries out a node's effects, and sends its new run if it has one.
func (c *twinCluster) compare(n *twinNode, run []byte) {
	var did [2][]string
	say := func(twin, group int, m replica.Message) {
		did[twin] = append(did[twin], fmt.Sprintf("%d: %s %s to %d, %x", group, describe(m), m.Slot, m.To, m.Append(nil)))
	}
	var bits []replica.RunBits
	for group, g := range n.groups {
		for twin, r := range g.replicas {
			effects := r.Effects()
			for _, sent := range effects.Messages {
				m := sent
				for m.To = range sent.Recipients {
					if say(twin, group, m); twin == 0 {
						c.network = append(c.network, twinPacket{n.id, m.To, group, m.Append(nil)})
					}
				}
			}
			for _, s := range effects.Runs.Decided {
				effects.Learned = append(slices.Clip(effects.Learned), replica.Entry{Slot: s.Name(), Record: paxos.Decision(s.Vote().Proposal)})
				c.seen["decided in a run "+placeOf(s)]++
			}
			c.seen["a bit for a slot that has left"] += len(slices.DeleteFunc(slices.Clone(effects.Runs.Marked), func(s *replica.RunSlot) bool { return slices.Contains(effects.Runs.Decided, s) }))
			for _, s := range effects.Runs.Left {
				if s.IsRead() {
					c.seen["a read left"]++
				} else {
					c.seen["left "+placeOf(s)]++
				}
			}
			for _, s := range effects.Runs.Answered {
				if effects.Answers = append(slices.Clip(effects.Answers), s.Answer()); s.IsRead() {
					c.seen["a read answered in a run"]++
				}
			}
			for _, entry := range effects.Learned {
				did[twin] = append(did[twin], fmt.Sprint(group, " learned ", entry))
			}
			for _, answer := range effects.Answers {
				did[twin] = append(did[twin], fmt.Sprint(group, " answered ", answer))
			}
			did[twin] = append(did[twin], fmt.Sprint(group, " ballots ", effects.Ballots))
			bits = effects.Runs.Gather(bits)
		}
		c.compareStates(g.replicas[0], g.replicas[1])
	}
	send := func(to replica.NodeID, message []byte) {
		p := twinPacket{n.id, to, -1, message}
		kind, slots := c.slotsOf(n, p)
		for _, s := range slots {
			say(0, int(s.Group()), c.single(kind, p, s))
		}
		c.network = append(c.network, p)
	}
	for _, other := range c.nodes {
		if other != n && run != nil {
			send(other.id, run)
		}
		for _, m := range bits {
			if m.Kind == replica.Mark && other != n || m.Kind == replica.Accepted && other.id == m.Run.Home {
				send(other.id, m.Append(nil))
			}
		}
	}
	slices.Sort(did[0])
	if slices.Sort(did[1]); !slices.Equal(did[0], did[1]) {
		c.fail("with runs node %d did\n%q\nand without\n%q", n.id, did[0], did[1])
	}
}

func placeOf(s *replica.RunSlot) string {
	if s.Request() != 0 {
		return "at the home"
	}
	return "elsewhere"
}

func (c *twinCluster) compareStates(a, b *replica.Replica) {
	if a.Header() != b.Header() || a.Urgency() != b.Urgency() || a.Gated() != b.Gated() || a.HasUnflushedRecords() != b.HasUnflushedRecords() {
		c.fail("the twins differ in their headers, or in what they have to flush")
	}
	slot := c.slot()
	ours, _ := a.Record(slot)
	theirs, _ := b.Record(slot)
	if ours != theirs || a.Open(slot) != b.Open(slot) || a.NeedsBallot(slot) != b.NeedsBallot(slot) {
		c.fail("%s is %+v with runs, and %+v without; open: %v and %v", slot, ours, theirs, a.Open(slot), b.Open(slot))
	}
}

func (c *twinCluster) fail(format string, args ...any) {
	for _, line := range c.history[max(len(c.history)-40, 0):] {
		c.t.Log(line)
	}
	c.t.Fatalf("seed %d: %s", c.seed, fmt.Sprintf(format, args...))
}

// Random histories seldom keep a vote under way for that long.
func TestASingleVoteCountsForASlotInARunOnlyInItsBallotAndFromAPresentIncarnation(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(*replica.Message)
		counts bool
	}{
		"a sound vote":           {func(*replica.Message) {}, true},
		"an earlier home ballot": {func(m *replica.Message) { m.Ballot.Era-- }, false},
		"an earlier incarnation": {func(m *replica.Message) { m.Epoch[m.Seat].Boot-- }, false},
	} {
		g := formGroup(t)
		g.tell("propose-in-run a x; deliver b; flush a b; deliver a")
		home := g.members[0]
		vote := home.run.Slots[0].Single(replica.Accepted, 3, 1, home.Epoch())
		c.spoil(&vote)
		home.Receive(&vote)
		effects := home.Effects()
		if won := len(effects.Answers)+len(effects.Runs.Answered) > 0; won != c.counts {
			t.Errorf("%s has decided the slot: %t", name, won)
		}
	}
}

// Those who voted when they were asked again may never have had the run.
func TestARoundThatHasAskedAgainSendsSingleMarks(t *testing.T) {
	g := formGroup(t)
	g.tell("propose-in-run a x; drop; timeout a; run a b c")
	if record, _ := g.members[1].Record(slot); !record.Decided {
		t.Errorf("b holds %+v", record)
	}
}
