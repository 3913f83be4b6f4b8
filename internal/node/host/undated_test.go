package host

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestOnlyAReplicaThatHasTheSealCallsAnUndatedNameSealed(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	expect := func(want replica.Outcome, says string) {
		t.Helper()
		if got, value := g.sealedUndated("r/2020/03/01HR"); got != want || value != says {
			t.Errorf("with %v it answers %v %q", g.replica.Markers().List(), got, value)
		}
	}
	expect(replica.Refused, "")
	g.replica.Close(seal.Prefix("r/"))
	g.replica.Retire(seal.Dated("r/", 1_500_000_000_000).Strict())
	expect(replica.Refused, "")
	g.replica.Retire(seal.Dated("r/", 1_700_000_000_000).Strict())
	expect(replica.Sealed, MayHaveBeenDeleted)
}
