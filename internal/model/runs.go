package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// With Scenario.Runs, the first seat is the home of every slot, and proposes in runs (replica/run.go). Any node reads in runs. A run here has slots
// of one group. Replicas of different groups share nothing but the bits of one message, and a test of package replica covers that.

const (
	runs = "runs"

	goalRunDecided = "a slot decided in its run"
	goalRunMarked  = "a slot marked in its run"
	goalRunLeft    = "a slot left its run"
	goalRunPartly  = "votes for a part of a run"
	goalRunRead    = "a read answered in its run"
)

// runPacket is a message about a run. Its receiver decodes only the message. The rest lets lemmas and traces show the single
// messages that it stands for, and stands in for the epochs that a server remembers by their stamps.
type runPacket struct {
	message  string
	from, to replica.NodeID
	run      runSource
	// greeting is used with stamps.
	greeting packet
}

// behindGreeting stands for the message behind the greeting of a runPacket.
const behindGreeting packet = "run"

// runSource is a run as its home sent it.
type runSource struct {
	home    replica.NodeID
	message string
	epoch   replica.Epoch
}

// knownRun is a run that a process has sent or received.
type knownRun struct {
	*replica.Run
	source runSource
}

func (s *runSource) decode() *replica.Run {
	run, err := replica.DecodeRun(s.home, []byte(s.message))
	if err != nil {
		panic(fmt.Sprintf("a run does not decode: %v", err))
	}
	return run
}

// bits decodes the message. A run counts as the Accept of every slot.
func (p *runPacket) bits() replica.RunBits {
	if replica.IsRun([]byte(p.message)) {
		return replica.RunBits{Kind: replica.Accept, Run: p.run.decode().ID, Slots: replica.AllSlots}
	}
	bits, err := replica.DecodeRunBits(p.from, p.to, []byte(p.message))
	if err != nil {
		panic(fmt.Sprintf("the bits of a run do not decode: %v", err))
	}
	return bits
}

// singles returns the messages that the packet stands for.
func (p *runPacket) singles() (messages []replica.Message) {
	bits := p.bits()
	for _, s := range p.run.decode().Select(nil, bits.Slots) {
		messages = append(messages, s.Single(bits.Kind, p.from, p.to, &p.run.epoch))
	}
	return messages
}

func (p runPacket) String() string {
	var texts, all []string
	for _, m := range p.singles() {
		texts = append(texts, packet(m.Append(nil)).String())
	}
	run := p.run.decode()
	if bits := p.bits(); bits.Kind != replica.Accept && bits.Slots.Len() != len(texts) {
		texts = append(texts, fmt.Sprintf("bits beyond the run, %b", bits.Slots))
	}
	for i := range run.Slots {
		if s := &run.Slots[i]; s.IsRead() {
			all = append(all, "read "+s.Name())
		} else {
			all = append(all, proposalText(s.Vote().Proposal))
		}
	}
	if greeting, ok := strings.CutSuffix(string(p.greeting), string(behindGreeting)); ok && greeting != "" {
		texts = append(texts, packet(greeting).String())
	}
	return fmt.Sprintf("run %d of boot %s (%s): %s", run.ID.Number, bootText(run.ID.Boot), strings.Join(all, ", "), strings.Join(texts, "; "))
}

// proposesInRuns reports whether a node's clients are served by runs.
func (s *Scenario) proposesInRuns(id int) bool { return s.Runs && s.isHome(id) && s.mayPropose(id) }

// runBudgets returns how many runs and how many single proposals let every proposer have its ballot. One home may have a second run.
func (s *Scenario) runBudgets() (inRuns, single int) {
	for id := range s.Replicas {
		inRuns += once(s.proposesInRuns(id))
		single += once(s.mayPropose(id) && !s.proposesInRuns(id))
	}
	return min(inRuns, s.Proposers) + once(s.Slots > 1) + once(s.Move) - once(s.WentBack), min(single, s.Proposers)
}

// offerRuns lets a home propose for its next few slots at once, and lets any node forget a run.
func (n *node) offerRuns(offer offer) {
	var slots []int
	var texts []string
	for i, slot := range n.group.slots() {
		if n.proposed[i] == 0 && n.group.proposesInRuns(n.id) {
			slots, texts = append(slots, i), append(texts, slot+" = "+proposalText(n.group.proposal(n.id, i, 0)))
			together := slots
			offer("propose "+strings.Join(texts, " and "), runs, func(env *check.Env) { n.propose(env, together...) })
		}
	}
	for i, known := range n.runs {
		offer(fmt.Sprintf("forget run %d of %s in boot %s", known.ID.Number, nodeName(int(known.ID.Home)-1), bootText(known.ID.Boot)), cancels, func(*check.Env) {
			for i := range known.Slots {
				n.replica.LeaveRun(known.Slots[i].Name())
			}
			n.runs = slices.Delete(n.runs, i, i+1)
		})
	}
}

