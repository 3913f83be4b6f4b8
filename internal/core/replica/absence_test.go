package replica_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// withAbsentE returns a group of five in which the others have marked the seat of e absent.
func withAbsentE(t *testing.T) *group {
	g := formGroup(t)
	g.tell("mark a e; catch-up a b c d; catch-up b a c d; catch-up c a b d; catch-up a b c d")
	if absent := g.members[0].Epoch().At(replica.Absent); absent != seats([]string{"e"}) {
		t.Fatalf("the absent seats are %b", absent)
	}
	return g
}

func TestARecoveryCountsTheWholeDiskOfAnAbsentSeat(t *testing.T) {
	g := withAbsentE(t)
	if got := replica.Assess([]replica.Header{g.members[0].disk.header, g.members[1].disk.header, g.members[4].disk.header}); got != replica.Sound {
		t.Errorf("three current disks of five are assessed as %v", got)
	}
}

func TestAMarkLeavesAMajorityPresent(t *testing.T) {
	g := withAbsentE(t)
	g.tell("mark a d; mark a c")
	if away := g.members[0].Epoch().Away(); away != seats([]string{"d", "e"}) {
		t.Errorf("the seats that are not present are %b", away)
	}
}

// The ladder's samples seldom get as far: it takes five replicas, and a proposer that has no part in the mark.
func TestAVoteFromBeforeAMarkIsStruckOutWhenItComesLate(t *testing.T) {
	g := formGroup(t)
	g.tell("propose a x; flush a; deliver e; flush e")
	late := g.inFlight
	g.tell("drop; mark b e; catch-up b c d; catch-up c b d; catch-up d b c; catch-up b c d")
	g.tell("timeout a; deliver b; flush b; deliver a; flush a; drop")
	g.inFlight = late
	if g.tell("deliver a"); strings.Contains(g.transcript.String(), "answers") {
		t.Errorf("a counts the vote of a seat that it knows to be absent:\n%s", &g.transcript)
	}
}

// In both stories only a and b forget, and the disk of c goes once its seat has passed to f. The notice is then on e alone, which the others have as absent.
func TestAFinishedMoveOutlastsTheFormerHoldersDiskBesideAnAbsentSeat(t *testing.T) {
	const enrol = "restart f empty reticent enrolled; catch-up f a b e; grant f; "
	for name, story := range map[string]string{
		"e has returned": "mark a e; catch-up a b c d; catch-up b a c d; catch-up c a b d; catch-up a b c d; backup a; backup b; catch-up e a b c; " +
			enrol + "catch-up f a b c e",
		"e is marked after the notice": "backup a; backup b; " + enrol + "pull f a b e; run a b e f; " +
			"mark a e; catch-up a b c d; catch-up b a c d; catch-up c a b d; catch-up a b c d; catch-up f a b c",
	} {
		for _, loss := range []string{"restart c empty reticent", "restart c empty; lose d c"} {
			t.Run(name+", "+loss, func(t *testing.T) {
				g := formGroup(t)
				g.tell(story + "; propose a x; run a b f; timeout a; run a b f; drop")
				g.hasSaid("a answers won x")
				g.tell("restart a restored unknown; restart b restored unknown; " + loss)
				g.tell("catch-up c a b d; catch-up a b c d; catch-up b a c d")
				if g.members[0].Voting() {
					t.Error("a goes on without e and f")
				}
				g.tell("catch-up e a b c d")
				g.findsXOnlyWithF("a b c d e")
			})
		}
	}
}

// The slot is decided on c, d and e. If a and b counted the empty disk of d, only c would hold it once e is absent.
func TestAMarkCountsNoCopyOfAnEmptyDisk(t *testing.T) {
	g := formGroup(t)
	g.tell("propose c x; run c d e; timeout c; run c d e; drop")
	g.hasSaid("c answers won x")
	g.tell("restart d empty; flush d; mark a e; catch-up a b d; catch-up b a d; catch-up c a b; catch-up c a b")
	if absent := g.members[index("c")].Epoch().At(replica.Absent); absent != 0 {
		t.Errorf("the absent seats are %b, though a and b have copied no majority of voters", absent)
	}
}
