package chaos

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// This file works out when promise 4 obliges the cluster to answer, from the faults alone. A node that says
// that it has caught up can bring that time forward, and can never put it off.

// memory says how far a node's disk can be relied on.
type memory uint8

const (
	sound memory = iota
	// rebooted: it has all that it flushed, but has lost the rollback counter that proves so.
	rebooted
	// doubted: it may have to catch up, and has not said since that it is ready.
	doubted
)

// A majority is sound within the bounds of "How slow is still up" in docs/promises.md.
const (
	longestFlush    = 250 * time.Millisecond // over links of up to nearDelay
	nearDelay       = 5 * time.Millisecond
	longestFarFlush = 200 * time.Millisecond // over links of up to longestDelay
	longestDelay    = 50 * time.Millisecond
)

// Beyond those it is impaired, and owes its answers all the same. A disk or a link counts as down only if it
// alone takes up the two seconds: Paxos needs two flushes in turn, and two round trips. TCP takes 3 s over a
// packet that is lost four times, which at hopelessLoss happens to one in 10,000.
const (
	hopelessDisk  = history.Patience / 2
	hopelessDelay = history.Patience / 4
	hopelessLoss  = 0.1
)

// situation is the faults in force on the cluster at one time.
type situation struct {
	faults local.State
	memory []memory
	harmed []int // for each node, how many faults have struck its memory
	// tolerance is how many of its replicas a group can do without.
	tolerance int
	// leaving has a bit for each node whose process is exiting. It need not answer any more, but may still
	// send messages.
	leaving uint64
	// damaged has one for each node that may find damage in its files, and stop voting, at any time.
	damaged uint64
	// replaced has one for each node whose seats all go to one new node.
	replaced uint64
	// orImpaired lets impaired nodes and links count towards a majority.
	orImpaired bool
	// countersLast says that the rollback counters are synced, so a reboot casts no doubt on a disk.
	countersLast bool
}

func firstSituation(healthy local.State) situation {
	s := situation{faults: healthy, memory: make([]memory, len(healthy)), harmed: make([]int, len(healthy)), tolerance: 2}
	if len(healthy.Members()) < 5 {
		s.tolerance = 1
	}
	return s
}

func (s situation) after(f workload.Fault) situation {
	leaves := f.Do == "leave"
	if leaves {
		f.Do = "pause"
	}
	next := s
	next.faults, next.memory, next.harmed = s.faults.After(f), slices.Clone(s.memory), slices.Clone(s.harmed)
	for _, i := range f.Nodes.Numbers {
		if leaves {
			next.leaving |= 1 << i
		} else if next.faults[i].Process == local.Down {
			next.leaving &^= 1 << i
		}
		switch f.Do {
		case "replace":
			next.replaced |= 1 << i
			continue
		case "wipe":
			next.memory[i], next.damaged = doubted, next.damaged&^(1<<i)
		case "reboot", "power-loss":
			if s.countersLast && next.memory[i] == sound {
				continue
			}
			next.memory[i] = max(next.memory[i], rebooted)
		case "restore", "truncate":
			next.memory[i] = max(next.memory[i], doubted)
		case "corrupt", "rot":
			next.memory[i], next.damaged = doubted, next.damaged|1<<i
		default:
			continue
		}
		next.harmed[i]++
	}
	return next
}

// during returns how things stand while a fault is being done.
func (s situation) during(f workload.Fault) situation {
	if f.Do == "snapshot" || f.Do == "reset" {
		f.Do = "pause" // neither leaves a trace, but both interrupt their nodes
	}
	return s.after(f)
}

// recovered returns the situation after a node has said that it is ready.
func (s situation) recovered(node int) situation {
	s.memory = slices.Clone(s.memory)
	s.memory[node] = sound
	return s
}

func (s situation) catchingUp(node int) bool {
	return s.awake(node) && (s.memory[node] == doubted || s.memory[node] == rebooted) && !s.faults[node].Disk.Full
}

func (s situation) awake(node int) bool { return s.faults[node].Process == local.Running }

// present reports whether a client might ask the node.
func (s situation) present(node int) bool {
	return s.faults[node].Role != local.Outside || s.faults[node].Process != local.Down
}

// votes reports whether a node is required to vote. A node whose memory is worse than worst is not.
func (s situation) votes(node int, worst memory) bool {
	n := s.faults[node]
	return s.awake(node) && n.Role == local.Member && s.memory[node] <= worst && s.diskWorks(node)
}

func (s situation) diskWorks(node int) bool {
	n := s.faults[node]
	switch {
	case n.Disk != local.DiskCondition{Flush: n.Disk.Flush, Read: n.Disk.Read}:
		return false
	case s.orImpaired:
		return max(n.Disk.Flush, n.Disk.Read) < hopelessDisk
	case n.Disk.Read > 0 || n.Disk.Flush > longestFlush || s.damaged>>node&1 == 1:
		return false
	}
	return n.Disk.Flush <= longestFarFlush || !slices.ContainsFunc(n.Links, func(l local.Link) bool { return l.Delay > nearDelay })
}

