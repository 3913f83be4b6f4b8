package server_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

func TestASlowCallIsLoggedWithItsTraceAndWithoutItsValueOrKey(t *testing.T) {
	t.Parallel()
	const parent, key = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01", "the-secret-key"
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() { log.Close() })
	a := layOut(t)[0] // alone, so that it refuses
	a.cfg.SlowCall, a.cfg.Node.Logger = time.Nanosecond, slog.New(slog.NewTextHandler(log, nil))
	a.start()

	headers := []string{"traceparent: " + parent, "X-Request-Id: try-2-of-" + key}
	for name, ask := range map[string]asker{"h1": a.askInHTTP1, "h2": a.askInHTTP2} {
		ask("PUT", "/v1/slots/"+name, secretValue, append(headers, "Idempotency-Key: "+key)...)
		ask("GET", "/v1/slots/"+name+"-wait?wait=1ns", "", headers[0])
		ask("POST", "/v2/batch", `{"calls": [{"read": {"slot": "`+name+`-batch"}}]}`, headers[0])
	}
	service, ctx := verdictv1.NewVerdictServiceClient(a.dialGRPC()), metadata.AppendToOutgoingContext(t.Context(), "traceparent", parent, "x-request-id", "r7")
	_, _ = service.Propose(ctx, &verdictv1.ProposeRequest{Slot: "grpc", Key: []byte(key), Value: []byte(secretValue)})
	_, _ = service.Batch(ctx, &verdictv1.BatchRequest{Calls: []*verdictv1.BatchCall{{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: "grpc-batch"}}}}})

	text, err := os.ReadFile(log.Name())
	must(t, err)
	for slot, id := range map[string]string{
		"h1": ` request_id="try-2`, "h2": ` request_id="try-2`, "grpc": " request_id=r7", "grpc-batch": " request_id=r7",
		"h1-wait": "", "h2-wait": "", "h1-batch": "", "h2-batch": "",
	} {
		if !regexp.MustCompile(`"slow call" slot=` + slot + ` operation=\w+ outcome=\w+ took_ms=\d+ traceparent=` + parent + id).Match(text) {
			t.Errorf("no line for %s in:\n%s", slot, text)
		}
	}
	if strings.Contains(string(text), "secret") {
		t.Errorf("the log has a value or a key:\n%s", text)
	}
}
