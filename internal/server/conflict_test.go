package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestEveryWayInReportsConflictingDecisions(t *testing.T) {
	a, b, c := startCluster(t)
	decide := func(m *member, slot, value string) {
		eventually(t, slot+" is decided", func() bool { return m.propose(slot, value, "Idempotency-Key: k").StatusCode == http.StatusCreated })
	}
	awaitMetric := func(m *member, line string) {
		eventually(t, line, func() bool { return strings.Contains(m.get("/metrics").body, "\n"+line+"\n") })
	}
	awaitMetric(a, "verdict_groups_short 0") // so b and c have stored that they joined
	c.stop()
	b.stop()
	rolledBack := t.TempDir()
	must(t, local.TakeImage(b.cfg.Node.Dir, rolledBack))
	b.start()
	decide(a, "twice", "first")
	decide(a, "later", "its flush stores that decision")
	a.stop()
	b.stop()
	must(t, local.PutImageBack(rolledBack, b.cfg.Node.Dir))
	b.cfg.Node.CounterDir, b.cfg.Node.TrustDisk = t.TempDir(), true
	b.start()
	c.start()
	decide(b, "twice", "second")
	a.start()

	const problem = "urn:verdict:problem:conflicting-decisions"
	for _, m := range []*member{a, b, c} {
		awaitMetric(m, "verdict_conflicting_slots 1")
		m.awaitReady(http.StatusOK)
	}
	for _, got := range []answer{a.propose("twice", "first", "Idempotency-Key: k"), b.get("/v1/slots/twice"), c.get("/v1/slots/twice?wait=1h")} {
		if got.StatusCode != http.StatusServiceUnavailable || !strings.Contains(got.body, problem) {
			t.Errorf("HTTP: %d %s", got.StatusCode, got.body)
		}
	}
	batch := `{"calls": [{"read": {"slot": "twice"}}]}`
	if got := a.ask(head("POST", "/v2/batch", fmt.Sprint("Content-Length: ", len(batch))) + batch); !strings.Contains(got.body, problem) {
		t.Errorf("a batch: %s", got.body)
	}
	_, err := verdictv1.NewVerdictServiceClient(a.dialGRPC()).Read(t.Context(), &verdictv1.ReadRequest{Slot: "twice"})
	if status.Code(err) != codes.DataLoss {
		t.Errorf("gRPC: %v", err)
	}
	goClient, err := client.New([]string{a.addr}, client.WithCluster(a.cfg.Node.Map.Cluster.String()))
	must(t, err)
	defer goClient.Close()
	_, proposing := goClient.Propose(t.Context(), "twice", nil)
	_, waiting := goClient.Wait(t.Context(), "twice")
	if !errors.Is(proposing, client.ErrConflict) || !errors.Is(waiting, client.ErrConflict) {
		t.Errorf("the Go client: %v, and %v", proposing, waiting)
	}
	var listing error
	for _, listing = range goClient.List(t.Context(), client.ListQuery{}) {
	}
	if !errors.Is(listing, client.ErrConflict) {
		t.Errorf("a listing: %v", listing)
	}
	decide(a, "another", "slot")
}
