package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// An export looks at disks until their witnesses are conclusive. It misses a slot
// only if none of them shows a vote, so only such disks are tried.

const wholeExport = "a whole export"

// emptyHanded is a replica's telling an export that it has no vote for the first slot.
type emptyHanded replica.Witness

func (e emptyHanded) String() string {
	return fmt.Sprintf("seat %s has no vote for %s%s", nodeName(int(e.Seat)), slotNames[0], epochText(" in epoch ", e.Epoch))
}

func (n *node) offerExport(offer offer) {
	if record := n.disk.visible()[0]; !n.group.Export || record.Decided || record.HasVote() {
		return
	}
	if witness, ok := n.replica.Witness(n.disk.durable.savedHeader()); ok {
		offer("show the disk to an export", "", func(env *check.Env) { env.Observe(emptyHanded(witness)) })
	}
}

// mayExport reports whether the nodes' disks are enough for an export.
func mayExport(nodes []*node) bool {
	var witnesses []replica.Witness
	for _, n := range nodes {
		if witness, ok := n.replica.Witness(n.disk.durable.savedHeader()); ok {
			witnesses = append(witnesses, witness)
		}
	}
	return replica.Conclusive(witnesses)
}

// exported takes all witnesses since the decision for those of one export.
func (m *monitor) exported(w replica.Witness) error {
	if m.decisions[0].Key == "" || slices.Contains(m.witnesses, w) {
		return nil
	}
	m.witnesses = append(m.witnesses, w)
	slices.SortFunc(m.witnesses, func(a, b replica.Witness) int { return strings.Compare(string(a.Append(nil)), string(b.Append(nil))) })
	if replica.Conclusive(m.witnesses) {
		return broken(wholeExport, "an export that began after slot %s was known to have decided %s ends without it", slotNames[0], proposalText(m.decisions[0]))
	}
	return nil
}
