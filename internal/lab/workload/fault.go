package workload

import (
	"encoding/json"
	"fmt"
	"time"
)

// Fault is something done to the cluster at a planned time.
type Fault struct {
	AtSeconds float64 `json:"at_s"`
	Do        string  `json:"do"`
	Nodes     Nodes   `json:"nodes,omitzero"`

	// What these mean, if anything, depends on Do.
	To    []int   `json:"to,omitempty"`
	Ms    float64 `json:"ms,omitempty"`
	Share float64 `json:"share,omitempty"`
	Rule  string  `json:"rule,omitempty"`
}

// At is when the fault strikes, from the start of the run.
func (f Fault) At() time.Duration { return seconds(f.AtSeconds) }

// Nodes says whom a fault strikes: the nodes of some numbers, or those that
// have a role when its time comes.
type Nodes struct {
	Numbers []int
	Role    string
}

// The roles.
const (
	Leader = "leader" // the leader of a system that has one, else node 0
	Same   = "same"   // the nodes of the last fault
)

// UnmarshalJSON reads a list of numbers or a role.
func (n *Nodes) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, &n.Numbers) == nil {
		return nil
	}
	if json.Unmarshal(text, &n.Role) == nil && (n.Role == Leader || n.Role == Same) {
		return nil
	}
	return fmt.Errorf(`"nodes" is a list of numbers, %q or %q, not %s`, Leader, Same, text)
}

// MarshalJSON writes what UnmarshalJSON reads.
func (n Nodes) MarshalJSON() ([]byte, error) {
	if n.Role != "" {
		return json.Marshal(n.Role)
	}
	return json.Marshal(n.Numbers)
}
