package access

// MayPropose reports whether an identity, which need not be the caller's, may propose for a slot now.
func (g *Guard) MayPropose(identity, slot string) bool {
	id := g.trust.Load().policy.Identities[identity]
	return id != nil && id.MayPropose(slot)
}
