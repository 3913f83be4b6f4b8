package modular_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/internal/contract"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/modular"
)

func certify(t *testing.T) []byte {
	t.Helper()
	var file bytes.Buffer
	report, err := modular.Search(t.Context(), toy.Ballots(false), modular.Options{Certificate: &file})
	if err != nil || report.Outcome != check.Safe || report.Search != modular.Name {
		t.Fatal(report, err)
	}
	return file.Bytes()
}

func TestAContractThatLeavesAnythingOutIsRejected(t *testing.T) {
	whole, err := contract.Read(bytes.NewReader(certify(t)))
	if err != nil {
		t.Fatal(err)
	}
	requireRejection := func(why string, spoil func(*contract.File)) {
		spoilt, file := whole, new(bytes.Buffer)
		spoil(&spoilt)
		if err := errors.Join(spoilt.Write(file), toy.Verify(t.Context(), file.Bytes(), toy.Ballots(false))); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("without %s: %v", why, err)
		}
	}
	for i := range whole.Moves {
		requireRejection("a move", func(f *contract.File) { f.Moves = slices.Delete(slices.Clone(f.Moves), i, i+1) })
	}
	for message := range whole.Messages {
		requireRejection("a message", func(f *contract.File) {
			f.Sends = slices.DeleteFunc(slices.Clone(f.Sends), func(s contract.Send) bool { return int(s.Message) == message })
		})
	}
	requireRejection("the last witness", func(f *contract.File) { f.Messages = f.Messages[:len(f.Messages)-1] })
	requireRejection("the last stage", func(f *contract.File) { f.Stages = f.Stages[:len(f.Stages)-1] })
}

func TestASearchThatIsStoppedAtAnyPointProvesNothing(t *testing.T) {
	for limit := 1; limit < 30; limit += 2 {
		ctx, stop := context.WithCancel(t.Context())
		system, messages := toy.Ballots(false), 0
		// Noise is asked once about each new message, which makes it a clock.
		system.Noise = func(any) bool {
			if messages++; messages == limit {
				stop()
			}
			return false
		}
		report, err := modular.Search(ctx, system, modular.Options{Options: check.Options{Workers: 1}})
		if stop(); err != nil || report.Outcome != check.Incomplete {
			t.Fatal(limit, report, err)
		}
	}
}
