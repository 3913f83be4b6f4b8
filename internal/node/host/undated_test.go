package host

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

func TestOnlyAReplicaThatHasTheSealCallsAnUndatedNameSealed(t *testing.T) {
	var markers *seal.Markers
	expect := func(want replica.Outcome, says string) {
		t.Helper()
		if got, value := sealedUndated("r/2020/03/01HR", markers); got != want || value != says {
			t.Errorf("with %v it answers %v %q", markers.List(), got, value)
		}
	}
	expect(replica.Refused, "")
	markers = markers.With(seal.Marker{Span: seal.Prefix("r/"), Stage: seal.Sealed}, seal.Marker{Span: seal.Dated("r/", 1_500_000_000_000).Strict(), Stage: seal.Retired})
	expect(replica.Sealed, "")
	markers = markers.With(seal.Marker{Span: seal.Dated("r/", 1_700_000_000_000).Strict(), Stage: seal.Retired})
	expect(replica.Sealed, MayHaveBeenDeleted)
}
