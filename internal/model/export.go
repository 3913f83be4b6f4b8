package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// An export looks at disks until their attestations are conclusive. It misses a slot
// only if none of them shows a vote or a retirement, so only such disks are tried.

const wholeExport = "a whole export"

// emptyHanded is a replica's telling an export that it has no vote for the first slot.
type emptyHanded replica.Attestation

func (e emptyHanded) String() string {
	return fmt.Sprintf("seat %s has no vote for %s%s", nodeName(int(e.Seat)), slotNames[0], epochText(" in epoch ", e.Epoch))
}

func (n *node) offerExport(offer offer) {
	if record := n.disk.visible()[0]; !n.group.Export || record.Decided || record.HasVote() || n.replica.Markers().Retired() != nil {
		return
	}
	if attestation, ok := n.replica.Attest(n.disk.durable.savedHeader()); ok && n.backed(attestation) {
		offer("show the disk to an export", "", func(env *check.Env) {
			encoded := wire.NewReader(attestation.Append(nil))
			env.Observe(emptyHanded(replica.ReadAttestation(&encoded)))
		})
	}
}

// backed stands for a server's roll call. Any greeting that has passed the gate since the node went back counts as an answer,
// and a disk that has not forgotten needs none. Both only add runs.
func (n *node) backed(w replica.Attestation) bool {
	return !n.callsRoll() || w.Backed(func(id replica.NodeID) bool { return n.answered.has(int(id) - 1) })
}

func (n *node) callsRoll() bool {
	return n.group.Export && n.stamping.wentBack && n.disk.durable.forgot
}

// mayExport reports whether the nodes' disks are enough for an export.
func mayExport(nodes []*node) bool {
	var attestations []replica.Attestation
	for _, n := range nodes {
		if attestation, ok := n.replica.Attest(n.disk.durable.savedHeader()); ok {
			attestations = append(attestations, attestation)
		}
	}
	return replica.Conclusive(attestations)
}

// withAttestation adds to a sorted set.
func withAttestation(all []replica.Attestation, w replica.Attestation) []replica.Attestation {
	if !slices.Contains(all, w) {
		all = append(all, w)
		slices.SortFunc(all, func(a, b replica.Attestation) int {
			return strings.Compare(string(a.Append(nil)), string(b.Append(nil)))
		})
	}
	return all
}

// exported takes all attestations since the decision for those of one export.
func (m *monitor) exported(w replica.Attestation) error {
	if m.decisions[0].Key == "" {
		return nil
	}
	if m.attestations = withAttestation(m.attestations, w); replica.Conclusive(m.attestations) {
		return broken(wholeExport, "an export that began after slot %s was known to have decided %s ends without it", slotNames[0], proposalText(m.decisions[0]))
	}
	return nil
}
