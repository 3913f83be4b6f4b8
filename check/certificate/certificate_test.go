package certificate_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

// provers are the searches that write a certificate.
var provers = map[string]func(context.Context, *check.System, io.Writer) (check.Report, error){
	"merge": func(ctx context.Context, system *check.System, file io.Writer) (check.Report, error) {
		return search.Merge(ctx, system, search.Options{Certificate: file})
	},
	"cases": func(ctx context.Context, system *check.System, file io.Writer) (check.Report, error) {
		return search.ByCases(ctx, system, search.Options{Certificate: file})
	},
}

func TestAViolationLeavesNoCertificateButATraceThatReplays(t *testing.T) {
	for name, prove := range provers {
		var file bytes.Buffer
		report, err := prove(t.Context(), toy.Ballots(true), &file)
		if err != nil || report.Outcome != check.Violated || file.Len() > 0 {
			t.Fatal(name, report, err)
		}
		if _, err := trace.New(toy.Ballots(true), report.Violation); err != nil {
			t.Error(name, err)
		}
	}
}

func TestACertificateHoldsOnlyWholeAndForHandlersThatAreSafe(t *testing.T) {
	for name, prove := range provers {
		var written bytes.Buffer
		if report, err := prove(t.Context(), toy.Ballots(false), &written); err != nil || report.Outcome != check.Safe {
			t.Fatal(name, report, err)
		}
		file := written.Bytes()
		if err := toy.Verify(t.Context(), file, toy.Ballots(false)); err != nil {
			t.Error(name, err)
		}
		if err := toy.Verify(t.Context(), file, toy.Ballots(true)); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("%s, for forgetful members: %v", name, err)
		}
		for _, length := range []int{len(proof.CasesMagic), len(file) / 2, len(file) - 1} {
			if err := toy.Verify(t.Context(), file[:length], toy.Ballots(false)); !errors.Is(err, certificate.ErrRejected) {
				t.Errorf("%s, cut to %d bytes: %v", name, length, err)
			}
		}
	}
}
