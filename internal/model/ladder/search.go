package ladder

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// Method is a way to prove safety. docs/checker.md compares them.
type Method int

// Package search has a function for each.
const (
	Merging Method = iota
	ByCases
	Stateless
)

// MethodFor returns the method that is most likely to finish a scenario.
// The merging search suits all but a lost disk at five replicas, a change of home and a disk that is set aside, on which it does not end.
func MethodFor(s Scenario) Method {
	if s.Replicas == 5 && s.DiskLosses > 0 || s.Rehome || s.StandIns > 0 {
		return ByCases
	}
	return Merging
}

func (p Plan) isPlain() bool { return p.Goal == nil && !p.Whole }

// search leaves a certificate only if the rung is safe. The bounds that a check reports need witnesses: those that were given, and
// those of the ladder's proofs. The ladder's samples have theirs in a test.
func (p Plan) search(ctx context.Context, r rung, last bool) (check.Report, error) {
	report, err := p.run(ctx, r, last)
	if proved := report.Outcome == check.Safe; err == nil && (proved && p.Goal == nil || last && (proved || report.Outcome == check.Sampled)) {
		reached, missed := r.Witness()
		report.Reached, report.Missed = append(report.Reached, reached...), append(report.Missed, missed...)
		if proved && len(missed) > 0 {
			report.Outcome = check.Vacuous
		}
	}
	if last && p.Certificate != "" && (err != nil || report.Outcome != check.Safe) {
		if written, _ := os.Lstat(p.Certificate); written != nil && written.Mode().IsRegular() {
			err = errors.Join(err, os.Remove(p.Certificate))
		}
	}
	return report, err
}

func (p Plan) run(ctx context.Context, r rung, last bool) (check.Report, error) {
	opts, system := p.Options, r.System()
	if p.isPlain() {
		r.samples -= r.skipped
	}
	if p.isPlain() && !r.basic {
		system.Repeats = 1 // each state is still computed twice
	}
	switch {
	case r.samples > 0:
		opts.Seed, opts.Runs = p.Seed, r.samples
		return search.Sample(ctx, system, opts)
	case len(system.Endings) > 0:
		return search.Exhaustive(ctx, system, opts)
	case p.Method == Stateless:
		report, err := search.Stateless(ctx, system, opts)
		if err == nil && last && report.Outcome == check.Safe {
			report.UnreducedRuns, _ = search.EstimateUnreduced(ctx, system, 2000) // 0 if time is up
		}
		return report, err
	case last && p.Certificate != "":
		return p.certify(ctx, system)
	case r.byCases:
		return search.ByCases(ctx, system, opts)
	default:
		return p.prove(ctx, system, nil)
	}
}

// prove runs one of the searches that can write a certificate.
func (p Plan) prove(ctx context.Context, system *check.System, certificate io.Writer) (check.Report, error) {
	opts := p.Options
	opts.Without, opts.Certificate = p.Without, certificate
	if p.Method == ByCases {
		return search.ByCases(ctx, system, opts)
	}
	return search.Merge(ctx, system, opts)
}

func (p Plan) certify(ctx context.Context, system *check.System) (check.Report, error) {
	file, err := os.Create(p.Certificate)
	if err != nil {
		return check.Report{}, err
	}
	report, err := p.prove(ctx, system, file)
	return report, errors.Join(err, file.Close())
}
