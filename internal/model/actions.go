package model

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// The actions that forming a group and a calm need by name.
const (
	beginFlush  = "begin-flush"
	endFlush    = "end-flush"
	timeoutOn   = "timeout on "
	pull        = "pull from the others"
	tryEnd      = "settle for the copies made"
	greet       = "probe the seats whose links are back"
	vouch       = "vouch for the disk"
	proposeLate = "propose, now that all is calm"
)

// offer is how a node lists an action: its name, its budget and what it does.
type offer func(name, budget string, do func(*check.Env))

// Actions implements check.Node.
func (n *node) Actions() (actions []check.Action) {
	n.offers(func(name, budget string, _ func(*check.Env)) {
		if budget == "" || n.group.limits[budget] > 0 {
			actions = append(actions, check.Action{Name: name, Budget: budget})
		}
	})
	return actions
}

// Act implements check.Node.
func (n *node) Act(env *check.Env, action string) {
	var chosen func(*check.Env)
	n.offers(func(name, _ string, do func(*check.Env)) {
		if name == action {
			chosen = do
		}
	})
	n.handle(env, func() { chosen(env) })
}

func (n *node) offers(offer offer) {
	if n.onlyAnswers() {
		return
	}
	if n.group.Steps {
		if n.offerSteps(offer); n.idle {
			return
		}
	}
	if n.offerStamps(offer); n.group.OnlyStamps && n.formed {
		n.offerCrashes(offer)
		n.offerMachines(offer)
		n.offerDiskLoss(offer)
		return
	}
	n.offerRequests(offer)
	n.offerRuns(offer)
	n.offerExport(offer)
	n.offerSealing(offer)
	n.offerRetiring(offer)
	n.offerFlush(offer)
	n.offerCopying(offer)
	n.offerIngest(offer)
	n.offerMerging(offer)
	n.offerCrashes(offer)
	n.offerFounding(offer)
	n.offerMachines(offer)
	n.offerParking(offer)
	n.offerDiskLoss(offer)
	n.offerHandingOn(offer)
	n.offerLaterLoss(offer)
	n.offerTurns(offer)
	if n.group.Rehome && !n.rehomed {
		offer("learn of the new home", "", func(*check.Env) {
			n.rehomed = true
			n.replica.Rehome(newHomes)
		})
	}
	if n.group.ReadErrors > 0 && n.disk.failing == noFault {
		offer("make the next read of the disk fail", readErrors, func(*check.Env) { n.disk.failing = unreadable })
		offer("make the next read of the disk miss its memory", readErrors, func(*check.Env) { n.disk.failing = cold })
	}
}

// offerRequests offers what clients and their timers do. A replica that does
// not vote is asked too, and must refuse.
func (n *node) offerRequests(offer offer) {
	g := n.group
	for i, slot := range g.slots() {
		// A further proposal that would only join a round is left to offerJoin, unless it is a twin.
		proposing := slices.ContainsFunc(n.requests, func(r request) bool { return r.slot == slot && r.read == 0 })
		again := g.Retries > 0 && (g.Twins || !proposing)
		if proposing && !g.NoJoins && !n.calm {
			n.offerJoin(offer, i)
		}
		if first := n.proposed[i] == 0; g.mayPropose(n.id) && (first && !g.proposesInRuns(n.id) || !first && again) {
			p, budget := g.proposal(n.id, i, n.proposed[i]), g.retriesAt(n.id)
			if first {
				budget = proposals
			}
			offer("propose "+slot+" = "+proposalText(p), budget, func(env *check.Env) { n.propose(env, i) })
		}
		if g.Reads > 0 && (!g.OneReader || n.id == g.nodes()-1) {
			offer("read "+slot, reads, func(env *check.Env) { n.read(env, i) })
		}
		if (g.Retries > 0 || n.calm) && n.replica.Open(slot) {
			budget := g.retriesAt(n.id)
			if n.calm {
				budget = ""
			}
			offer(timeoutOn+slot, budget, func(*check.Env) {
				n.timers[i] = false
				n.replica.Timeout(slot)
			})
		}
	}
	if n.calm {
		offer(proposeLate, "", func(*check.Env) {
			n.replica.Propose(n.open(request{slot: slotNames[0], proposal: lateProposal}), slotNames[0], lateProposal)
		})
	}
	for _, r := range n.requests {
		if g.Cancels > 0 {
			offer(fmt.Sprintf("cancel request %d", r.id), cancels, func(*check.Env) {
				if r.id > n.lastID {
					n.lastID++ // a rival that joins again needs a new id
				}
				n.replica.Cancel(n.close(r.id).id, r.slot)
			})
		}
	}
}

