package proof_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

func certify(t testing.TB, without search.Reductions) []byte {
	t.Helper()
	return certifyWith(t, search.Options{Without: without})
}

func certifyWith(t testing.TB, opts search.Options) []byte {
	t.Helper()
	var file bytes.Buffer
	opts.Certificate = &file
	report, err := search.Merge(t.Context(), toy.Ballots(false), opts)
	if err != nil || report.Outcome != check.Safe {
		t.Fatal(report, err)
	}
	return file.Bytes()
}

func read(t *testing.T, file []byte) *proof.Proof {
	t.Helper()
	p, err := proof.Read(bytes.NewReader(file), func(string) (*local.Graph, error) {
		return local.New(toy.Ballots(false), func(err error) { t.Error(err) })
	})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestACertificateHoldsOnlyForHandlersThatAreSafe(t *testing.T) {
	if report, _ := search.Merge(t.Context(), toy.Ballots(true), search.Options{}); report.Outcome != check.Violated {
		t.Fatalf("the forgetful members should break agreement: %v", report)
	}
	for _, without := range []search.Reductions{0, search.Approximation, search.Covers | search.Detours, search.Sets | search.Twins} {
		file := certify(t, without)
		if err := toy.Verify(t.Context(), file, toy.Ballots(false)); err != nil {
			t.Errorf("without %b: %v", without, err)
		}
		if err := toy.Verify(t.Context(), file, toy.Ballots(true)); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("without %b, for forgetful members: %v", without, err)
		}
		more := toy.Ballots(false)
		more.Budgets["crashes"]++
		if err := toy.Verify(t.Context(), file, more); !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("without %b, for a larger budget: %v", without, err)
		}
	}
}

func TestNoStateCanBeRemoved(t *testing.T) {
	p := read(t, certify(t, 0))
	kinds, stride := map[proof.Kind]bool{}, uint32(1)
	if testing.Short() {
		stride = 3
	}
	for id := uint32(1); int(id) < p.Boxes.Len(); id += stride {
		// Its place is taken by a copy of the start, which is right in itself.
		row, kind, first := slices.Clone(p.Boxes.Row(id)), *p.Kinds.At(id), *p.First.At(id)
		copy(p.Boxes.Row(id), p.Boxes.Row(0))
		*p.Kinds.At(id), *p.First.At(id) = *p.Kinds.At(0), *p.First.At(0)
		if len(p.Check(t.Context(), 1)) == 0 {
			t.Errorf("the proof holds without state %d", id)
		}
		copy(p.Boxes.Row(id), row)
		*p.Kinds.At(id), *p.First.At(id), kinds[kind] = kind, first, true
	}
	if flaws := p.Check(t.Context(), 1); len(flaws) > 0 || len(kinds) != 3 {
		t.Errorf("the proof has flaws %v, and boxes of the kinds %v", flaws, kinds)
	}
}

// Each of these would let a search hide some step, if the verifier took its word.
func TestEveryClaimOfAViewIsChecked(t *testing.T) {
	file := certify(t, 0)
	for name, alter := range map[string]func(p *proof.Proof, v *proof.View){
		"a message is dead":   func(_ *proof.Proof, v *proof.View) { v.Inbox = nil },
		"a step is not there": func(_ *proof.Proof, v *proof.View) { v.Exits = nil },
		"no node ever moves": func(p *proof.Proof, v *proof.View) {
			v.Roots, v.Spent = []local.Point{{State: local.State(p.Graph.Node(v.Roots[0].State))}}, 0
		},
		"the budget is spent":   func(p *proof.Proof, v *proof.View) { v.Spent = p.Graph.Limit },
		"nothing may be spent":  func(_ *proof.Proof, v *proof.View) { v.Limit = 0 },
		"an exit is too costly": func(_ *proof.Proof, v *proof.View) { setExits(v, func(x *proof.Exit) { x.To = proof.Nowhere }) },
		"a step is silent": func(p *proof.Proof, v *proof.View) {
			for _, x := range v.Exits {
				v.Muted = append(v.Muted, p.Graph.Outputs(x.Effect)...)
			}
			slices.Sort(v.Muted)
		},
		"any view is covered": func(p *proof.Proof, v *proof.View) { v.Covers = append([]uint32{p.Boxes.Row(0)[0]}, v.Covers...) },
	} {
		p := read(t, file)
		for id := range p.Views {
			alter(p, p.Views[id])
		}
		if len(p.Check(t.Context(), 1)) == 0 {
			t.Errorf("the verifier believes that %s", name)
		}
	}
}

func setExits(v *proof.View, change func(*proof.Exit)) {
	for i := range v.Exits {
		change(&v.Exits[i])
	}
}

func TestAStateCannotCoverItself(t *testing.T) {
	p := read(t, certify(t, 0))
	*p.Kinds.At(0), *p.Next.At(*p.First.At(0)) = proof.Covered, 0
	if len(p.Check(t.Context(), 1)) == 0 {
		t.Error("the proof holds")
	}
}

func TestADamagedFileIsCalledCorrupt(t *testing.T) {
	file := certify(t, 0)
	flipped := slices.Clone(file)
	flipped[len(file)/2] ^= 1
	for _, damaged := range [][]byte{file[:len(file)-1], flipped} {
		if err := toy.Verify(t.Context(), damaged, toy.Ballots(false)); !errors.Is(err, certificate.ErrRejected) || !strings.Contains(err.Error(), "corrupt") {
			t.Errorf("got %v", err)
		}
	}
	if err := toy.Verify(t.Context(), []byte("trace, version 1\n"), toy.Ballots(false)); !errors.Is(err, proof.ErrNotCertificate) {
		t.Errorf("for a trace, got %v", err)
	}
}

// FuzzForgery changes bytes beneath the checksum. Nothing may panic, and nothing
// may prove the forgetful members safe.
func FuzzForgery(f *testing.F) {
	magic, zipped, _ := bytes.Cut(certify(f, 0), []byte("\n"))
	unzipped, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		f.Fatal(err)
	}
	body, err := io.ReadAll(unzipped)
	if err != nil {
		f.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		f.Add(random.Uint32(), byte(random.IntN(8)))
	}
	f.Fuzz(func(t *testing.T, at uint32, to byte) {
		forged, file := slices.Clone(body), bytes.NewBuffer(append(slices.Clone(magic), '\n'))
		forged[int(at)%len(body)] = to
		zipper := gzip.NewWriter(file)
		if _, err := zipper.Write(forged); errors.Join(err, zipper.Close()) != nil {
			t.Fatal(err)
		}
		if err := toy.Verify(t.Context(), file.Bytes(), toy.Ballots(false)); err != nil && !errors.Is(err, certificate.ErrRejected) {
			t.Errorf("got %v", err)
		}
		if toy.Verify(t.Context(), file.Bytes(), toy.Ballots(true)) == nil {
			t.Error("the forgery proves what is false")
		}
	})
}
