package gate

import (
	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// Caller is the credentials that came with a request. A server without TLS
// ignores them, and lets anyone do anything.
type Caller struct {
	Authorization string // the header of that name
	Chain         *access.Chain
}

// Identify returns who is calling, which is nil on a server without TLS.
func (g *Gate) Identify(from Caller) (*access.Identity, *reply.Problem) {
	if g.guard == nil {
		return nil, nil
	}
	id, err := g.guard.Identify(from.Authorization, from.Chain)
	if err != nil {
		return nil, g.deny(reply.Unauthenticated, "%v", err)
	}
	return id, nil
}

// IdentifyAdmin is Identify for what only an administrator may do.
func (g *Gate) IdentifyAdmin(from Caller) (*access.Identity, *reply.Problem) {
	id, p := g.Identify(from)
	if id != nil && !id.Admin {
		return nil, g.deny(reply.Forbidden, "%s may not administer the cluster; use an administrator's credential", id.Name)
	}
	return id, p
}

// Guarded reports whether callers need credentials.
func (g *Gate) Guarded() bool { return g.guard != nil }

// Identities returns the test of whether an identity exists, or nil on a server without TLS.
func (g *Gate) Identities() func(name string) bool {
	if g.guard == nil {
		return nil
	}
	return g.guard.HasIdentity
}

// admit checks a request's caller, limits and rights, and makes its key the caller's own.
func (g *Gate) admit(from Caller, req *node.Request) *reply.Problem {
	id, p := g.Identify(from)
	if p != nil {
		return p
	}
	switch p := Check(*req); {
	case p != nil:
		return g.Reject(*req, p)
	case id == nil:
	case req.Propose && !id.MayPropose(req.Slot):
		return g.deny(reply.Forbidden, "%s may not propose for this slot; ask for the right in %s", id.Name, access.AccessFile)
	case req.Propose:
		req.Proposal.Key = id.Own(req.Proposal.Key)
	case !id.MayRead(req.Slot):
		return g.deny(reply.Forbidden, "%s may not read this slot; ask for the right in %s", id.Name, access.AccessFile)
	}
	return nil
}

func (g *Gate) deny(kind reply.Kind, format string, args ...any) *reply.Problem {
	g.metrics.denied.WithLabelValues(kind.Name).Inc()
	return kind.Because(format, args...)
}
