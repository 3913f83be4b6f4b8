// Package model is one group of real replicas as the checker sees it.
//
// It holds no protocol of its own. Each node is a replica.Replica with a disk in
// memory, and every message passes through the codec that peers use. The model
// adds only what surrounds a replica in a server: clients, timers, the flusher
// and faults, each as an action that may come at any moment.
package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Scenario bounds what may happen. Counts are totals over all nodes.
type Scenario struct {
	Replicas int
	// Proposers replicas, starting with the first slot's home, each propose a
	// value of their own, with a ballot of their own. A second slot adds a proposal.
	Proposers int
	Slots     int // 0 means 1
	// Retries are timeouts and further proposals, each of which may begin a ballot.
	Retries int
	Reads   int
	Cancels int
	// Crashes lose a process and its unflushed writes. It restarts knowing that
	// its disk is current. After Reboots it does not know.
	Crashes int
	Reboots int
	// DiskLosses empty a disk, or put it back to any earlier flush.
	DiskLosses int
	// LaterLosses each follow the catch-up of a disk that was lost, so DiskLosses bounds those that have forgotten at one moment.
	// Spares are then among the later losses. With Snapshots one strikes the first node, which goes to a spare machine if there
	// is one, and otherwise back to a snapshot from between a reboot and its catch-up.
	LaterLosses int
	// Spares are nodes that go to a spare machine, with an empty or a copied disk, and may go back to their first.
	// With Move, only the holders of the seat that moves do so.
	Spares int
	// Copies are restarts on a copy of the disk, which lacks nothing and yet is known to be a copy.
	// With Snapshots, only the latest holder of the first seat does so.
	Copies int
	// Parks stop a replica's vote, until it reboots or resumes.
	Parks int
	// Parked are the last nodes, which have parked and rebooted before the search begins. With Snapshots they go back to that.
	Parked int
	// Lost are the first nodes, which an operator may declare lost. With Redirect, one of them is the first new holder.
	Lost int
	// Stamps are saves of a node's stamps. Without them and PutBack, nodes have no stamps.
	Stamps int
	// PutBack are the first nodes, which may be a majority. Each may go back to a snapshot against which the others hold proof.
	PutBack int
	// StandIns are turns, in which the first slot's home is passed over or takes its slots back. The proposers then follow that slot's order.
	StandIns int
	// Passed narrows StandIns: so many seats of the first slot's order were passed over before the search, and stay so. The
	// proposers and the turns begin after them, which brings the last seats within reach.
	Passed int
	// Repairs are pulls by a replica that votes.
	Repairs int
	// ReadErrors make a disk fail to read a record.
	ReadErrors int

	// The switches below are off by default, but for Runs and Renewal in a check with bounds. The ladder gives them where they matter.
	// Most widen the search. Each of those gains the bugs of what it names, and is off since it multiplies the states. Give it after
	// a change to that part of the core. Those that narrow it say so. They gain time, and are off since "safe" then says less. Give one only if the
	// search does not end without it. No gain was measured by itself unless a figure is given. Each names its entry in journal/,
	// or says "no entry".

	// Each gives every proposer its own Retries.
	// At 5 x 3 that took a search since retired 542 minutes of processor (choosing-the-search.md).
	Each bool
	// Move adds a node that takes over the first seat, while the old holder lives on.
	// See finding-deep-bugs.md.
	Move bool
	// Steps makes that node a learner, and moves the seat by the rules of package moves. Without it the seat is granted from the start.
	// See moving-a-seat.md.
	Steps bool
	// Back lets the seat move on from that node to its old holder.
	// See moving-a-seat.md.
	Back bool
	// Claimed narrows Move: that node has claimed the seat before the search begins, and nobody has heard of that yet.
	// See bugs/calms-during-a-move.md.
	Claimed bool
	// Redirect adds a further node, to which a later map gives that seat, while the first new holder lives on.
	// See bugs/hand-over-stalled-groups.md.
	Redirect bool
	// Crossing adds a further node, which takes over the second seat at the same time.
	// See bugs/hand-over-stalled-groups.md.
	Crossing bool
	// Unfit lets a new holder that has yet to claim take any one seat for unfit, from any moment to any other.
	// See two-machines-under-one-name.md.
	Unfit bool
	// Rehome starts with the second seat as the slots' home. Each process may learn, at any time,
	// of a map under which they are at their usual homes.
	// See regions.md.
	Rehome bool
	// HomeAway narrows StandIns: the first slot's home proposes nothing, so that two proposers show a stand-in's own stand-in.
	// With three proposers that proof had not ended in 30 minutes of processor (stand-ins.md).
	HomeAway bool
	// LastHome makes the last seat the home of every slot. Without it the first slot's home is seat 0, which hides a mistake in a seat's number.
	// See bugs/the-ladder-missed-three-kinds.md.
	LastHome bool
	// Runs makes the first seat the home of every slot. It proposes for one or several at once, in runs.
	// See runs.md.
	Runs bool
	// Forming starts from empty disks, instead of from a group that has formed.
	// No entry.
	Forming bool
	// AllEmptied lets every machine be replaced, once, by one with an empty disk. The permits to form the group may come at any time.
	// See founding.md.
	AllEmptied bool
	// Recovery starts from the disks that "verdict recover" has left, before any replica has merged the survivors.
	// See offline-recovery.md.
	Recovery bool
	// OldVotes leaves votes of the old cluster on those disks, of which the highest must win.
	// See offline-recovery.md.
	OldVotes bool
	// Renewal lets a home that has restarted copy, claim an incarnation and copy again,
	// which earns it a new home ballot.
	// The one real bug of fences needs it (proof-by-cases.md).
	Renewal bool
	// Vouches lets an operator vouch, truthfully, for a disk after a reboot.
	// No entry.
	Vouches bool
	// Trusted starts every node with an operator's standing word for its disk.
	// See bugs/trust-missed-a-hand-over.md.
	Trusted bool
	// Reticent has a disk that counts for nothing withhold its claim until it can catch up, and a new holder give notice, as in a server. Without it a claim may show at any time.
	// See bugs/boot-without-volumes.md.
	Reticent bool
	// Snapshots narrows DiskLosses to the last nodes. Each goes back to the start of the search, once and unnoticed.
	// See whom-a-catch-up-waits-for.md.
	Snapshots bool
	// Memory lets a snapshot of PutBack have the rollback counter too, or the running process.
	// See stamps.md.
	Memory bool
	// Introductions has the sources of a catch-up meet each other, as in a server. Without it they count at once, which only adds runs,
	// some of them unsafe beside PutBack.
	// See stamps.md.
	Introductions bool
	// WentBack narrows PutBack: before the search begins, a bare majority has decided and those nodes have gone back. Only the first catches up.
	// Without it a proof for three of five had not ended in 16 minutes of processor (stamps.md).
	WentBack bool
	// OnlyStamps narrows Stamps: nodes greet each other, but nobody proposes or copies.
	// With either, a proof of three saves had not ended in a minute (stamps.md).
	OnlyStamps bool
	// Resumed narrows Parked: those nodes vote again before the search begins, and as few others as possible know of that.
	// With Snapshots, each goes back to its last disk that said it was parked, or with Vouches or Sponsored to its first. See parking.md.
	Resumed bool
	// Sponsored has those that park name two sponsors. Those that are Parked name the first node and the last other one, and
	// are restarted instead of rebooted.
	Sponsored bool
	// Overlap keeps both machines of a node running, and lets its address pass back and forth between them.
	// See two-machines-under-one-name.md.
	Overlap bool
	// Spared narrows Spares: the first node has gone to a spare machine before the search begins, and votes there.
	// See two-machines-under-one-name.md.
	Spared bool
	// Reseated starts a spare machine under a later map, by which the node's seat has left it and come back.
	// See two-machines-under-one-name.md.
	Reseated bool
	// Export lets an export look at the disks at any time.
	// See a-complete-export.md.
	Export bool
	// Seal lets the first slot be sealed at any time. A sweep that has a vote to finish spends one of the Retries.
	// See sealing-and-retiring.md.
	Seal bool
	// TwoSpans lets a replica close another span too, which holds no slot and must not count for the first.
	// See bugs/ladder-lacked-pairs.md.
	TwoSpans bool
	// Floor starts with a floor on a majority of the disks, and on one of them a vote from below it.
	// See bugs/ladder-lacked-pairs.md.
	Floor bool
	// Conflict starts with a majority that knows the first slot to have been decided twice.
	// See bugs/ladder-lacked-pairs.md.
	Conflict bool
	// Retire lets a majority of the replicas retire the first slot at any time, and each that hears of it delete the record.
	// See sealing-and-retiring.md.
	Retire bool
	// Hurried delivers messages even to a replica that is flushing a new epoch or
	// standing. All its replies then pile up, which makes a search several times larger.
	// With AnyBoot, one proof was far from its end at 1.7 million local states (proof-by-cases.md).
	Hurried bool
	// AnyBoot lets the process after a disk loss have a boot id above or below all
	// earlier ones. That decides whether its first claim fences its forgotten incarnation.
	// See finding-deep-bugs.md.
	AnyBoot bool
	// Anywhere lets the proposers be any of the nodes.
	// No entry.
	Anywhere bool
	// OneReader narrows Reads to the last node.
	// No entry.
	OneReader bool
	// Twins gives rival proposals the same value, which may be empty, or the same
	// key. A third proposer retries for the first.
	// See finding-deep-bugs.md.
	Twins bool
	// Owners makes twins differ in their identities, where they would in their keys.
	// See bugs/ladder-lacked-pairs.md.
	Owners bool
	// Paged copies a record at a time, with real cursors, summaries and probes, from a
	// disk that may show a batch before it is durable.
	// No entry.
	Paged bool
	// Tables has a replica that does not vote put copied records straight on its disk, wherever the core allows it.
	// See shipping-tables.md.
	Tables bool
	// Prompt flushes every write in the step that makes it. That hides the bugs of
	// the flush gate, and so proves less, but brings long catch-ups within reach.
	// It narrows the search: a renewal at five replicas is proved only with it and Wipes (proof-by-cases.md).
	Prompt bool
	// Wipes narrows DiskLosses to disks that are emptied, and known to be.
	// See proof-by-cases.md.
	Wipes bool
	// Restarted restarts every replica but a slot's home before the search begins. Their crashes then
	// lead back to known states, but nothing is proved of what they do in their first process.
	// That narrows 5 x 2 with two crashes from 16 s to 8 (finding-deep-bugs.md).
	Restarted bool
	// NoJoins leaves out the rival proposal that may otherwise join each open round.
	// Beside Restarted, that narrows the same search from 8 s to 7 (finding-deep-bugs.md).
	NoJoins bool
	// Progress lets the faults stop at any moment, and requires answers in time.
	// See checking-progress.md.
	Progress bool
}