// offerJoin lets a rival's proposal meet one that waits here, as rivals do at a slot's home. It
// spends no budget, since it must begin no ballot. Its id is derived from the last one, so that once
// both are answered the node is in the state that it would have reached without the rival.
func (n *node) offerJoin(offer offer, slot int) {
	const joinIDs = 1000
	rival := request{id: n.lastID + replica.RequestID(joinIDs*(slot+1)), slot: slotNames[slot], proposal: rivalProposal(n.id, slot)}
	if !slices.ContainsFunc(n.requests, func(r request) bool { return r.proposal == rival.proposal }) {
		offer("propose "+rival.slot+" = "+proposalText(rival.proposal), "", func(*check.Env) {
			n.requests = append(n.requests, rival)
			n.replica.Propose(rival.id, rival.slot, rival.proposal)
		})
	}
}

func (n *node) offerFlush(offer offer) {
	d := &n.disk
	switch {
	case d.flushing != nil:
		offer(endFlush, "", n.endFlush)
		if d.paged && !d.showing {
			offer("show the batch before it is durable", "", func(*check.Env) { d.showing = true })
		}
	case n.replica.Urgency() != replica.Clean:
		offer(beginFlush, "", n.beginFlush)
	}
}

func (n *node) flushPromptly(env *check.Env) {
	for flushes := 0; n.group.Prompt && n.disk.flushing == nil && n.replica.Urgency() != replica.Clean; flushes++ {
		if flushes == 100 {
			panic("the end of each flush calls for another, for ever")
		}
		n.beginFlush(env)
		n.endFlush(env)
	}
}

func (n *node) beginFlush(env *check.Env) {
	batch := n.replica.BeginFlush()
	if n.disk.flushing = n.disk.durable.with(batch); len(batch.Writes)+len(batch.InRuns) > 1 {
		env.Reach(goalShared)
	}
}

func (n *node) endFlush(env *check.Env) {
	n.land(env)
	n.replica.EndFlush()
}

// land makes the batch durable. If it holds a new incarnation, others may now hear of that.
// A replica that heard of its own next incarnation would claim a greater one, and so on for ever.
func (n *node) land(env *check.Env) {
	before := n.disk.durable
	n.disk.endFlush(true)
	if n.disk.durable.header == before.header {
		return
	}
	if header := n.disk.durable.savedHeader(); header.Epoch[header.Seat] != before.savedHeader().Epoch[header.Seat] {
		env.Mark(fmt.Sprintf("incarnation %v", header.Epoch[header.Seat]))
	}
}

// offerCopying pulls from all seats at once. Since any message may be dropped,
// that covers pulling from some.
func (n *node) offerCopying(offer offer) {
	ask := func(probe bool) {
		n.shown = true
		for seat := range paxos.Seat(n.group.Replicas) {
			n.replica.Pull(seat, probe)
		}
	}
	pullAll := func(*check.Env) { ask(false) }
	if n.group.Unfit && n.replica.Inheriting() {
		offer("take every seat for fit", "", func(*check.Env) { n.replica.SetUnfit(0) })
		for seat := range paxos.Seat(n.group.Replicas) {
			offer("take only "+nodeName(int(seat))+" for unfit", "", func(*check.Env) { n.replica.SetUnfit(paxos.Seats(0).With(seat)) })
		}
	}
	if n.calm {
		offer(greet, "", func(*check.Env) { ask(true) })
	}
	switch {
	case n.replica.Retired(), n.group.WentBack && n.formed && n.id > 0:
	case !n.replica.Voting():
		offer(pull, "", pullAll)
		if n.group.Paged || n.group.Copies > 0 || n.replica.SeeksWitnesses() {
			offer("probe the others", "", func(*check.Env) { ask(true) })
		}
		offer(tryEnd, "", func(*check.Env) { n.replica.TryEndCatchUp() })
		if n.group.Vouches && !n.restored {
			offer(vouch, "", func(*check.Env) { n.replica.Vouch() })
		}
	case n.group.homesCopy() && n.replica.CatchingUp() && n.group.isHome(n.id):
		offer(pull, "", pullAll)
	case n.replica.Markers().Closed() != nil:
		offer(pull, "", pullAll)
		if n.group.Paged {
			offer("probe the others", "", func(*check.Env) { ask(true) })
		}
	case n.group.Repairs > 0:
		offer("repair from the others", repairs, pullAll)
	}
}