// impaired returns the situation in which impaired nodes and links count too.
func (s situation) impaired() situation {
	s.orImpaired = true
	return s
}

func (s situation) connected(a, b int) bool {
	clear := func(from, to int) bool {
		link := s.faults[from].Links[to]
		if s.orImpaired {
			return !link.Cut && link.Loss < hopelessLoss && link.Delay < hopelessDelay
		}
		return !link.Cut && link.Loss == 0 && link.Delay <= longestDelay
	}
	return clear(a, b) && clear(b, a)
}

// served reports whether a client's node must be able to answer: all the holders but those in few vote, and
// are connected to each other and to that node. few must be no more nodes than a group can do without, so that
// each of the holders' groups has a majority. A seat that is changing hands counts as that of the node that
// joins or leaves. If there is one node more than a majority, rebooted nodes count too, unless they are held back.
func (s situation) served(client int, holders, few []int) bool {
	needed := func(node int) bool {
		newHolderStandsForIt := s.orImpaired && s.replaced>>node&1 == 1
		return s.faults[node].Role != local.Outside && !slices.Contains(few, node) && !newHolderStandsForIt
	}
	if client != history.AnyNode && !s.awake(client) {
		return false
	}
	worst := sound
	if len(few) < s.tolerance && !s.holdsBack(holders, few) {
		worst = rebooted
	}
	for i, a := range holders {
		if !needed(a) {
			continue
		}
		if !s.votes(a, worst) || client != history.AnyNode && !s.connected(client, a) {
			return false
		}
		for _, b := range holders[:i] {
			if needed(b) && !s.connected(a, b) {
				return false
			}
		}
	}
	return true
}

// holdsBack reports whether one of a few nodes keeps the other holders from voting, as docs/failures.md describes
// under "Whom a catch-up waits for": two or more of those have rebooted, and it cannot be copied. To them that looks
// like two machines rolled back while it holds the last copy of a decision, so promise 1 forbids an answer.
func (s situation) holdsBack(holders, few []int) bool {
	rest := slices.DeleteFunc(slices.Clone(holders), func(node int) bool {
		return s.faults[node].Role == local.Outside || slices.Contains(few, node)
	})
	count := func(is func(node int) bool) (n int) {
		for _, node := range rest {
			if is(node) {
				n++
			}
		}
		return n
	}
	return count(func(node int) bool { return s.memory[node] == rebooted }) >= 2 && slices.ContainsFunc(few, func(fifth int) bool {
		cut := count(func(node int) bool { return s.faults[node].Links[fifth].Cut || s.faults[fifth].Links[node].Cut })
		disk := s.faults[fifth].Disk
		return s.faults[fifth].Role != local.Outside &&
			(!s.awake(fifth) || cut > 0 || disk.Full || disk.Stalled || disk.ReadsStalled || disk.Read > longestFlush)
	})
}

// stranded reports whether nothing passes to some nodes from the rest, and unheard
// whether nothing passes the other way.
func (s situation) stranded(few []int) bool {
	return s.apart(few, func(inside, outside int) bool { return s.faults[outside].Links[inside].Cut })
}

func (s situation) unheard(few []int) bool {
	return s.apart(few, func(inside, outside int) bool { return s.faults[inside].Links[outside].Cut })
}

func (s situation) apart(few []int, cut func(inside, outside int) bool) bool {
	talks := func(node int) bool { return s.awake(node) || s.leaving>>node&1 == 1 }
	for _, a := range few {
		for b := range s.faults {
			if !cut(a, b) && talks(a) && talks(b) && !slices.Contains(few, b) {
				return false
			}
		}
	}
	return true
}

// minorities lists every way to pick as many holders as a group can do without.
func (s situation) minorities(holders []int) (sets [][]int) {
	for i, a := range holders {
		if s.tolerance == 1 {
			sets = append(sets, []int{a})
			continue
		}
		for _, b := range holders[:i] {
			sets = append(sets, []int{a, b})
		}
	}
	return sets
}

// smallerMinorities lists every way to pick one holder fewer than that.
func (s situation) smallerMinorities(holders []int) [][]int {
	if s.tolerance--; s.tolerance == 0 {
		return [][]int{nil}
	}
	return s.minorities(holders)
}

// shrinking reports whether nodes that stay are taking over seats, and so may not be ready.
func (s situation) shrinking() bool {
	count := map[local.Role]int{}
	for _, n := range s.faults {
		count[n.Role]++
	}
	return count[local.Leaving] > count[local.Joining]
}

// everyNode returns the number of each node, present or not.
func (s situation) everyNode() (nodes []int) {
	for node := range s.faults {
		nodes = append(nodes, node)
	}
	return nodes
}
