package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestPagesOfTheFeedGoOnFromAnyEarlierCursor(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		pollFor := func(slot, cursor string) (slots []string, next string) {
			eventually(t, "the feed has "+slot, func() bool {
				var page struct {
					Events []client.Event
					Cursor string
				}
				must(t, json.Unmarshal([]byte(ask("POST", "/v1/watch?prefix=a/&wait=5s", cursor).body), &page))
				for _, e := range page.Events {
					slots = append(slots, e.Slot)
				}
				cursor = page.Cursor
				return strings.Contains(strings.Join(slots, " "), slot)
			})
			return slots, cursor
		}
		ask("PUT", "/v1/slots/a/1", "v").is(201, "v")
		_, cursor := pollFor("a/1", "")
		ask("PUT", "/v1/slots/b/1", "v").is(201, "v")
		ask("PUT", "/v1/slots/a/2", "v").is(201, "v")
		if slots, _ := pollFor("a/2", cursor); slices.Contains(slots, "b/1") {
			t.Errorf("the next pages have %q", slots)
		}
		pollFor("a/2", cursor) // as if those pages had been lost

		for _, query := range []string{"cursor=abc", "wait=0s&cursor=abc", "wait=2h", "from=yesterday", "prefx=a", "prefix=%00", "prefix=a&prefix=b"} {
			ask("GET", "/v1/watch?"+query, "").isProblem(400, "bad-request")
		}
		ask("POST", "/v1/watch?prefix=b/", cursor).has("another prefix")
	})
}

// nextDecision returns a function that waits for a feed's next decision, or for its end.
func nextDecision(t *testing.T, c *client.Client, q client.WatchQuery) func() (client.Event, error) {
	next, stop := iter.Pull2(c.Watch(t.Context(), q))
	t.Cleanup(stop)
	return func() (client.Event, error) {
		for {
			if e, err, _ := next(); e.Kind != client.ProgressEvent {
				return e, err
			}
		}
	}
}

func TestAFeedShowsKeysOnlyToWinnersAndAdministratorsAndEndsWithItsCredential(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0]
	writer := a.as(l.token("writer", access.Rights{Propose: []string{""}}, tomorrow))
	issued, err := l.authority.IssueClient("reader", access.Rights{Read: []string{"pay/"}}, tomorrow)
	reader := a.as(l.issued(issued, err))
	l.start()
	writer.propose("pay/1", "\xff", "Idempotency-Key: secret").is(201, "\xff")

	pay, whole := client.WatchQuery{Prefix: "pay/"}, client.WatchQuery{Prefix: "pay/", Whole: true}
	read := nextDecision(t, reader.goClient(), pay)
	if e, err := read(); err != nil || e.Slot != "pay/1" || string(e.Value) != "\xff" || e.Winner != "writer" || e.Key != "" {
		t.Errorf("a reader got %+v, %v", e, err)
	}
	if e, err := nextDecision(t, writer.goClient(), pay)(); e.Key != "secret" {
		t.Errorf("the winner got %+v, %v", e, err)
	}
	e, err := nextDecision(t, a.as(l.founder).goClient(), whole)()
	must(t, err)
	line, err := json.Marshal(admin.DecisionOf(e))
	must(t, err)
	a.as(l.founder).get(fmt.Sprint("/v1/export?group=", a.cfg.Node.Map.GroupOf("pay/1"))).has(string(line))
	for _, q := range []client.WatchQuery{whole, {Prefix: "pay"}} {
		if _, err := nextDecision(t, reader.goClient(), q)(); !errors.Is(err, client.ErrDenied) {
			t.Errorf("%+v: %v", q, err)
		}
	}

	l.revoke(issued.Serial)
	eventually(t, "the node has the new access file", func() bool { return reader.read("pay/1").says("revoked") })
	writer.propose("pay/2", "v").is(201, "v")
	for e, err = read(); err == nil && e.Slot == "pay/1"; {
		e, err = read()
	}
	if !errors.Is(err, client.ErrDenied) {
		t.Errorf("after its credential was revoked, the reader got %+v, %v", e, err)
	}
}

func TestTheFeedInGRPCGoesOnFromItsCursorAndEndsWhenItsNodeStops(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	request := &verdictv1.WatchRequest{Prefix: "a/"}
	watchFor := func(m *member, slot string) verdictv1.VerdictService_WatchClient {
		feed, err := verdictv1.NewVerdictServiceClient(m.dialGRPC()).Watch(t.Context(), request)
		must(t, err)
		for found, complete := false, false; !complete; {
			got, err := feed.Recv()
			must(t, err)
			for _, d := range got.GetDecisions() {
				found = found || d.GetSlot() == slot && string(d.GetValue()) == "v"
			}
			if request.Cursor, complete = got.GetCursor(), got.GetComplete() != nil; complete && !found {
				t.Errorf("the feed is complete without %s", slot)
			}
		}
		return feed
	}
	a.propose("a/1", "v").is(201, "v")
	feed := watchFor(a, "a/1")
	b.propose("a/2", "v").is(201, "v")
	a.stop()
	var err error
	for err == nil {
		_, err = feed.Recv()
	}
	fails(t, codes.Unavailable)(nil, err)
	watchFor(b, "a/2")

	request.Prefix = "b/"
	feed, err = verdictv1.NewVerdictServiceClient(b.dialGRPC()).Watch(t.Context(), request)
	must(t, err)
	fails(t, codes.InvalidArgument)(feed.Recv())
}

func TestANodeThatReachesNoMajoritySendsItsWatchersElsewhere(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	b.stop()
	c.stop()
	got := a.get("/v1/watch")
	if got.has(`{"problem":{"type":"urn:verdict:problem:unavailable"`); got.says(`"complete"`) {
		t.Error(got.body)
	}
}

func TestACursorThatIsTooLongForGRPCIsNoOverload(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	feed, err := verdictv1.NewVerdictServiceClient(a.dialGRPC()).Watch(t.Context(), &verdictv1.WatchRequest{Cursor: strings.Repeat("x", 2*stream.MaxCursor)})
	if err == nil {
		_, err = feed.Recv()
	}
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("got %v", err)
	}
}
