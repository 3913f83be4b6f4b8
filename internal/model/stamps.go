package model

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Stamps, by which peers disprove a disk that was put back (package stamps). In a scenario that has them, each message travels behind
// its sender's greeting. A server sends a greeting only when it has changed, and relies on the order within a connection.

// stamping is a node's account of its stamps, which outlasts its disks and processes.
type stamping struct {
	// disks and nonces count those that it has drawn.
	disks, nonces uint8
	// wentBack is set once the node has been put back to its snapshot.
	wentBack bool
}

const (
	stampSaves    = "saves of stamps"
	putBacks      = "machines put back"
	goalDisproved = "a disk disproved"
	goalRestamped = "a second stamp given"
	honestDisk    = "no honest disk condemned"

	saveStamps      = "save the stamps"
	greetOthers     = "greet the others"
	backAndReboot   = "go back to the snapshot, and reboot"
	backWithCounter = "go back to the snapshot, with its rollback counter"
	backWithMemory  = "resume the snapshot of the memory"

	// greetedPacket goes on with a greeting, and then with the message, if there is one.
	greetedPacket packet = "\xff\xffgreeted"
)

func (s *Scenario) stamped() bool { return s.Stamps+s.PutBack > 0 }

// disproved is a node's finding that its disk was put back, which is true if that disk has forgotten unnoticed.
type disproved struct{ forgot bool }

func (disproved) String() string { return "is shown a stamp that it does not remember" }

func (e disproved) judge(id int) error {
	if !e.forgot {
		return broken(honestDisk, "%s takes its disk for put back, though that has all that it has synced since it was last found behind", nodeName(id))
	}
	return nil
}

// openStamps begins a process's keeper, as the store does when it opens.
func (n *node) openStamps(evidence replica.Standing) {
	if !n.group.stamped() {
		return
	}
	saved := &n.disk.durable
	book := saved.readBook()
	if saved.book == "" || evidence == replica.Behind {
		n.stamping.disks++
		book = book.Renewed(uint64(n.stamping.disks))
		saved.book, saved.forgot = string(book.Append(nil)), false
	}
	n.keeper = stamps.Start(book)
}

func (im *image) readBook() (book stamps.Book) {
	if r := wire.NewReader([]byte(im.book)); im.book != "" {
		book = stamps.ReadBook(&r)
	}
	return book
}

func (n *node) peers() (ids []uint32) {
	for id := range n.group.nodes() {
		if id != n.id {
			ids = append(ids, nodeID(id))
		}
	}
	return ids
}

func (n *node) offerStamps(offer offer) {
	g := n.group
	if g.Stamps > 0 || g.PutBack > 0 && !n.formed {
		n.offerSaving(offer)
		offer(greetOthers, "", n.greetOthers)
	} else if g.Export && g.PutBack > 0 {
		offer(greetOthers, "", n.greetOthers) // which answers a roll call
	}
	if n.id >= g.PutBack || n.stamping.wentBack || !n.holdsRecord() {
		return
	}
	goBack := func(name string, restart func()) {
		offer(name, putBacks, func(env *check.Env) {
			env.Observe(doomed{})
			n.stamping.wentBack, n.shown = true, true
			restart()
			n.disk.durable.forgot = true
		})
	}
	goBack(backAndReboot, func() { n.putBack(g.images[n.id], replica.Unknown) })
	if g.Memory {
		goBack(backWithCounter, func() { n.putBack(g.images[n.id], replica.Current) })
		goBack(backWithMemory, func() {
			was := *n
			*n = node{group: g, id: n.id}
			n.form(g.formation[n.id][:g.imagedAt[n.id]])
			n.proposed, n.reads, n.unrecorded = was.proposed, was.reads, was.unrecorded
			n.stamping, n.boots, n.shown, n.formed = was.stamping, was.boots, true, true
		})
	}
}

// offerSaving lets a save reach the disk, or not, at any time before the process hears that it has ended.
func (n *node) offerSaving(offer offer) {
	if n.saving == nil {
		if _, news := new(*n.keeper).Next(n.peers(), 0); news {
			offer(saveStamps, stampSaves, n.saveStamps)
		}
		return
	}
	offer("let the stamps reach the disk", "", func(*check.Env) { n.landStamps() })
	offer("end the save of the stamps", "", n.endSave)
}

