package model

import (
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// With Seal, any one replica may close the span, and its pulls close it at others. Each may then copy and sweep at any
// time. With Retire, replicas may retire the span, and delete its records. They need not wait for a seal, as a cluster does.

// span holds the first slot, and not the second. otherSpan holds neither.
var span, otherSpan = seal.Prefix(slotNames[0]), seal.Prefix("other/")

const (
	finalSeal = "a seal is final"

	closeSpan  = "close the span"
	beginSweep = "sweep the span"
	endSweep   = "end the sweep"

	closings      = "closings"
	otherClosings = "closings of another span"
	retirements   = "retirements"

	goalSealAttested = "a seal attested"
	goalToldSealed   = "a caller told of a seal"
	goalSwept        = "a half-done vote swept"
	goalDeleted      = "a retired record deleted"
	goalToldRetired  = "a caller told of a retirement"
)

// storedMarkers is a set of markers as a disk encodes it, or empty.
type storedMarkers string

func (s storedMarkers) read() *seal.Markers {
	if s == "" {
		return nil
	}
	r := wire.NewReader([]byte(s))
	return seal.ReadMarkers(&r)
}

func (im *image) stage() seal.Stage { return im.markers.read().StageOf(span) }

// attested is a replica's word that the span has reached a stage.
type attested struct {
	replica.Attestation
	stage seal.Stage
}

func (e attested) String() string {
	return fmt.Sprintf("seat %s attests that the span is %v%s", nodeName(int(e.Seat)), e.stage, epochText(" in epoch ", e.Epoch))
}

func (n *node) offerSealing(offer offer) {
	if !n.group.Seal {
		return
	}
	closings, retries := closings, n.group.retriesAt(n.id)
	if n.calm {
		closings, retries = "", ""
	}
	if n.replica.Markers().StageOf(otherSpan) == seal.Open {
		offer("close another span", otherClosings, func(*check.Env) { n.replica.Close(otherSpan) })
	}
	if n.replica.Markers().StageOf(span) == seal.Open {
		offer(closeSpan, closings, func(*check.Env) { n.replica.Close(span) })
	}
	if n.sweep != nil {
		if len(n.sweep.Unfinished()) == 0 {
			offer(endSweep, "", n.endSweep)
		}
		return
	}
	sweep, ready := n.replica.BeginSweep(span)
	if !ready {
		return
	}
	for i, record := range n.disk.visible() {
		sweep.Found(replica.Entry{Slot: slotNames[i], Record: record})
	}
	if len(sweep.Unfinished()) == 0 {
		offer(beginSweep, "", func(env *check.Env) { n.sweep = sweep; n.endSweep(env) })
		return
	}
	offer(beginSweep, retries, func(*check.Env) {
		n.sweep = sweep
		for _, slot := range sweep.Unfinished() {
			if n.replica.Read(n.open(request{slot: slot, read: sweepRead}), slot); n.replica.NeedsBallot(slot) {
				n.replica.Timeout(slot)
			}
		}
	})
}

// sweepRead is the number of a sweep's read, which no client's read has.
const sweepRead = 255

func (n *node) answerSweep(env *check.Env, slot string, outcome replica.Outcome) {
	if n.sweep.Answered(slot, outcome); len(n.sweep.Unfinished()) > 0 {
		n.sweep = nil // the next one reads the slot again
	} else {
		env.Reach(goalSwept)
	}
}

func (n *node) endSweep(env *check.Env) {
	if attestation, stage, attests := n.replica.EndSweep(n.sweep); attests {
		env.Reach(goalSealAttested)
		env.Observe(attested{attestation, stage})
	}
	n.sweep = nil
}

func (n *node) offerRetiring(offer offer) {
	if !n.group.Retire {
		return
	}
	if n.replica.Markers().Retired() == nil {
		offer("retire the span", retirements, func(*check.Env) { n.replica.Retire(span) })
	}
	if d := &n.disk; d.durable.records[0] != (paxos.Record{}) && d.durable.stage() == seal.Retired {
		offer("delete the retired record", "", func(env *check.Env) {
			gone := []replica.Entry{{Slot: slotNames[0]}}
			if d.durable = *d.durable.overwritten(gone); d.flushing != nil {
				d.flushing = d.flushing.overwritten(gone)
			}
			env.Reach(goalDeleted)
		})
	}
	if m := n.latePage; m != nil {
		offer("read the records of the last page only now", "", func(env *check.Env) {
			m.Page.Changes, _ = n.disk.Changes(m.Pull.After, "", false) // it never fails
			n.replica.CompletePage(m.Page)
			n.send(env, m)
			n.latePage = nil
		})
	}
}

// keepPage lets a page be sent again with records that are read later, as a server reads them.
func (n *node) keepPage(m *replica.Message) {
	if n.group.Retire && n.group.Paged && m.Kind == replica.Page && len(m.Page.Entries) > 0 {
		n.latePage = new(*m)
		n.latePage.Page = new(*m.Page)
	}
}

// underMarker returns the first slot's record with the promise and vote that a marker stands for, as the lemmas see it.
// An acceptor that will never vote again counts as decided.
func underMarker(record paxos.Record, stage seal.Stage) paxos.Record {
	switch {
	case stage == seal.Retired || record.IsVoid():
		return paxos.Record{Decided: true}
	case stage == seal.Sealed:
		return record.Merge(paxos.Record{Promised: paxos.SealBallot(), Voted: paxos.SealBallot()})
	case stage == seal.Closed:
		return record.Merge(paxos.Record{Promised: paxos.SealBallot()})
	}
	return record
}

// sealAttested takes all attestations for those of one seal. When that ends, whatever the span holds must be known.
func (m *monitor) sealAttested(e attested) {
	if e.stage == seal.Sealed && !m.void && m.decisions[0] == (paxos.Proposal{}) {
		if m.sealers = withAttestation(m.sealers, e.Attestation); replica.Conclusive(m.sealers) {
			m.void, m.sealers = true, nil
		}
	}
}

// toldGone judges the answers Sealed and Retired.
func (m *monitor) toldGone(id int, e told) error {
	switch sealed := e.outcome == replica.Sealed; {
	case e.slot != slotNames[0] || sealed && !m.scenario.Seal || !sealed && !m.scenario.Retire:
		return broken(validity, "%s %v, which nobody has asked for", nodeName(id), e)
	case sealed && m.decisions[0] != paxos.Proposal{}:
		return broken(agreement, "slot %s had decided %s, and now %s says that it never was decided", e.slot, proposalText(m.decisions[0]), nodeName(id))
	case sealed:
		m.void, m.sealers = true, nil
	}
	return nil
}

// sealing reports whether a calm waits for a seal to end. Only the calms with equal delays drive one. The others show
// that a seal which was left half done keeps no request from its answer.
func (c *calm) sealing() bool {
	begun := func(n *node) bool { return n.group.Seal && n.replica.Markers() != nil }
	return c.even && slices.ContainsFunc(c.nodes, begun) && !replica.Conclusive(c.sealers)
}

func (c *calm) planSeal(n *node) {
	if !c.sealing() {
		return
	}
	wanted := []string{closeSpan, pull, beginSweep, endSweep}
	if n.group.Retire {
		wanted = append(wanted, greet) // a server's routine probes bring the marker to a sweep that it has overtaken
	}
	for _, action := range n.Actions() {
		if slices.Contains(wanted, action.Name) {
			c.want(n, action.Name, func() time.Duration { return pullInterval })
		}
	}
}

// markersText prints, after the prefix, the stage of the span.
func markersText(prefix string, markers *seal.Markers) string {
	if markers == nil {
		return ""
	}
	text := prefix + markers.StageOf(span).String()
	if other := markers.StageOf(otherSpan); other != seal.Open {
		text += fmt.Sprintf(" (and another %v)", other)
	}
	return text
}

// digestText prints, after the prefix, the stage that a digest stands for.
func digestText(prefix string, digest seal.Digest) string {
	var markers *seal.Markers
	for stage := seal.Open; stage <= seal.Retired; stage++ {
		if markers = markers.With(seal.Marker{Span: span, Stage: stage}); markers.Digest() == digest {
			return markersText(prefix, markers)
		}
	}
	return fmt.Sprintf("%s%x", prefix, digest)
}
