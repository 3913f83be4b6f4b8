package server_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAClosedClusterAnswersNoClientInAnyProtocol(t *testing.T) {
	t.Parallel()
	members := layOut(t)
	a, closed := members[0], members[0].cfg.Node.Map.ForRestore()
	for _, m := range members {
		m.cfg.Node.Map = closed
		m.start()
	}
	a.bootstrap(access.Client{})
	advance := func(state string) {
		eventually(t, "the restore is at "+state, func() bool { return a.order("/v1/restore", state).StatusCode == http.StatusOK })
	}
	advance(`{"stage": "loading", "source": "old"}`)
	a.get("/v1/export?group=0").has("verdict open")
	early := a.askInHTTP1("POST", "/v1/restore", `{"stage": "opened"}`).Header.Get("Verdict-Ticket")
	advance(`{"stage": "whole", "source": "old"}`)
	// An opening that began while the restore was loading may have filled no log.
	a.askInHTTP1("POST", "/v1/restore", `{"stage": "opened"}`, "Verdict-Ticket: "+early).isProblem(http.StatusConflict, "outdated-order")

	for _, ask := range []asker{a.askInHTTP1, a.askInHTTP2} {
		ask("PUT", "/v1/slots/a", "early").isProblem(http.StatusServiceUnavailable, "unavailable")
		ask("POST", "/v2/batch", `{"calls": [{"read": {"slot": "a"}}]}`).has("verdict open")
		for _, target := range []string{"/v1/slots/a", "/v1/slots/a?wait=1ms", "/v1/decisions", "/v1/watch?wait=0s"} {
			ask("GET", target, "").has("verdict open")
		}
	}
	if _, err := verdictv1.NewVerdictServiceClient(a.dialGRPC()).Read(t.Context(), &verdictv1.ReadRequest{Slot: "a"}); status.Code(err) != codes.Unavailable {
		t.Error("gRPC: ", err)
	}
	verdict, err := client.New([]string{a.addr}, client.WithCluster(closed.Cluster.String()))
	must(t, err)
	defer verdict.Close()
	eventually(t, "the Go client gives the reason", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := verdict.Propose(ctx, "b", nil)
		if err == nil {
			t.Fatal("the Go client was answered")
		}
		return strings.Contains(err.Error(), "verdict open")
	})

	advance(`{"stage": "opened"}`)
	for _, m := range members {
		eventually(t, "a later proposal wins", func() bool { return m.propose("a", "late", "Idempotency-Key: k").StatusCode == http.StatusCreated })
	}
}
