package ladder

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/dpor"
	"github.com/verdict-project/verdict/check/exhaust"
	"github.com/verdict-project/verdict/check/merge"
	"github.com/verdict-project/verdict/check/sample"
	"github.com/verdict-project/verdict/internal/model"
)

// Method is a way to prove safety. docs/checker.md compares them.
type Method int

// Each is a package of check: merge, cases and dpor.
const (
	Merging Method = iota
	ByCases
	Stateless
)

// MethodFor returns the method that is most likely to finish a scenario.
// The merging search suits all but a lost disk at five replicas, on which it does not end.
func MethodFor(s model.Scenario) Method {
	if s.Replicas == 5 && s.DiskLosses > 0 {
		return ByCases
	}
	return Merging
}

func (p Plan) search(ctx context.Context, r rung, last bool) (check.Report, error) {
	switch system := r.System(); {
	case r.samples > 0:
		return sample.Search(ctx, system, sample.Options{Options: p.Options, Seed: p.Seed, Runs: r.samples})
	case len(system.Endings) > 0:
		return exhaust.Search(ctx, system, p.Options)
	case p.Method == Stateless:
		report, err := dpor.Search(ctx, system, dpor.Options{Options: p.Options})
		if err == nil && last && report.Outcome == check.Safe {
			report.UnreducedRuns, _ = dpor.EstimateUnreduced(ctx, system, 2000) // 0 if time is up
		}
		return report, err
	case last && p.Certificate != "":
		return p.certify(ctx, system)
	default:
		return p.prove(ctx, system, nil)
	}
}

// prove runs one of the searches that can write a certificate.
func (p Plan) prove(ctx context.Context, system *check.System, certificate io.Writer) (check.Report, error) {
	if p.Method == ByCases {
		return cases.Search(ctx, system, cases.Options{Options: p.Options, Certificate: certificate})
	}
	return merge.Search(ctx, system, merge.Options{Options: p.Options, Without: p.Without, Certificate: certificate})
}

// certify leaves a certificate only if the system is safe.
func (p Plan) certify(ctx context.Context, system *check.System) (check.Report, error) {
	file, err := os.Create(p.Certificate)
	if err != nil {
		return check.Report{}, err
	}
	report, err := p.prove(ctx, system, file)
	err = errors.Join(err, file.Close())
	if written, _ := os.Lstat(p.Certificate); written != nil && written.Mode().IsRegular() && (err != nil || report.Outcome != check.Safe) {
		err = errors.Join(err, os.Remove(p.Certificate))
	}
	return report, err
}
