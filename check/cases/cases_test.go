package cases_test

import (
	"bufio"
	"bytes"
	"errors"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/toy"
)

func certify(t *testing.T) []byte {
	t.Helper()
	var file bytes.Buffer
	report, err := cases.Search(t.Context(), toy.Ballots(false), cases.Options{Certificate: &file})
	if err != nil || report.Outcome != check.Safe || report.Cases <= report.Alarms {
		t.Fatal(report, err)
	}
	return file.Bytes()
}

func TestNoSplitCanBeLeftOutOrInvented(t *testing.T) {
	proof, err := deduce.Read(bufio.NewReader(bytes.NewReader(certify(t))))
	if err != nil {
		t.Fatal(err)
	}
	requireRejection := func(why string) {
		var file bytes.Buffer
		if err := errors.Join(proof.Write(&file), toy.Verify(t.Context(), file.Bytes(), toy.Ballots(false))); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("%s: %v", why, err)
		}
	}
	var spoil func(*deduce.Split)
	spoil = func(split *deduce.Split) {
		split.Message[0]++
		requireRejection("a split on a message that nobody sends")
		split.Message[0]--
		for _, half := range []**deduce.Split{&split.Having, &split.Lacking} {
			if kept := *half; kept != nil {
				*half = nil
				requireRejection("a case that is not refuted")
				*half = kept
				spoil(kept)
			}
		}
	}
	for _, split := range proof.Alarms {
		if split != nil {
			spoil(split)
		}
	}
	clear(proof.Alarms)
	requireRejection("no alarm refuted")
}
