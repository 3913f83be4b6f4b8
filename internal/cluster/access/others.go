package access

import "time"

// Barred returns a time for which this node has let an identity, which need not be the caller's, propose nothing for a slot. It is 0 if it may now.
func (g *Guard) Barred(identity, slot string) time.Duration {
	t := g.trust.Load()
	if id := t.policy.Identities[identity]; id != nil && id.MayPropose(slot) {
		return 0
	}
	return time.Since(t.inForce)
}
