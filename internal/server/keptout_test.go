package server_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/server"
)

func TestARunThatGetsNoRoomIsNotLeftInDoubt(t *testing.T) {
	server.CloseRooms(t)
	a, _, _ := startCluster(t)
	a.begin("pay").isProblem(429, "not-begun")

	// The node answers so short a call at once, and the client has no copy open at its timeout unless the machine stalls just then.
	c, err := client.New([]string{a.addr}, client.WithCluster(a.cfg.Node.Map.Cluster.String()))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, err = c.Once(ctx, "pay", nil, func(context.Context, int) ([]byte, error) { return nil, nil })
		if cancel(); errors.Is(err, client.ErrOverloaded) && !errors.As(err, new(*client.UnknownOutcomeError)) {
			return
		}
	}
	t.Errorf("the Go client says %v", err)
}
