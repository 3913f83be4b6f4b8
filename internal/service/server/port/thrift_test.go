package port

import (
	"crypto/tls"
	"slices"
	"testing"
)

func TestOnlyABacklogOfHandshakesDoesWithoutMLKEM(t *testing.T) {
	gate := newTurnstile(1)
	config := thrifty(&tls.Config{MinVersion: tls.VersionTLS13}, gate)
	classical := func(offered ...tls.CurveID) bool {
		other, _ := config.GetConfigForClient(&tls.ClientHelloInfo{SupportedCurves: offered})
		return other != nil && other.MinVersion == tls.VersionTLS13 && slices.Equal(other.CurvePreferences, []tls.CurveID{tls.X25519})
	}
	for range 1 + shortQueue/backlogShare {
		if classical(tls.X25519MLKEM768, tls.X25519) {
			t.Fatalf("it did so when %d were waiting", gate.fresh.Len())
		}
		gate.join(false)
	}
	if !classical(tls.X25519MLKEM768, tls.X25519) {
		t.Error("it did not when many were waiting")
	}
	if classical(tls.X25519MLKEM768) {
		t.Error("it did so for a client that insists on ML-KEM")
	}
}