func (n *node) saveStamps(env *check.Env) {
	n.stamping.nonces++
	book, _ := n.keeper.Next(n.peers(), uint32(n.stamping.nonces))
	if n.saving = &book; n.group.Prompt || n.group.PutBack > 0 {
		n.endSave(env)
	}
}

func (n *node) landStamps() {
	if n.disk.durable.book = string(n.saving.Append(nil)); n.disk.flushing != nil {
		flushing := *n.disk.flushing
		flushing.book = n.disk.durable.book
		n.disk.flushing = &flushing
	}
}

func (n *node) endSave(env *check.Env) {
	n.landStamps()
	n.keeper.Saved(*n.saving)
	if slices.ContainsFunc(n.peers(), func(id uint32) bool { return n.saving.Greeting(id).Given.Number > 1 }) {
		env.Reach(goalRestamped)
	}
	n.saving = nil
}

func (n *node) greetOthers(env *check.Env) {
	for _, id := range n.peers() {
		env.Send(int(id)-1, n.greeted(id, ""))
	}
}

// greeted puts a message behind the node's greeting, if the scenario has stamps.
func (n *node) greeted(to replica.NodeID, p packet) packet {
	if !n.group.stamped() {
		return p
	}
	return greetedPacket + packet(n.keeper.Book().Greeting(to).Append(nil)) + p
}

// split returns a packet's greeting, if it has one, and the rest.
func (p packet) split() (greeting stamps.Greeting, rest packet, ok bool) {
	body, ok := strings.CutPrefix(string(p), string(greetedPacket))
	if !ok {
		return greeting, p, false
	}
	r := wire.NewReader([]byte(body))
	greeting = stamps.ReadGreeting(&r)
	return greeting, packet(body[len(body)-r.Len():]), true
}

// bare returns the bytes of a message without its greeting.
func bare(message any) []byte {
	p, _ := message.(packet) // one about a run is no single message
	_, rest, _ := p.split()
	return []byte(rest)
}

// admit takes in a packet's greeting, and returns the message behind it, if that is to be delivered.
func (n *node) admit(env *check.Env, from int, p packet) packet {
	greeting, rest, ok := p.split()
	if !ok {
		return p
	}
	finding := n.keeper.Hear(nodeID(from), greeting)
	n.forgetGreetings()
	switch finding {
	case stamps.Sound:
		if n.callsRoll() {
			n.answered |= 1 << from
		}
		return rest
	case stamps.Disproved:
		if env.Observe(disproved{n.disk.durable.forgot}); n.disk.durable.forgot { // or else the monitor ends the run
			env.Reach(goalDisproved)
			n.handle(env, func() { n.restart(replica.Behind) })
		}
	case stamps.Stale:
	}
	return ""
}

// forgetGreetings drops what the keeper has heard if it will never be saved, since that would only multiply the states.
func (n *node) forgetGreetings() {
	if n.formed && n.group.Stamps == 0 {
		n.keeper = stamps.Start(n.keeper.Book())
	}
}

// greetingText describes a packet that has a greeting, and is empty for any other.
func (p packet) greetingText() string {
	greeting, rest, ok := p.split()
	if !ok {
		return ""
	}
	text := func(s stamps.Stamp) string { return fmt.Sprintf("%d/%d/%d", s.Disk, s.Number, s.Nonce) }
	words := "gave stamp " + text(greeting.Given)
	for _, held := range greeting.Held {
		if held != (stamps.Stamp{}) {
			words += ", holds stamp " + text(held)
		}
	}
	if rest == "" {
		return "greeting: " + words
	}
	return rest.String() + " (" + words + ")"
}

