// Package certificate checks, without searching, a certificate that package
// merge wrote. docs/checker.md says what that proves and what it trusts.
package certificate

import (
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
	p, err := proof.Read(from, func(name string) (*local.Graph, error) {
		system, err := open(name)
		if err != nil {
			return nil, err
		}
		return local.New(system, fail)
	})
	if err == nil {
		if flaws := p.Check(ctx, 0); len(flaws) > 0 {
			err = flaws[0]
		}
	}
	if ctx.Err() != nil {
		return Verified{}, context.Cause(ctx)
	} else if flaw, ok := errors.AsType[*proof.Flaw](err); ok {
		return Verified{}, fmt.Errorf("%w: %v", ErrRejected, flaw)
	} else if err != nil {
		return Verified{}, err
	}
	return Verified{p.Graph.System, int64(p.Boxes.Len()), p.Graph.States(), p.Graph.Calls(), time.Since(began)}, nil
}
