package recovery

import (
	"errors"
	"math/big"
	"slices"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store"
)

// An earlier plan may have left three things that keep an import out: its seals, the slots that were called void under them, and
// its gap fillers. None says anything of what the first cluster decided. So SealLater takes back the first two, and every plan the third.
//
// A plan's handover says which seals it imposed, or left out. One of release 0.2.0 wrote none, and a handover can be lost. Any seal may
// then be an imposed one.

var errAwaitsImport = errors.New("some groups still lack their seals, as they do after a recovery with --seal-later. This plan would give them those, " +
	"and no import could then restore their lost decisions. Add --seal-later again; afterwards import your export, or run 'verdict seal'")

// planSeals decides what becomes of the seals, and reports whether the old cluster may lack decisions under them because of an earlier recovery.
func (p *Plan) planSeals(file, layout *topology.Map, surveys []*Survey) (inDoubt bool, _ error) {
	recovered, known, deferred := file.Restore.Recovery != "", false, false
	var imposed []retention.ImposedSeal
	for _, s := range surveys {
		handover, found := s.Handovers[p.From]
		whole := s.joined(p.From, topology.ControlGroup) && s.Groups[topology.ControlGroup].Records > 0
		known = known || file.Restore.Recovery != "" && (found && s.State.Damage == "" || whole)
		recovered, deferred = recovered || slices.Contains(s.RecoveredTo, p.From), deferred || handover.Unsealed
		imposed = addImposed(imposed, slices.Concat(handover.Imposed, s.Handovers[s.Owner.Cluster].Imposed))
	}
	if recovered && !known {
		imposed, deferred = addImposed(imposed, p.everySeal(layout)), deferred || p.lacksAnyTrace(layout, surveys)
	} else if p.ranUnnotedPlan(surveys) {
		imposed = addImposed(imposed, p.everySeal(layout))
	}
	p.Unfinished = p.sealsShortOf(seal.Sealed, layout, surveys)
	inDoubt = recovered && len(p.Unfinished) > 0
	if p.Choices.SealLater {
		p.Withdrawn = imposed
		p.keepVotesVoid(layout, surveys)
		return inDoubt || len(imposed) > 0, nil
	} else if inDoubt && deferred {
		return true, errAwaitsImport
	}
	p.Unfinished = addImposed(p.Unfinished, imposed)
	return inDoubt, nil
}

// ranUnnotedPlan reports whether a group with a finished seal has run under an abandoned plan, whose handover no disk has.
func (p *Plan) ranUnnotedPlan(surveys []*Survey) bool {
	for _, s := range surveys {
		noted := slices.ContainsFunc(surveys, func(o *Survey) bool { _, found := o.Handovers[s.Owner.Cluster]; return found })
		for _, held := range s.Groups {
			if s.RecoveredFrom == p.From && !noted && held.Resumed && len(held.Finished) > 0 {
				return true
			}
		}
	}
	return false
}

// joined reports whether the directory has a replica of a cluster's group that had caught up.
func (s *Survey) joined(cluster string, group uint32) bool {
	header, _ := replica.DecodeHeader(s.Groups[group].Header) // without one, it has not
	return s.Owner.Cluster == cluster && header.Joined
}

// addImposed returns a list that has each span once.
func addImposed(all, more []retention.ImposedSeal) []retention.ImposedSeal {
	for _, imposed := range more {
		if i := slices.IndexFunc(all, func(o retention.ImposedSeal) bool { return o.Span == imposed.Span }); i < 0 {
			all = append(all, imposed)
		} else {
			groups := new(big.Int).SetBytes(imposed.Groups)
			all[i].Groups = groups.Or(groups, new(big.Int).SetBytes(all[i].Groups)).Bytes()
		}
	}
	return all
}

// everySeal returns the seals of prefixes, as if each had been imposed on every group.
func (p *Plan) everySeal(layout *topology.Map) (all []retention.ImposedSeal) {
	var groups big.Int
	for group := range layout.Groups {
		groups.SetBit(&groups, group, 1)
	}
	for _, span := range p.Sealed {
		if span.Kind == seal.KindPrefix {
			all = append(all, retention.ImposedSeal{Span: span, Groups: groups.Bytes()})
		}
	}
	return all
}