// witnessSnapshots takes a formed group to where a search with PutBack begins. The first nodes are imaged, when the others hold their first
// stamps and they know it. Then each gives a second stamp to each of the others, and to none of its like.
func (g *group) witnessSnapshots(nodes []*node, steps [][]func(*node), do func(id int, step func(*node) check.Effects) []check.Message) {
	greet := func(from int, reaches func(to int) bool) {
		for _, m := range do(from, func(n *node) check.Effects { return check.Act(n, from, greetOthers) }) {
			if m.To < g.Replicas && reaches(m.To) {
				do(m.To, func(n *node) check.Effects { return check.Deliver(n, m) })
			}
		}
	}
	round := func(ids ...int) {
		for _, id := range ids {
			do(id, func(n *node) check.Effects { return check.Act(n, id, saveStamps) })
			greet(id, func(to int) bool { return to < g.PutBack != (id < g.PutBack) })
		}
	}
	var all []int
	for id := range g.Replicas {
		all = append(all, id)
	}
	round(all...)
	for id := range g.PutBack {
		g.images[id], g.imagedAt[id] = nodes[id].disk.durable, len(steps[id])
	}
	round(all...)
	if !g.WentBack {
		return
	}
	proposal := "propose " + slotNames[0] + " = " + proposalText(g.proposal(0, 0, 0))
	for sent := do(0, func(n *node) check.Effects { return check.Act(n, 0, proposal) }); len(sent) > 0; sent = sent[1:] {
		if m := sent[0]; m.To <= g.Replicas/2 {
			sent = append(sent, do(m.To, func(n *node) check.Effects { return check.Deliver(n, m) })...)
		}
	}
	if record := nodes[0].disk.durable.records[0]; record.Decided {
		g.decidedBefore = record.Proposal
	}
	way := map[bool]string{false: backAndReboot, true: backWithCounter}[g.Memory]
	for id := range g.PutBack {
		if g.Memory && id > 0 { // to resume is to repeat the formation, so this is left until that is complete
			steps[id] = append(steps[id], func(n *node) { check.Act(n, id, backWithMemory) })
		} else {
			do(id, func(n *node) check.Effects { return check.Act(n, id, way) })
		}
	}
}

func (s *Scenario) validateStamps() error {
	switch {
	case s.stamped() && (s.Recovery || s.Steps || s.Tables):
		return errors.New("stamps and put-back cannot go with recovery, steps or tables")
	case s.PutBack == 0 && (s.Memory || s.WentBack):
		return errors.New("with-memory and went-back need put-back")
	case (s.PutBack > 1 && s.Replicas == 5 || s.PutBack > 0 && s.Move) && !s.Introductions:
		return errors.New("put-back needs introductions for more than one of five, and with move")
	case s.OnlyStamps && (s.Stamps < 3 || s.PutBack > 0 || s.Forming || s.Progress):
		return errors.New("only-stamps needs three stamps or more, and cannot go with put-back, forming or progress")
	case s.PutBack == 0:
	case s.WentBack && (!s.Prompt || s.Move || s.Rehome || s.PutBack > s.Replicas/2+1):
		return errors.New("went-back needs prompt, and cannot go with move, rehome, or more than a bare majority")
	case s.WentBack && (s.HomeAway || s.Floor || s.Conflict):
		return errors.New("went-back begins with a decision in the home's ballot, so it cannot go with home-away, floor or conflict")
	case s.PutBack >= s.Replicas:
		return errors.New("put-back must leave a survivor")
	case s.Crossing:
		return errors.New("put-back cannot go with crossing: the second new holder would vote with a disk against which it holds no proof")
	case s.Forming || s.Progress || s.AllEmptied || s.DiskLosses+s.Spares+s.Lost+s.Parked > 0:
		return errors.New("put-back cannot go with forming, progress or parked, nor with a disk loss, all-emptied, a spare or a lost machine, which could take the proof away")
	case s.PutBack > s.Replicas/2 && (s.Memory || s.Trusted || s.Vouches):
		return errors.New("a majority that is put back cannot go with with-memory, trusted or vouches: it would decide without asking a survivor")
	case s.Memory && s.PutBack > 1 && !s.WentBack:
		return errors.New("with-memory needs went-back for more than one node: until then one of them would count the other, against which it holds no proof")
	}
	return nil
}