// propose makes the node's next proposal for each of some slots. Like a server, it puts as many as it can in one run.
func (n *node) propose(env *check.Env, slots ...int) {
	b := n.beginRun(len(slots))
	for _, i := range slots {
		slot, p := slotNames[i], n.group.proposal(n.id, i, n.proposed[i])
		n.proposed[i]++
		if id := n.open(request{slot: slot, proposal: p}); n.group.Runs && n.replica.ProposeInRun(b, 0, replica.WithTLS, id, slot, p) {
			n.timers[i] = n.group.Progress
		} else {
			n.replica.Propose(id, slot, p)
		}
	}
	n.endRun(env, b)
}

// read begins a read of a slot, in a run if it can.
func (n *node) read(env *check.Env, i int) {
	b, slot := n.beginRun(1), slotNames[i]
	n.reads++
	env.Observe(readBegan{slot, n.reads})
	if id := n.open(request{slot: slot, read: n.reads}); n.group.Runs && n.replica.ReadInRun(b, 0, id, slot) {
		n.timers[i] = n.group.Progress
	} else {
		n.replica.Read(id, slot)
	}
	n.endRun(env, b)
}

func (n *node) beginRun(slots int) *replica.RunBuilder {
	b := new(replica.RunBuilder)
	b.Begin(new(replica.Run), replica.RunID{Home: nodeID(n.id), Boot: bootID(n.boots), Number: uint64(n.lastID) + 1}, nil, slots, 0)
	return b
}

func (n *node) endRun(env *check.Env, b *replica.RunBuilder) {
	if run, message := b.End(); run != nil {
		source := runSource{run.ID.Home, message, *n.replica.Epoch()}
		noteTurn(env, run.Slots[0].Vote().Voted.Turn)
		n.keepRun(knownRun{run, source})
		n.sendRun(env, source, message, replica.Others)
	}
}

func (n *node) findRun(id replica.RunID) (int, bool) {
	return slices.BinarySearchFunc(n.runs, id, func(known knownRun, id replica.RunID) int {
		return cmp.Or(cmp.Compare(known.ID.Home, id.Home), cmp.Compare(known.ID.Boot, id.Boot), cmp.Compare(known.ID.Number, id.Number))
	})
}

func (n *node) keepRun(known knownRun) {
	i, _ := n.findRun(known.ID)
	n.runs = slices.Insert(n.runs, i, known)
}

func (n *node) sendRun(env *check.Env, source runSource, message string, to replica.NodeID) {
	addressed := replica.Message{From: nodeID(n.id), To: to, Epoch: source.epoch}
	for to := range addressed.Recipients {
		env.Send(int(to)-1, runPacket{message, addressed.From, to, source, n.greeted(to, behindGreeting)})
	}
}

// receiveRun ignores a run that the process has, and the bits of one that it lacks. Like a server, it does not keep a run of reads.
func (n *node) receiveRun(env *check.Env, p runPacket) {
	if n.idle || n.group.waits() && !n.calm && n.savingHeader() || n.admit(env, int(p.from)-1, p.greeting) != behindGreeting {
		return
	}
	bits := p.bits()
	i, known := n.findRun(bits.Run)
	if known == (bits.Kind == replica.Accept) {
		return
	}
	if !known {
		n.keepRun(knownRun{p.run.decode(), p.run})
	}
	run := n.runs[i]
	if !known && run.Slots[0].IsRead() {
		defer func() { n.runs = slices.Delete(n.runs, i, i+1) }()
	}
	n.handle(env, func() {
		for _, s := range run.Select(nil, bits.Slots) {
			if !n.replica.ReceiveInRun(bits.Kind, p.from, s) {
				m := s.Single(bits.Kind, p.from, p.to, &run.source.epoch)
				n.replica.Receive(&m)
			}
		}
	})
}

// applyRuns carries out the effects of the slots in runs.
func (n *node) applyRuns(env *check.Env, effects *replica.RunEffects) {
	for _, s := range effects.Decided {
		if env.Observe(learned{s.Name(), s.Vote().Proposal}); s.Request() != 0 {
			env.Reach(goalRunDecided)
		} else {
			env.Reach(goalRunMarked)
		}
	}
	for _, s := range effects.Answered {
		if n.answer(env, n.close(s.Request()), s.Answer()); s.IsRead() {
			env.Reach(goalRunRead)
		}
	}
	if len(effects.Left) > 0 {
		env.Reach(goalRunLeft)
	}
	for _, bits := range effects.Gather(nil) {
		i, known := n.findRun(bits.Run)
		if !known && bits.Kind == replica.Mark {
			continue // they are lost, as in a server
		} else if !known {
			panic("a replica has kept a slot in a run that its node has forgotten")
		}
		to := replica.Others
		if bits.Kind == replica.Accepted {
			if to = bits.Run.Home; bits.Slots.Len() < len(n.runs[i].Slots) {
				env.Reach(goalRunPartly)
			}
		}
		n.sendRun(env, n.runs[i].source, string(bits.Append(nil)), to)
	}
}
