//go:build known

package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueTheBareCauseOfAnActionsOwnContextIsRecordedAsAFailure(t *testing.T) {
	_, err := connect(t, endpoints).Once(within(t, patience), freshSlot(), request, func(ctx context.Context, _ int) ([]byte, error) {
		own, giveUp := context.WithCancelCause(ctx)
		giveUp(errors.New("the bank is slow"))
		return nil, context.Cause(own)
	})
	if errors.Is(err, client.ErrAbandoned) {
		err = nil
	} else if !errors.As(err, new(*client.FailedError)) {
		t.Fatalf("the run ended with %v", err)
	}
	known.Issue(t, err)
}
