package proof_test

import (
	"bufio"
	"bytes"
	"errors"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

func certifyByCases(t *testing.T) []byte {
	t.Helper()
	var file bytes.Buffer
	report, err := search.ByCases(t.Context(), toy.Ballots(false), search.Options{Certificate: &file})
	if err != nil || report.Outcome != check.Safe || report.Cases <= report.Alarms {
		t.Fatal(report, err)
	}
	return file.Bytes()
}

func TestNoSplitCanBeLeftOutOrInvented(t *testing.T) {
	cases, err := proof.ReadCases(bufio.NewReader(bytes.NewReader(certifyByCases(t))))
	if err != nil {
		t.Fatal(err)
	}
	requireRejection := func(why string) {
		var file bytes.Buffer
		if err := errors.Join(cases.Write(&file), toy.Verify(t.Context(), file.Bytes(), toy.Ballots(false))); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("%s: %v", why, err)
		}
	}
	var spoil func(*proof.Split)
	spoil = func(split *proof.Split) {
		split.Message[0]++
		requireRejection("a split on a message that nobody sends")
		split.Message[0]--
		for _, half := range []**proof.Split{&split.Having, &split.Lacking} {
			if kept := *half; kept != nil {
				*half = nil
				requireRejection("a case that is not refuted")
				*half = kept
				spoil(kept)
			}
		}
	}
	for _, split := range cases.Alarms {
		if split != nil {
			spoil(split)
		}
	}
	clear(cases.Alarms)
	requireRejection("no alarm refuted")
}