// Setting is a field of a Scenario, by the name that it has in a system's name
// and on the command line. Either Count or Flag is set.
type Setting struct {
	Name, Help string
	Count      *int
	Flag       *bool
}

// Settings returns the fields of s.
func (s *Scenario) Settings() []Setting {
	return []Setting{
		{Name: "replicas", Count: &s.Replicas, Help: "size of the group: 3 or 5"},
		{Name: "proposers", Count: &s.Proposers, Help: "replicas that compete, each with a ballot of its own"},
		{Name: "slots", Count: &s.Slots, Help: "slots, which share flushes: 1 or 2, and with runs 3"},
		{Name: "retries", Count: &s.Retries, Help: "timeouts and further proposals, each of which may begin a ballot"},
		{Name: "reads", Count: &s.Reads, Help: "reads, at any replica"},
		{Name: "cancels", Count: &s.Cancels, Help: "requests that their caller gives up"},
		{Name: "crashes", Count: &s.Crashes, Help: "crashes, which lose unflushed writes"},
		{Name: "reboots", Count: &s.Reboots, Help: "crashes after which nothing shows that the disk is current"},
		{Name: "disk-losses", Count: &s.DiskLosses, Help: "disks emptied, or put back to any earlier flush"},
		{Name: "later-losses", Count: &s.LaterLosses, Help: "further disk losses, each once an earlier one has caught up"},
		{Name: "spares", Count: &s.Spares, Help: "nodes that go to a spare machine, and may go back to their first"},
		{Name: "copies", Count: &s.Copies, Help: "restarts on a whole copy of the disk, which counts as behind"},
		{Name: "parks", Count: &s.Parks, Help: "replicas that park, and then reboot or resume"},
		{Name: "parked", Count: &s.Parked, Help: "start with this many of the last nodes parked and rebooted, which is cheaper"},
		{Name: "lost", Count: &s.Lost, Help: "nodes that an operator may declare lost, though they live on"},
		{Name: "stamps", Count: &s.Stamps, Help: "saves of the stamps by which peers disprove a disk that was put back"},
		{Name: "put-back", Count: &s.PutBack, Help: "this many of the first nodes may go back to a snapshot, against which the others hold proof"},
		{Name: "stand-ins", Count: &s.StandIns, Help: "turns, in which a seat's slots pass to the next seats without a new map, or back"},
		{Name: "passed", Count: &s.Passed, Help: "with stand-ins: this many seats are passed over from the start, and the next ones propose"},
		{Name: "repairs", Count: &s.Repairs, Help: "background copies by a voting replica"},
		{Name: "read-errors", Count: &s.ReadErrors, Help: "failures to read a record from the disk"},
		{Name: "each", Flag: &s.Each, Help: "give each proposer that many retries, rather than all of them together"},
		{Name: "move", Flag: &s.Move, Help: "a new node takes over a seat, while the old holder lives on"},
		{Name: "steps", Flag: &s.Steps, Help: "with move: the new node begins as a learner, may be removed, and each step is decided"},
		{Name: "back", Flag: &s.Back, Help: "with steps: once the new node is removed, the seat moves on to its old holder"},
		{Name: "claimed", Flag: &s.Claimed, Help: "with move: start just after the new holder's claim, which is cheaper"},
		{Name: "redirect", Flag: &s.Redirect, Help: "with move: a later map sends the seat to yet another node"},
		{Name: "crossing", Flag: &s.Crossing, Help: "with move: a second seat changes hands at the same time"},
		{Name: "unfit", Flag: &s.Unfit, Help: "with move: before its claim, the new holder may be told not to count a seat"},
		{Name: "rehome", Flag: &s.Rehome, Help: "a new map gives the slot another home, and each node learns of it in its own time"},
		{Name: "home-away", Flag: &s.HomeAway, Help: "with stand-ins: the seats after the home propose, and the first of them may be passed over too"},
		{Name: "last-home", Flag: &s.LastHome, Help: "the last seat is the slots' home, in place of the first"},
		{Name: "runs", Flag: &s.Runs, Help: "all slots have one home, which proposes for several of them in one message, as in a server"},
		{Name: "forming", Flag: &s.Forming, Help: "start before the group has formed"},
		{Name: "all-emptied", Flag: &s.AllEmptied, Help: "every machine may be replaced by an empty one, and bootstrap may run at any time"},
		{Name: "recovery", Flag: &s.Recovery, Help: "start just after 'verdict recover', with two survivors"},
		{Name: "old-votes", Flag: &s.OldVotes, Help: "with recovery: the survivors hold votes, of which the highest must win"},
		{Name: "renewal", Flag: &s.Renewal, Help: "a restarted home claims a new incarnation, to earn its ballot back, as in a server"},
		{Name: "vouches", Flag: &s.Vouches, Help: "an operator vouches, truthfully, for a disk after a reboot"},
		{Name: "trusted", Flag: &s.Trusted, Help: "every node runs with --trust-disk, and no disk is put back"},
		{Name: "reticent", Flag: &s.Reticent, Help: "an empty or old disk shows its claim only once it can catch up, and a new holder gives notice before it claims, as in a server"},
		{Name: "snapshots", Flag: &s.Snapshots, Help: "let the lost disks only be the last nodes', put back to the start unnoticed"},
		{Name: "with-memory", Flag: &s.Memory, Help: "with put-back: the snapshot may have the rollback counter, or the running process"},
		{Name: "introductions", Flag: &s.Introductions, Help: "the sources of a catch-up count only once they have heard from each other, as in a server"},
		{Name: "went-back", Flag: &s.WentBack, Help: "with put-back: start after a decision and the return to the snapshots, and let only the first node catch up"},
		{Name: "only-stamps", Flag: &s.OnlyStamps, Help: "with stamps: nobody proposes or copies, which is cheaper"},
		{Name: "resumed", Flag: &s.Resumed, Help: "with parked: start with those nodes voting again, so that their snapshots are used a second time"},
		{Name: "sponsored", Flag: &s.Sponsored, Help: "with parks or parked: a replica names two sponsors as it parks, so that a restart needs no third witness"},
		{Name: "overlap", Flag: &s.Overlap, Help: "with spares: both machines run at once"},
		{Name: "spared", Flag: &s.Spared, Help: "with spares: start with the first node voting on its spare machine, which is cheaper"},
		{Name: "reseated", Flag: &s.Reseated, Help: "with spares: the spare machine holds the seat in a later term"},
		{Name: "export", Flag: &s.Export, Help: "an export must find what was decided before it began"},
		{Name: "seal", Flag: &s.Seal, Help: "the first slot may be sealed at any time; to finish a half-done vote takes a retry"},
		{Name: "two-spans", Flag: &s.TwoSpans, Help: "with seal: another span may be closed too"},
		{Name: "floor", Flag: &s.Floor, Help: "start with the floor under ballots that an old release's accept-loss left, and a vote below it"},
		{Name: "conflict", Flag: &s.Conflict, Help: "start with a slot that was decided twice, of which no caller may be told a value"},
		{Name: "retire", Flag: &s.Retire, Help: "the first slot may be retired at any time, and its records deleted"},
		{Name: "hurried", Flag: &s.Hurried, Help: "deliver messages even while a replica flushes a new epoch"},
		{Name: "any-boot", Flag: &s.AnyBoot, Help: "after a disk loss, try a boot id on either side of the earlier ones"},
		{Name: "anywhere", Flag: &s.Anywhere, Help: "let the proposers be any of the nodes"},
		{Name: "one-reader", Flag: &s.OneReader, Help: "let only the last node read"},
		{Name: "twins", Flag: &s.Twins, Help: "rival proposals share a value or a key"},
		{Name: "owners", Flag: &s.Owners, Help: "with twins: rivals share their key too, and differ only in their identities"},
		{Name: "paged", Flag: &s.Paged, Help: "copy one record at a time, guided by summaries, from disks that may show unflushed writes"},
		{Name: "tables", Flag: &s.Tables, Help: "with paged: a replica that does not vote takes records as tables, which overwrite"},
		{Name: "prompt", Flag: &s.Prompt, Help: "flush every write at once, which hides bugs of flushing but reaches deeper"},
		{Name: "wipes", Flag: &s.Wipes, Help: "let a lost disk only be one that is emptied, and known to be"},
		{Name: "restarted", Flag: &s.Restarted, Help: "restart every replica but the home first, which hides bugs of a first start but is cheaper"},
		{Name: "no-joins", Flag: &s.NoJoins, Help: "let no rival proposal join an open round, which hides bugs of sharing one but is cheaper"},
		{Name: "progress", Flag: &s.Progress, Help: "also require answers in time once faults stop, from every state"},
	}
}

