// Package certificate checks, without searching, a certificate that package
// search wrote. docs/checker.md says what that proves and trusts.
package certificate

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
)

// ErrRejected is wrapped by the error for a certificate that does not hold.
var ErrRejected = errors.New("the certificate does not hold")

// Verified describes a certificate that holds.
type Verified struct {
	System       *check.System
	States       int64
	LocalStates  int64
	HandlerCalls int64
	Elapsed      time.Duration
}

// Verify returns nil only if the certificate proves that no run of a system
// breaks a promise within its budgets. The system is the one that open returns
// for the name in the certificate, and its handlers are the ones that are run.
func Verify(ctx context.Context, from io.Reader, open func(name string) (*check.System, error)) (Verified, error) {
	began := time.Now()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	graphOf := func(name string) (*local.Graph, error) {
		system, err := open(name)
		if err != nil {
			return nil, err
		} else if len(system.Endings) > 0 {
			return nil, errors.New("the system has endings, which no certificate covers")
		}
		return local.New(system, fail)
	}
	buffered, verify := bufio.NewReader(from), verifyBoxes
	if head, _ := buffered.Peek(len(proof.CasesMagic)); string(head) == proof.CasesMagic {
		verify = verifyCases
	}
	verified, err := verify(ctx, buffered, graphOf)
	if ctx.Err() != nil {
		return Verified{}, context.Cause(ctx)
	} else if err != nil {
		return Verified{}, err
	}
	verified.Elapsed = time.Since(began)
	return verified, nil
}

// opener returns the graph of the system with a name.
type opener = func(name string) (*local.Graph, error)

func verifyBoxes(ctx context.Context, from *bufio.Reader, open opener) (Verified, error) {
	p, err := proof.Read(from, open)
	if flaw, ok := errors.AsType[*proof.Flaw](err); ok {
		return Verified{}, rejected(flaw)
	} else if err != nil {
		return Verified{}, err
	}
	if flaws := p.Check(ctx, 0); len(flaws) > 0 {
		return Verified{}, rejected(flaws[0])
	}
	return figures(p.Graph, int64(p.Boxes.Len())), nil
}

func verifyCases(ctx context.Context, from *bufio.Reader, open opener) (Verified, error) {
	p, err := proof.ReadCases(from)
	if err != nil {
		return Verified{}, rejected(fmt.Errorf("it is corrupt: %w", err))
	}
	graph, err := open(p.System)
	if err != nil {
		return Verified{}, err
	}
	survey := &proof.Abstraction{Graph: graph}
	if err := p.Check(ctx, survey); err != nil {
		return Verified{}, rejected(err)
	}
	return figures(graph, survey.Found.Load()), nil
}

func figures(graph *local.Graph, states int64) Verified {
	return Verified{System: graph.System, States: states, LocalStates: graph.States(), HandlerCalls: graph.Calls()}
}

func rejected(why error) error { return fmt.Errorf("%w: %v", ErrRejected, why) }
