package replica_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestAnAttestationWhoseSeatHasPassedOnDoesNotCount(t *testing.T) {
	old := replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}
	now := replica.Epoch{{Term: 1, Holder: 4}, {Holder: 2}, {Holder: 3}}
	for name, c := range map[string]struct {
		attestations []replica.Attestation
		want         bool
	}{
		"nobody":                            {nil, false},
		"one of three":                      {[]replica.Attestation{{Seat: 0, Epoch: old}}, false},
		"two of three":                      {[]replica.Attestation{{Seat: 0, Epoch: old}, {Seat: 1, Epoch: old}}, true},
		"both holders of one seat":          {[]replica.Attestation{{Seat: 0, Epoch: old}, {Seat: 0, Epoch: now}}, false},
		"the old holder, and one who knows": {[]replica.Attestation{{Seat: 0, Epoch: old}, {Seat: 1, Epoch: now}}, false},
		"the new holder, and one who lags":  {[]replica.Attestation{{Seat: 0, Epoch: now}, {Seat: 1, Epoch: old}}, true},
	} {
		if got := replica.Conclusive(c.attestations); got != c.want {
			t.Errorf("%s: conclusive is %v", name, got)
		}
	}
}
