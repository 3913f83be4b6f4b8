package server

import (
	"net/http"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/audit"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/tenant"
)

// Time passes between a request's headers and its effect: its body has to arrive, a rate limit may hold it back, and it
// may wait for hours. Meanwhile a credential can be revoked, or a right withdrawn. So every way in calls [gate.check] just
// before each effect, and again before it answers after a wait. No other function decides who may do what.

// credentials is what a request says of its caller. A server without TLS ignores them, and lets anyone do anything.
type credentials struct {
	authorization string // the header of that name
	chain         *access.Chain
	meant         access.Binding // the cluster and identity that the caller has named, if any
	address       string         // for the audit log
}

// visitor is what some credentials have proved to be. It never changes, so a connection's calls share one.
type visitor struct {
	from    credentials
	id      *access.Identity // nil without TLS, or if the credentials are not valid
	tenant  *tenant.Tenant
	invalid error // why they are not
	term    access.Term
}

// recognize goes by the access file as it is now.
func (g *gate) recognize(from credentials) visitor {
	v := visitor{from: from}
	if g.guard != nil {
		v.id, v.term, v.invalid = g.guard.IdentifyForTerm(from.authorization, from.chain)
		v.tenant = g.tenants.Of(v.id)
	}
	return v
}

// current returns v if recognize would return the same now, and otherwise what that does return.
func (g *gate) current(v *visitor, now time.Time) *visitor {
	if g.guard == nil || g.guard.Stands(v.term, now) {
		return v
	}
	return new(g.recognize(v.from))
}

// An action is a kind of thing that a caller may ask for.
type action struct {
	verb, object string                           // for refusals and the audit log
	allowed      func(access.Rights, string) bool // of an object's name
	onSlots      bool                             // it tells of slots or decides them, so a closed cluster refuses it
}

var (
	proposing = &action{"propose", "slot", access.Rights.MayPropose, true}
	reading   = &action{"read", "slot", access.Rights.MayRead, true}
	trimming  = &action{"trim", "chain", isAdmin, true}
	listing   = &action{"list", "prefix", access.Rights.MayRead, true}
	watching  = &action{"watch", "prefix", access.Rights.MayRead, true}
	// watchingWhole shows every winner's key, as a backup needs.
	watchingWhole = &action{"administer", "route", isAdmin, true}

	// These are the audiences of routes. A route for the identified checks each slot's rights besides.
	admins     = &action{"administer", "route", isAdmin, false}
	observers  = &action{"observe", "route", func(r access.Rights, _ string) bool { return r.MayObserve() }, false}
	identified = &action{"call", "route", func(access.Rights, string) bool { return true }, false}
	anyone     = new(action)
)

func isAdmin(r access.Rights, _ string) bool { return r.Admin }

// check returns the problem that keeps a caller from an action on the named object, or nil.
func (g *gate) check(v *visitor, a *action, name string) *problem.Problem {
	if p := g.checkMeant(v); p != nil {
		return p
	}
	switch {
	case a == anyone:
	case v.invalid != nil:
		return g.unauthenticated(v)
	case v.id != nil && !a.allowed(v.id.Rights, name):
		return g.forbid(v, a, name)
	case a.onSlots:
		return g.closed(&v.from)
	}
	return nil
}

// checkNow is check for credentials that were last looked at some time ago.
func (g *gate) checkNow(from credentials, a *action, name string) *problem.Problem {
	return g.check(new(g.recognize(from)), a, name)
}

// checkCall is check for a proposal or a read. It makes the caller's identity the owner of a proposal's key.
func (g *gate) checkCall(v *visitor, req *node.Request) *problem.Problem {
	if p := checkLimits(*req); p != nil && v.invalid == nil {
		return g.reject(*req, p)
	}
	if !req.Propose {
		return g.check(v, reading, req.Slot)
	}
	if v.id != nil {
		req.Proposal.Owner = v.id.Name
	}
	return g.check(v, proposing, req.Slot)
}

// check is that of the call's kind.
func (c *gateCall) check(v *visitor) *problem.Problem {
	if w := c.working(); w != nil {
		return c.gate.checkDeclared(v, &w.declared)
	}
	return c.gate.checkCall(v, c.req)
}

// checkAgain is for a call that has been delayed, or has waited, since it was submitted.
func (c *gateCall) checkAgain() {
	if c.problem == nil {
		c.problem = c.check(c.gate.current(c.who, time.Now()))
	}
}

func (g *gate) checkMeant(v *visitor) *problem.Problem {
	actual := access.Binding{Cluster: g.cluster}
	if v.id != nil {
		actual.Identity = v.id.Name
	}
	return CheckBinding(v.from.meant, actual)
}

// MeantBy returns the cluster that a request is meant for, and the identity that it means to come from.
func MeantBy(r *http.Request) access.Binding {
	return access.Binding{Cluster: strings.Join(r.Header[access.ClusterHeader], ","), Identity: strings.Join(r.Header[access.IdentityHeader], ",")}
}

// CheckBinding returns the problem of a request that means another cluster or identity than the actual ones, or nil.
// Without TLS there is no actual identity.
func CheckBinding(meant, actual access.Binding) *problem.Problem {
	switch {
	case meant.Cluster != "" && meant.Cluster != actual.Cluster:
		return problem.Misdirected.Because("this is cluster %s, not %.64q; check the endpoints and any load balancer. Nothing was proposed", actual.Cluster, meant.Cluster)
	case meant.Identity != "" && actual.Identity != "" && meant.Identity != actual.Identity:
		return problem.Unauthenticated.Because("the credential is that of %s, and not of %.64q; a retry under another identity could lose to itself. Nothing was proposed", actual.Identity, meant.Identity)
	}
	return nil
}

// identities returns the test of whether an identity exists, or nil on a server without TLS.
func (g *gate) identities() func(name string) bool {
	if g.guard == nil {
		return nil
	}
	return g.guard.HasIdentity
}

// unauthenticated refuses a caller who has no valid credential.
func (g *gate) unauthenticated(v *visitor) *problem.Problem {
	g.metrics.denied.WithLabelValues(problem.Unauthenticated.Name).Inc()
	g.audit.RecordOrCount(audit.Event{Kind: "refused", Action: "authenticate"}, "reason", v.invalid, "from", v.from.address)
	return problem.Unauthenticated.Because("%v", v.invalid)
}

func (g *gate) forbid(v *visitor, a *action, name string) *problem.Problem {
	g.metrics.denied.WithLabelValues(problem.Forbidden.Name).Inc()
	v.tenant.CountForbidden()
	g.audit.RecordOrCount(audit.Event{Kind: "refused", Identity: v.id.Name, Action: a.verb}, a.object, name, "from", v.from.address)
	return problem.Forbidden.Because("%s may not %s (%s %q); ask for the right in %s", v.id.Name, a.verb, a.object, name, access.AccessFile)
}