// String returns the name of the scenario's system, which Parse reads.
func (s Scenario) String() string {
	var words []string
	for _, setting := range s.Settings() {
		if setting.Count != nil && *setting.Count != 0 {
			words = append(words, fmt.Sprintf("%s=%d", setting.Name, *setting.Count))
		} else if setting.Flag != nil && *setting.Flag {
			words = append(words, setting.Name)
		}
	}
	return strings.Join(words, " ")
}

// Parse returns the scenario that a trace or a certificate names.
func Parse(name string) (Scenario, error) {
	var s Scenario
	settings := s.Settings()
	for word := range strings.FieldsSeq(name) {
		key, value, counted := strings.Cut(word, "=")
		n, err := strconv.Atoi(value)
		i := slices.IndexFunc(settings, func(setting Setting) bool { return setting.Name == key })
		switch {
		case i >= 0 && settings[i].Count != nil && err == nil:
			*settings[i].Count = n
		case i >= 0 && settings[i].Flag != nil && !counted:
			*settings[i].Flag = true
		default:
			return s, fmt.Errorf("%q is not a scenario of this program: it has no setting %q", name, word)
		}
	}
	return s, s.Validate()
}

// mostOfEach is far beyond what any search completes.
const mostOfEach = 20

// Validate reports whether the model can run the scenario.
func (s Scenario) Validate() error {
	for _, setting := range s.Settings() {
		if n := setting.Count; n != nil && (*n < 0 || *n > mostOfEach) {
			return fmt.Errorf("%s must be from 0 to %d", setting.Name, mostOfEach)
		}
	}
	switch {
	case s.Replicas != 3 && s.Replicas != 5:
		return errors.New("replicas must be 3 or 5, the sizes that a group can have")
	case s.Proposers < 1 || s.Proposers > s.Replicas:
		return errors.New("proposers must be from 1 to the number of replicas")
	case (s.Redirect || s.Crossing) && (!s.Move || s.Redirect == s.Crossing):
		return errors.New("redirect and crossing need move, and cannot go with each other")
	case s.Steps && (!s.Move || s.Claimed || s.Forming):
		return errors.New("steps needs move, and cannot go with claimed or forming")
	case s.Back && (!s.Steps || s.Redirect || s.Crossing):
		return errors.New("back needs steps, and cannot go with redirect or crossing")
	case s.HomeAway && (s.StandIns < 2 || s.Proposers != 2 || s.Rehome):
		return errors.New("home-away needs two proposers and at least two stand-ins, and cannot go with rehome")
	case s.Passed > 0 && (s.StandIns == 0 || s.Passed+once(s.HomeAway)+max(s.Proposers, 2) > s.Replicas):
		return errors.New("passed needs stand-ins, and must leave a seat for each proposer, and two at least")
	case s.Passed > 0 && (s.Rehome || s.Forming || s.Recovery || s.Restarted || s.Progress || s.Floor || s.Conflict || s.WentBack || s.Move || s.Parked+s.Lost+s.PutBack+s.Spares > 0):
		return errors.New("passed sets up the start, so it cannot go with rehome, forming, recovery, restarted, progress, floor, conflict, went-back, move, parked, lost, put-back or spares")
	case s.LastHome && (s.Rehome || s.WentBack || s.Progress):
		return errors.New("last-home cannot go with rehome, went-back or progress")
	case s.Unfit && !s.Move:
		return errors.New("unfit needs move")
	case s.Claimed && (!s.Move || s.Forming):
		return errors.New("claimed needs move, and cannot go with forming")
	case s.AllEmptied && (s.Progress || s.Move || s.DiskLosses > 0):
		return errors.New("all-emptied cannot go with progress, move or disk losses")
	case s.Tables && (!s.Paged || s.Progress || s.DiskLosses == 0 && !s.Move):
		return errors.New("tables needs paged, and a disk loss or move, and cannot go with progress")
	case s.TwoSpans && !s.Seal || s.Owners && !s.Twins:
		return errors.New("two-spans needs seal, and owners needs twins")
	case (s.Floor || s.Conflict) && (s.Forming || s.Recovery || s.Floor == s.Conflict):
		return errors.New("floor and conflict cannot go with forming, recovery or each other")
	case s.OldVotes && !s.Recovery:
		return errors.New("old-votes needs recovery")
	case s.Recovery && (s.Forming || s.Move || s.Progress):
		return errors.New("recovery cannot go with forming, move or progress")
	case s.Progress && s.Move && s.Forming:
		return errors.New("progress is not promised to a group that changes members before it has formed")
	case s.Vouches && s.DiskLosses > 0 && !s.Wipes && !s.Snapshots:
		return errors.New("vouches needs wipes or snapshots: to vouch for a disk that was put back is unsafe")
	case s.Trusted && s.DiskLosses > 0 && !s.Wipes:
		return errors.New("trusted needs wipes: to trust a disk that was put back is unsafe")
	case s.Vouches && s.DiskLosses > 0 && s.Move:
		return errors.New("vouches cannot go with both move and disk losses: the word for a new holder covers the old one's disk, which may be lost")
	case s.Snapshots && (s.Wipes || s.DiskLosses > s.mostUnnoticed()):
		return errors.New("snapshots cannot go with wipes, and allows one disk loss, or two with five replicas")
	case (s.Spared || s.Reseated) && (s.Spares == 0 || s.Forming || s.Claimed):
		return errors.New("spared and reseated need spares, and cannot go with forming or claimed")
	case s.Reseated && s.Move:
		return errors.New("reseated cannot go with move")
	case s.Overlap && (s.Spares == 0 || s.Progress):
		return errors.New("overlap needs spares, and cannot go with progress")
	case s.Spares > 0 && s.LaterLosses == 0 && s.Spares+s.DiskLosses > s.Replicas/2+once(s.Wipes || s.DiskLosses == 0):
		return errors.New("spares and disk losses may together be a minority of the replicas, or a bare majority if no disk is put back")
	case s.Each && (s.Anywhere || s.Move || s.Reads+s.StandIns > 0):
		return errors.New("each gives retries to the first proposers only, so it cannot go with anywhere, move, reads or stand-ins")
	case s.Slots > len(slotNames)-once(!s.Runs):
		return fmt.Errorf("slots must be at most %d, or %d with runs", len(slotNames)-1, len(slotNames))
	}
	return cmp.Or(s.validateParking(), s.validateLaterLosses(), s.validateStamps())
}

