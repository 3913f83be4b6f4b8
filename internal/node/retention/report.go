package retention

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/store/usage"
)

// Report is what one node knows of seals and retention, without asking any other.
type Report struct {
	// Ledger has the latest watermarks in its rules.
	Ledger Ledger `json:"ledger,omitzero"`
	// Space is that of this node's own store, if it has been Measured.
	Space    []usage.Prefix `json:"space,omitempty"`
	Measured bool           `json:"measured"`
}

// space measures the store for a Report, which must not wait for a slow disk: the node would be taken for down.
type space struct {
	mu        sync.Mutex
	last      []usage.Prefix
	measured  bool
	measuring chan struct{} // nil, or closed when the measuring ends
}

const spacePatience = 250 * time.Millisecond

// Report is for the status.
func (k *Coordinator) Report() Report {
	s, ledger := &k.space, k.known()
	ledger.Rules = k.watermarks.latest(ledger.Rules)
	s.mu.Lock()
	if s.measuring == nil {
		s.measuring = make(chan struct{})
		go k.measure()
	}
	measured := s.measuring
	s.mu.Unlock()
	select {
	case <-measured:
	case <-time.After(spacePatience):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return Report{ledger, s.last, s.measured}
}

func (k *Coordinator) measure() {
	prefixes, err := k.replicas.Space() // the status shows a disk's troubles in another place
	k.space.mu.Lock()
	defer k.space.mu.Unlock()
	close(k.space.measuring)
	k.space.last, k.space.measured, k.space.measuring = prefixes, err == nil, nil
}
