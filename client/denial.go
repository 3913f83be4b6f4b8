package client

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// One or two endpoints may be balancers, and lead to the one node that is late to learn of a credential. So each is
// dialled again denialRedials times before its refusal counts.
const (
	maxBalancers  = 2
	denialRedials = 6
	// denialCountLasts is how long further refusals then count at once.
	denialCountLasts = 10 * time.Second
)

// denials counts the dials in a row on which an address has refused the credential.
type denials struct {
	redials     int
	redialledAt time.Time
	redialling  bool // the last refusal does not count
}

func (l *link) noteDenial() {
	if time.Since(l.redialledAt) >= denialCountLasts {
		l.redials = 0
	}
	if l.redialling = l.redials < denialRedials && len(l.client.addresses) <= maxBalancers && l.mayBeBalancer(); l.redialling {
		l.redials, l.redialledAt = l.redials+1, time.Now()
		l.client.after(retryInterval/4, l.open)
	}
}

// denial returns a node's reason if most of the first nodes that the call could
// use refuse the credential. A few may only be late to learn of a new one. Nor is a call denied while a node is at work on it.
func (call *call) denial() (reason error) {
	if slices.ContainsFunc(call.attempts, func(a *attempt) bool { return a.id != 0 && !a.withdrawn() }) {
		return nil
	}
	links := call.replicas(nil)
	endpoints := call.client.endpoints
	links = append(links, endpoints[:min(len(endpoints), paxos.MaxSeats-len(links))]...)
	denials := 0
	for _, l := range links {
		if errors.Is(l.fault, ErrDenied) && len(call.attempts) == 0 {
			l.want(call.request.Slot, true) // a new dial replaces an old refusal, since the credential may have been renewed
		}
		if errors.Is(l.fault, ErrDenied) && !l.redialling {
			reason, denials = l.fault, denials+1
		}
	}
	if denials <= len(links)/2 {
		return nil
	}
	return reason
}

// isFinalDenial reports whether a node has found no right to the prefix, or most of the first few endpoints have refused the
// credential. One alone may only be late to learn of a new credential, and is counted in deniers.
func (l *feeds) isFinalDenial(refusal *stream.ListError, deniers map[string]int, address string) bool {
	if refusal.Status != http.StatusUnauthorized {
		return refusal.Status == http.StatusForbidden
	}
	deniers[address]++
	return len(deniers) > min(len(l.endpoints), paxos.MaxSeats)/2 && (len(l.endpoints) > maxBalancers || deniers[address] > denialRedials)
}