func (n *node) offerCrashes(offer offer) {
	crash := func(name, budget string, evidence replica.Standing, settled bool) {
		offer(name, budget, func(env *check.Env) {
			if n.disk.flushing != nil || n.replica.Urgency() != replica.Clean {
				env.Reach(goalWriteLost)
			}
			n.settled = settled
			n.restart(evidence)
		})
		if n.disk.flushing != nil {
			offer(name+", the batch having landed", budget, func(env *check.Env) {
				n.land(env)
				n.settled = settled
				n.restart(evidence)
			})
		}
	}
	g := n.group
	if g.Crashes > 0 {
		crash("crash and restart", crashes, replica.Current, n.settled)
		if g.Move && !g.Steps && n.id != 0 && !n.settled {
			crash("crash and restart with a map that lacks the old holder", crashes, replica.Current, true)
		}
		if g.Move && !g.Steps && n.id == 0 && !n.returned {
			giveBack := func(name string, settled bool) {
				offer(name, crashes, func(*check.Env) {
					n.returned, n.settled = true, settled
					n.restart(replica.Current)
				})
			}
			giveBack("restart with a map that gives the seat back", true)
			giveBack("restart with a map by which the seat moves on to this node", false)
		}
	}
	if g.Copies > 0 && (!g.Snapshots || n.id == g.Replicas || !g.Move && n.id == 0 && n.holdsRecord()) {
		crash("restart on a copy of the disk", copies, replica.Behind, n.settled)
	}
	if g.Reboots > 0 {
		crash("reboot", reboots, replica.Unknown, n.settled)
	}
}

// offerDiskLoss spends the budget for a rollback when the backup is taken, so
// that only the disks that will be lost carry their past with them.
func (n *node) offerDiskLoss(offer offer) {
	lose := func(name, budget string, to *image, evidence replica.Standing) {
		do := func(env *check.Env) {
			if budget == diskLosses {
				env.Observe(doomed{})
			}
			if n.putBack(*to, evidence); to == n.backup {
				n.backup = nil
			}
		}
		offer(name, budget, do)
		if n.group.AnyBoot {
			offer(name+", skipping a boot id", budget, func(env *check.Env) { n.boots++; do(env) })
		}
	}
	if g := n.group; g.Snapshots {
		if n.id >= g.Replicas-g.DiskLosses && n.holdsRecord() && !n.restored {
			offer("restore a snapshot, unnoticed", diskLosses, func(*check.Env) {
				n.restored = true
				n.putBack(g.snapshots[n.id], replica.Unknown)
			})
		}
		return
	}
	if n.backup != nil {
		lose("restore the backup, and notice", "", n.backup, replica.Behind)
		lose("restore the backup, unnoticed", unnoticed, n.backup, replica.Unknown)
	} else if n.group.DiskLosses > 0 && !n.group.Wipes {
		offer("back up the disk", diskLosses, func(env *check.Env) {
			env.Observe(doomed{})
			backup := n.disk.durable
			n.backup = &backup
		})
	}
	if n.group.DiskLosses > 0 {
		lose("wipe the disk, and notice", diskLosses, &image{}, replica.Behind)
	}
	if n.group.DiskLosses > 0 && !n.group.Wipes {
		lose("wipe the disk, and take it for new", diskLosses, &image{}, replica.Current)
	}
}

// putBack restarts the node on a disk that has forgotten.
func (n *node) putBack(to image, evidence replica.Standing) {
	n.disk.durable = to
	n.disk.durable.forgot = to.book != ""
	n.noteLoss()
	n.restart(evidence)
}

func (n *node) holdsRecord() bool { return n.disk.durable.records != records{} }
