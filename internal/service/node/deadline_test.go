package node

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

type deadlineCase struct {
	outlook
	want time.Duration
}

func expectDeadlines(t *testing.T, cases map[string]deadlineCase) {
	t.Helper()
	for name, c := range cases {
		if c.size = 5; c.deadline() != c.want {
			t.Errorf("%s gives a call up after %v, want %v", name, c.deadline(), c.want)
		}
	}
}

func TestOnlyAVoterWithAMajorityWaitsLongerForItsSlowDisk(t *testing.T) {
	const slow = 450 * time.Millisecond
	member := func(own host.ReplicaStatus, flush time.Duration) outlook {
		return outlook{member: true, own: own, opened: true, flush: flush}
	}
	voter := host.ReplicaStatus{Voters: 3}
	expectDeadlines(t, map[string]deadlineCase{
		"a voter on a slow disk":     {member(voter, slow), slowDiskDeadline},
		"a voter on a quick disk":    {member(voter, time.Millisecond), pace.Deadline},
		"a voter on a hung disk":     {member(voter, time.Minute), pace.Deadline},
		"a replica that catches up":  {member(host.ReplicaStatus{Voters: 3, Trouble: "behind"}, slow), pace.Deadline},
		"a replica that is cut off":  {member(host.ReplicaStatus{Voters: 1, Trouble: "alone"}, slow), minorityDeadline},
		"an heir that has not heard": {member(host.ReplicaStatus{Heir: true, Trouble: "alone"}, slow), pace.Deadline},
		"a node outside the group":   {outlook{opened: true, flush: slow}, pace.Deadline},
	})
}

func TestANodeWhoseStoreIsNotOpenRefusesEarlyOnceAllHaveFailedACall(t *testing.T) {
	expectDeadlines(t, map[string]deadlineCase{
		"a node with no store that has tried all":     {outlook{triedAll: true}, minorityDeadline},
		"a node with no store that has more to ask":   {outlook{}, pace.Deadline},
		"a node outside the group that has tried all": {outlook{opened: true, triedAll: true}, pace.Deadline},
	})
}
