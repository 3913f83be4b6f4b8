package port

import (
	"crypto/tls"
	"slices"
)

// thrifty returns config, but for this: while the turnstile is backed up, a client that allows it gets
// X25519 without ML-KEM. That is a quarter less work, and on a small machine decides whether a burst is served in time.
func thrifty(config *tls.Config, t *turnstile) *tls.Config {
	if config == nil {
		return nil
	}
	usual, classical := config.Clone(), config.Clone()
	classical.CurvePreferences = []tls.CurveID{tls.X25519}
	usual.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if t.backedUp() && slices.Contains(hello.SupportedCurves, tls.X25519) {
			return classical, nil
		}
		return nil, nil
	}
	return usual
}
