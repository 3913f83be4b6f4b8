package workload

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/pflag"
)

// Overrides are the changes that a command line makes to a workload. A zero
// field changes nothing.
type Overrides struct {
	Duration              time.Duration
	Rate, SurgeRate       float64
	Clients, Slots, Nodes int
	Seed                  uint64
	NoHomes               bool
	Revisit               bool // visit the slots that the workload decided in an earlier run
}

// AddFlags gives a flag to each field but Revisit, which also needs a prefix.
func (o *Overrides) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&o.Duration, "duration", 0, "stretch the workload, with the times of its faults, to this length")
	flags.Float64Var(&o.Rate, "rate", 0, "scale the workload to this many new slots a second, in its busiest phase")
	flags.Float64Var(&o.SurgeRate, "surge-rate", 0, "give only the busiest phase this many new slots a second")
	flags.IntVar(&o.Clients, "clients", 0, "run a closed loop of this many clients")
	flags.IntVar(&o.Slots, "slots", 0, "stop after this many new slots, if the time is not up first")
	flags.IntVar(&o.Nodes, "nodes", 0, "how many nodes a local cluster has (default the workload's)")
	// --no-homes gains nothing. Give it only to see what the rules gain: a p99 of 159 ms without them (journal/regions.md).
	flags.BoolVar(&o.NoHomes, "no-homes", false, "leave out the workload's home rules")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of the plan (default the workload's)")
}

// Apply changes w, and says if the result is not valid.
func (o Overrides) Apply(w *Workload) error {
	w.Clients, w.Slots = cmp.Or(o.Clients, w.Clients), cmp.Or(o.Slots, w.Slots)
	w.Nodes, w.Seed = cmp.Or(o.Nodes, w.Nodes), cmp.Or(o.Seed, w.Seed)
	if o.NoHomes {
		w.Homes = nil
	}
	if o.Duration != 0 {
		w.Stretch(o.Duration)
	}
	switch {
	case o.Revisit:
		if err := w.revisit(o.Rate); err != nil {
			return err
		}
	case o.Rate != 0 && w.Clients > 0:
		return errors.New("a closed loop has no rate: leave out --rate, or choose an open workload")
	case o.Rate != 0:
		w.setRate(o.Rate)
	}
	if o.SurgeRate != 0 {
		w.busiest().Rate = o.SurgeRate
	}
	return w.Validate()
}

// Stretch scales the phases and the times of the faults to last for d in all.
func (w *Workload) Stretch(d time.Duration) {
	factor := float64(d) / float64(w.Duration())
	for i := range w.Phases {
		w.Phases[i].Seconds *= factor
	}
	for i := range w.Faults {
		w.Faults[i].AtSeconds *= factor
	}
}

func (w *Workload) busiest() *Phase {
	busiest := &w.Phases[0]
	for i, p := range w.Phases {
		if p.Rate > busiest.Rate {
			busiest = &w.Phases[i]
		}
	}
	return busiest
}

func (w *Workload) setRate(rate float64) {
	highest := w.busiest().Rate
	for i, p := range w.Phases {
		if p.Rate > 0 {
			w.Phases[i].Rate = rate * p.Rate / highest
		}
	}
}
