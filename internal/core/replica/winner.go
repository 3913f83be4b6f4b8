package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Did this proposal win? It did if the decision has its owner, key and value. So a retry wins again, and a rival with
// the same value, or another identity with the same key, does not.
//
// A key has an owner only with TLS. If TLS has been turned on or off since the win, the winner's retry therefore has
// another owner than the decision. With equal values:
//
//	decided              asked                  outcome
//	7, no owner          7 of any identity      Won: the key belonged to whoever had it, and still does
//	7 of billing         billing:7, no TLS      Won: without TLS that is how a caller names its identity
//	7 of billing         7, no TLS              Unclear: the caller may be billing, or an identity that lost with 7
//	7 of job, Joined     job:7 of any identity  Unclear unless AlwaysTLS: release 0.1.0 may have taken job:7 without TLS
//	7 of job, Joined     7 of job               Unclear if OnceWithoutTLS, for the same reason; else Won
//
// Anything else has lost. A Doubted decision is a Joined one that brings OnceWithoutTLS with it.

// Security is what a node knows of the cluster's use of TLS, when it is asked a proposal.
type Security uint8

const (
	// WithTLS: callers have identities, but the cluster may once have run without.
	WithTLS Security = iota
	// AlwaysTLS: the node has never run without TLS, and the proposal's key begins with the name of an identity.
	AlwaysTLS
	// WithoutTLS: callers have no identities.
	WithoutTLS
	// OnceWithoutTLS: callers have identities, and the node knows that it has run without.
	OnceWithoutTLS
)

// hearPlainText has a new disk learn what the one before it knew. That is flushed no later than the page's records.
func (r *Replica) hearPlainText(page *PullReply) {
	if h := &r.header; page.PlainText && !h.Joined && !h.PlainText && !r.plainText {
		h.PlainText, r.waiting.header = true, true
	}
}

// informed adds what the replica has heard to what its node knows.
func (r *Replica) informed(security Security) Security {
	if security != WithoutTLS && r.header.PlainText {
		return OnceWithoutTLS
	}
	return security
}

// Judge returns what a proposal is told of its slot's decision: Won, Lost or Unclear.
func Judge(asked, decided paxos.Proposal, security Security) Outcome {
	if decided.Format4 == paxos.Doubted && security != WithoutTLS {
		security = OnceWithoutTLS
	}
	switch {
	case security == OnceWithoutTLS && decided.IsJoined() && !asked.IsJoined() && asked.Same(decided):
		return Unclear // only an import of that very record is Joined itself
	case asked.Same(decided):
		return Won
	case asked.Value != decided.Value:
		return Lost
	case security == WithoutTLS && asked.JoinedKey() == decided.JoinedKey():
		return Won
	case security == WithoutTLS && asked.Key == decided.Key && paxos.Whose(asked.Owner, decided.Owner) == paxos.Unknown:
		return Unclear
	case security == WithoutTLS || asked.Owner == "": // with TLS, only an import has no owner
		return Lost
	case asked.Key == decided.Key && paxos.Whose(asked.Owner, decided.Owner) == paxos.Own:
		return Won
	case decided.IsJoined() && asked.Key == decided.JoinedKey() && security != AlwaysTLS:
		return Unclear
	}
	return Lost
}