func once(happens bool) int {
	if happens {
		return 1
	}
	return 0
}

// The first two slotNames have their homes in seats 0 and 1, in a group of either size.
var slotNames = [...]string{"y", "x", "z"}

func (s *Scenario) slots() []string { return slotNames[:max(s.Slots, 1)] }

func (s *Scenario) nodes() int { return s.Replicas + once(s.Move) + once(s.Redirect || s.Crossing) }

// ChangesEpoch reports whether any replica can come to copy from the others, and to claim an incarnation.
func (s Scenario) ChangesEpoch() bool {
	return s.Reboots+s.DiskLosses+s.Spares+s.Copies+s.Repairs+s.Parks+s.Parked+s.Lost+s.PutBack+s.StandIns > 0 || s.Move || s.Forming || s.Recovery || s.Renewal || s.Rehome || s.Seal
}

// mostUnnoticed returns how many unnoticed rollbacks a catch-up is designed to outvote.
func (s *Scenario) mostUnnoticed() int { return s.Replicas / 2 }

// waits reports whether messages wait while their receiver flushes a new epoch.
func (s *Scenario) waits() bool { return s.ChangesEpoch() && !s.Hurried }

// homesCopy reports whether a home that votes, and has lost its ballot, copies from the others to earn it back.
func (s *Scenario) homesCopy() bool { return s.Renewal || s.Rehome || s.StandIns > 0 }

// isHome reports whether a node holds, or will hold, the home seat of a slot.
func (s *Scenario) isHome(id int) bool {
	return s.rank(id) == s.Passed || id < len(s.slots()) && !s.Runs && !s.LastHome || id >= s.Replicas || s.Rehome && id == firstHome || s.mayStandIn(id)
}

// mayPropose reports whether clients propose at a node. A new holder is the
// home of the first slot, as the old one was.
func (s *Scenario) mayPropose(id int) bool {
	return s.Anywhere || s.isProposer(id) || id == s.Replicas
}
