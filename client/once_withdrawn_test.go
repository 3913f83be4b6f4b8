package client_test

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAnEndThatPrecedesTheWithdrawalOfATakeoverIsRecorded(t *testing.T) {
	t.Parallel()
	c, ctx, name := connect(t, endpoints), within(t, patience), freshSlot()
	var leaving sync.WaitGroup
	defer leaving.Wait()
	expectRun(t, 1, true)(c.Once(ctx, name, request, func(ctx context.Context, fence int) ([]byte, error) {
		token := rand.Text()
		if a, err := c.RelayOnce(ctx, stream.OnceCall{Op: stream.OnceBegin, Name: name, Token: token, TakeOver: 1}); a.State != stream.OnceClaimed {
			t.Errorf("the takeover got %+v, %v", a, err)
		}
		leaving.Go(func() {
			time.Sleep(time.Second) // the other order is right too, and tests less
			if _, err := c.RelayOnce(within(t, patience), stream.OnceCall{Op: stream.OnceWithdraw, Name: name, Token: token}); err != nil {
				t.Error(err)
			}
		})
		return numbered(ctx, fence)
	}))
}

func TestAVoidClaimIsListedAsReleased(t *testing.T) {
	t.Parallel()
	c, ctx, model, name := connect(t, endpoints), within(t, patience), freshSlot(), freshSlot()
	// The claim of one name is put into another, for which its token has been withdrawn.
	token := rand.Text()
	for _, call := range []stream.OnceCall{{Op: stream.OnceBegin, Name: model, Token: token}, {Op: stream.OnceWithdraw, Name: name, Token: token}} {
		if _, err := c.RelayOnce(ctx, call); err != nil {
			t.Fatal(err)
		}
	}
	claim, err := c.Read(ctx, model+"/once/0")
	if err == nil {
		_, err = c.Propose(ctx, name+"/once/0", claim)
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{model: "in progress", name: "released"} {
		var states []string
		for q, more := (client.ListQuery{Prefix: name + "/once/"}), true; more; more = q.Cursor != "" {
			var runs []client.Run
			if runs, q.Cursor, err = c.ListRuns(ctx, q); err != nil {
				t.Fatal(err)
			}
			for _, run := range runs {
				states = append(states, run.State)
			}
		}
		if got := strings.Join(states, ", "); got != want {
			t.Errorf("a run that is %s is listed as %q", want, got)
		}
	}
}
