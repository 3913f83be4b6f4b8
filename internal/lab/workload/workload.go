// Package workload reads workload files, whose format workloads/README.md
// describes, and turns one into a plan of requests.
package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/workloads"
)

// Workload is some traffic, and the faults that strike during it.
type Workload struct {
	Name  string `json:"name"`
	Why   string `json:"why"`
	Seed  uint64 `json:"seed"`
	Nodes int    `json:"nodes"`

	// Clients makes the loop closed: that many callers take the requests of
	// the first phase in order, each as soon as its last one is answered.
	Clients int `json:"clients,omitempty"`
	// Slots ends the plan early, after that many new slots.
	Slots int `json:"slots,omitempty"`

	// Regions spreads the nodes and the callers out, and Homes has the
	// cluster's home rules, each as PREFIX=ZONE.
	Regions []Region `json:"regions,omitempty"`
	Homes   []string `json:"homes,omitempty"`

	Phases []Phase `json:"phases"`
	Faults []Fault `json:"faults"`

	earlier *Workload // the one that this revisits
}

// Phase is a stretch of steady traffic.
type Phase struct {
	Seconds               float64  `json:"seconds"`
	Rate                  float64  `json:"rate"` // new slots a second
	Racers                Shares   `json:"racers,omitempty"`
	RaceSpreadMs          float64  `json:"race_spread_ms,omitempty"`
	SameValueShare        float64  `json:"same_value_share,omitempty"`
	ReadsPerSlot          float64  `json:"reads_per_slot,omitempty"`
	Zipf                  float64  `json:"zipf,omitempty"`
	ReproposalsPerSlot    float64  `json:"reproposals_per_slot,omitempty"`
	UndecidedReadsPerSlot float64  `json:"undecided_reads_per_slot,omitempty"`
	ValueBytes            Shares   `json:"value_bytes,omitempty"`
	Names                 []string `json:"names,omitempty"`
	// CallersAnywhere has a slot's rivals and readers come from any region with callers.
	CallersAnywhere bool `json:"callers_anywhere,omitempty"`
}

// Shares says how often each of some numbers is drawn.
type Shares map[int]float64

// Open reads the workload file at path, or else the built-in one of that name.
func Open(path string) (*Workload, error) {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		if text, err = workloads.Files.ReadFile(path + ".json"); err != nil {
			return nil, fmt.Errorf("%s is neither a file nor a built-in workload (%s)", path, strings.Join(BuiltIn(), ", "))
		}
	}
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// BuiltIn names the workloads that ship inside the binary.
func BuiltIn() []string {
	names, _ := fs.Glob(workloads.Files, "*.json")
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".json")
	}
	slices.Sort(names)
	return names
}

// Parse reads and validates the text of a workload file.
func Parse(text []byte) (*Workload, error) {
	w := &Workload{Nodes: 5}
	if err := textfile.DecodeJSON(text, w); err != nil {
		return nil, err
	}
	return w, w.Validate()
}

// Validate says what is wrong with a workload. The names of its faults are for
// whoever applies them to judge.
func (w *Workload) Validate() error {
	switch {
	case len(w.Phases) == 0:
		return errors.New(`give at least one phase in "phases"`)
	case w.Clients < 0 || w.Slots < 0:
		return errors.New(`"clients" and "slots" cannot be negative`)
	case w.Clients > 0 && len(w.Phases) > 1:
		return errors.New("a closed loop has one phase")
	}
	for i, p := range w.Phases {
		if err := p.validate(); err != nil {
			return fmt.Errorf("phase %d: %w", i+1, err)
		}
	}
	for i, f := range w.Faults {
		switch {
		case i > 0 && f.AtSeconds < w.Faults[i-1].AtSeconds:
			return fmt.Errorf(`fault %d: list the faults in the order of their "at_s"`, i+1)
		case i == 0 && f.Nodes.Role == Same:
			return fmt.Errorf(`fault 1: "nodes" cannot be %q with no fault before it`, Same)
		}
	}
	return w.validateRegions()
}

func (p Phase) validate() error {
	if p.Seconds <= 0 {
		return errors.New(`"seconds" must be more than 0`)
	}
	if min(p.Rate, p.RaceSpreadMs, p.SameValueShare, p.ReadsPerSlot, p.Zipf, p.ReproposalsPerSlot, p.UndecidedReadsPerSlot) < 0 {
		return errors.New("no rate, share, spread or exponent can be negative")
	}
	for _, name := range p.Names {
		if !strings.Contains(name, "{n}") && !strings.Contains(name, "{r}") {
			return fmt.Errorf("put {n} or {r} in the name %q, or every slot gets the same one", name)
		}
	}
	return errors.Join(p.Racers.validate("racers", 1), p.ValueBytes.validate("value_bytes", 0))
}

func (s Shares) validate(field string, least int) error {
	total := 0.0
	for number, share := range s {
		if number < least || share < 0 {
			return fmt.Errorf("%q needs numbers from %d and shares from 0, not %d: %g", field, least, number, share)
		}
		total += share
	}
	if len(s) > 0 && total == 0 {
		return fmt.Errorf("%q needs a share above 0", field)
	}
	return nil
}

// Duration is how long the traffic lasts.
func (w *Workload) Duration() time.Duration {
	var total time.Duration
	for _, p := range w.Phases {
		total += seconds(p.Seconds)
	}
	return total
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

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
