package recovery_test

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// Nodes a and c have decided a slot, and b has not heard. Then c loses its disk, and the vote in a's log is damaged beyond what parity mends.
func TestAPlanReportsADecisionWhoseVoteIsDamaged(t *testing.T) {
	disk := pebblefs.NewCrashableMem()
	m := newMachine(t, disk, 1)
	s, err := m.open(m.layout)
	must(t, err)
	large := strings.Repeat(".", 60<<10)
	ballot, proposal := paxos.Ballot{Round: 1}, paxos.Proposal{Key: "k", Value: "the vote" + large}
	vote := paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}
	decisions := []replica.Write{{Slot: "paid", Was: vote, Now: paxos.Decision(proposal)}}
	for i := range 20 { // only in a large commit does a decision refer to its vote
		decisions = append(decisions, replica.Write{Slot: strconv.Itoa(i), Now: paxos.Decision(paxos.Proposal{Key: "k", Value: large})})
	}
	for _, writes := range [][]replica.Write{{{Slot: "paid", Now: vote}}, decisions} {
		must(t, s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Writes: writes}}}))
	}
	m.disk, m.counters = disk.CrashClone(pebblefs.Crash{}), t.TempDir()
	must(t, s.Close())
	m.spoilText(proposal.Value)

	b := m.emptySurvey("b")
	header := replica.Header{Seat: 1, Joined: true, Epoch: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}
	b.Owner.Cluster, b.Groups[0] = m.layout.Cluster.String(), recovery.Holdings{Header: header.Append(nil)}
	_, report, err := recovery.NewPlan(m.layout, []*recovery.Survey{m.survey("a"), b}, recovery.Choices{})
	must(t, err)
	for _, want := range []string{"1 group MAY HAVE LOST DECISIONS", "The log of a shows 1 recent decision whose name is damaged"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report does not say %q:\n%s", want, report)
		}
	}
}

// spoilText zeroes a text in each file that holds it.
func (m *machine) spoilText(text string) {
	dirs, err := m.disk.List("/data")
	must(m.t, err)
	for _, dir := range dirs {
		names, _ := m.disk.List("/data/" + dir) // it may be a file
		for _, name := range names {
			path := "/data/" + dir + "/" + name
			content, err := failstop.ReadFile(m.disk, path)
			must(m.t, err)
			if at := bytes.Index(content, []byte(text)); at >= 0 {
				file, err := m.disk.OpenReadWrite(path)
				must(m.t, err)
				_, err = file.WriteAt(make([]byte, len(text)), int64(at))
				must(m.t, errors.Join(err, file.Sync(), file.Close()))
			}
		}
	}
}