// lacksAnyTrace reports whether a group of which a replica is left has not even begun the seal of some prefix. A plan without
// SealLater would have given it that.
func (p *Plan) lacksAnyTrace(layout *topology.Map, surveys []*Survey) bool {
	missing := p.sealsShortOf(seal.Closed, layout, surveys)
	for group := range uint32(len(layout.Groups)) {
		if slices.ContainsFunc(missing, func(m retention.ImposedSeal) bool { return m.Span.Kind == seal.KindPrefix && m.In(group) }) &&
			slices.ContainsFunc(surveys, func(s *Survey) bool { return s.joined(p.From, group) }) {
			return true
		}
	}
	return false
}

// withdrawnFrom returns the seals that the plan takes back in a group.
func (p *Plan) withdrawnFrom(group uint32) (seals *seal.Markers) {
	for _, imposed := range p.Withdrawn {
		if imposed.In(group) {
			seals = seals.With(seal.Marker{Span: imposed.Span.Span, Stage: seal.Sealed})
		}
	}
	return seals
}

// keepVotesVoid sets [Plan.Voted]. A finished seal is a vote for void that outranks every ordinary one. To drop it and no more would
// let a read finish a proposal that has lost, so such a slot gets a void record in its place. A decision on any disk replaces that.
func (p *Plan) keepVotesVoid(layout *topology.Map, surveys []*Survey) {
	p.Voted = map[string]bool{}
	for group := range uint32(len(layout.Groups)) {
		contested := map[string]bool{}
		for _, s := range surveys {
			for slot, aboveSeal := range s.Groups[group].Votes {
				contested[slot] = contested[slot] || aboveSeal
			}
		}
		withdrawn, finished := p.withdrawnFrom(group), reached(seal.Sealed, group, surveys)
		for slot, aboveSeal := range contested {
			if withdrawn.Stage(slot) != seal.Open {
				p.Voted[slot] = !aboveSeal && finished.Stage(slot) != seal.Open
			}
		}
	}
}

// voids returns the records that stand in for the withdrawn seals.
func (p *Plan) voids() Records {
	records := Records{}
	for slot, void := range p.Voted {
		if void {
			records[slot] = paxos.Void()
		}
	}
	return records
}

// noteUndecided sets [Holdings.Votes] and [Holdings.Leftovers].
func (h *Holdings) noteUndecided(entry replica.Entry) {
	switch r := entry.Record; {
	case r.Decided:
		delete(h.Votes, entry.Slot) // a log has both
	case isGapFiller(r) || leadsToVoid(r):
		h.Leftovers = true
	case r.HasVote():
		if h.Votes == nil {
			h.Votes = map[string]bool{}
		}
		h.Votes[entry.Slot] = h.Votes[entry.Slot] || r.Voted.Round > paxos.SealRound
	}
}

// isGapFiller reports whether a record is a vote that [Plan.GapFillers] made, and that no replica has since been asked to accept.
func isGapFiller(r paxos.Record) bool {
	return !r.Decided && r.Proposal.Key == oncelog.GapFillerKey && r.Voted == lowestBallot(uint32(r.Voted.Boot))
}

// leadsToVoid reports whether a record is void, or was made by a round under a seal that found no proposal.
func leadsToVoid(r paxos.Record) bool {
	return !r.Decided && r.Promised.Round >= paxos.SealRound && r.Proposal == paxos.Proposal{}
}

// clearedAtOnce bounds the records of one commit.
const clearedAtOnce = 100

// clearLeftovers puts a bare promise in the place of each record that the plan takes back. A store cannot delete one.
func (p *Plan) clearLeftovers(db *store.Store, groups []uint32, layout *topology.Map, own Records) error {
	bare := paxos.Record{Promised: lowestBallot(layout.Version)}
	for _, id := range groups {
		group, withdrawn := db.Group(id), p.withdrawnFrom(id)
		for after := ""; ; {
			var writes []replica.Write
			err := group.Scan("", after, func(e replica.Entry) bool {
				_, renewed := own[e.Slot]
				if _, voted := p.Voted[e.Slot]; isGapFiller(e.Record) && !renewed || leadsToVoid(e.Record) && !voted && withdrawn.Stage(e.Slot) != seal.Open {
					writes = append(writes, replica.Write{Slot: e.Slot, Was: e.Record, Now: bare})
				}
				return len(writes) < clearedAtOnce
			})
			if err != nil {
				return err
			} else if len(writes) == 0 {
				break
			} else if err := db.Commit([]store.Update{{Group: group, Batch: replica.Batch{Writes: writes}}}); err != nil {
				return err
			}
			after = writes[len(writes)-1].Slot
		}
	}
	return nil
}
