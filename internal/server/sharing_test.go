package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func (m *member) list(query string) (page client.ListPage) {
	m.t.Helper()
	got := m.get("/v1/decisions?" + query)
	if got.StatusCode != http.StatusOK || json.Unmarshal([]byte(got.body), &page) != nil {
		m.t.Fatalf("got %d %.300s", got.StatusCode, got.body)
	}
	return page
}

// listAll returns the decisions by slot, and fails the test if one comes twice.
func listAll(t *testing.T, c *client.Client, q client.ListQuery) map[string]client.Listed {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	all := map[string]client.Listed{}
	for d, err := range c.List(ctx, q) {
		if _, twice := all[d.Slot]; err != nil || twice {
			t.Fatalf("slot %q: came before %v, error %v", d.Slot, twice, err)
		}
		all[d.Slot] = d
	}
	return all
}

func TestAReaderListsItsOwnPrefixWithWhoWonAndWhen(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	payments := access.Rights{Propose: []string{"pay"}}
	alice, bob := l.members[0].as(l.certificate("alice", payments, tomorrow)), l.members[1].as(l.token("bob", payments, tomorrow))
	reader := l.members[2].as(l.token("reader", access.Rights{Read: []string{"pay/"}}, tomorrow))
	l.start()
	alice.propose("pay/early", "\xff", "Idempotency-Key: a:1").is(201, "\xff")
	alice.propose("payroll", secretValue).is(201, secretValue)
	between := time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
	time.Sleep(time.Until(between))
	bob.propose("pay/late", "", "Idempotency-Key: b").is(201, "")
	alice.propose("pay/late", "void").is(200, "")

	describe := func(m *member, since time.Time) (text string) {
		all := listAll(t, m.goClient(), client.ListQuery{Prefix: "pay/", Since: since})
		for _, slot := range []string{"pay/early", "pay/late", "payroll"} {
			if d, found := all[slot]; found {
				text += fmt.Sprintf("%s %q %s %q early=%v;", slot, d.Value, d.Winner, d.Key, d.At.Before(between))
			}
		}
		return text
	}
	for got, want := range map[string]string{
		describe(reader, time.Time{}): `pay/early "\xff" alice "" early=true;pay/late "" bob "" early=false;`,
		describe(alice, time.Time{}):  `pay/early "\xff" alice "a:1" early=true;pay/late "" bob "" early=false;`,
		describe(bob, between):        `pay/late "" bob "b" early=false;`,
	} {
		if got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}

	for _, wider := range []string{"", "prefix=", "prefix=pay", "prefix=other/"} {
		reader.get("/v1/decisions?"+wider).isProblem(403, "forbidden")
	}
	cursor := alice.list("prefix=pay&limit=1").Next
	for _, query := range []string{"cursor=" + cursor, "cursor=x", "after=a", "limit=0", "limit=1001", "since=yesterday", "prefix=pay/"} {
		reader.get("/v1/decisions?prefix=pay/&"+query).isProblem(400, "bad-request")
	}
}

func TestAListingIsCompleteAtAnyPageSizeFromAnyNodeOrFails(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	c.stop()                      // so that it has missed everything when it returns
	const small, large = 4500, 40 // more than a page holds of either, in each of the four groups
	goClient, slots := a.goClient(), make(chan int)
	var proposers sync.WaitGroup
	value := func(i int) string {
		return fmt.Sprint(i) + strings.Repeat("\x00", map[bool]int{true: 60_000}[i >= small])
	}
	for range 64 {
		proposers.Go(func() {
			for i := range slots {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				if _, err := goClient.Propose(ctx, fmt.Sprint(i/small, "/", i), []byte(value(i))); err != nil {
					t.Error(err)
				}
				cancel()
			}
		})
	}
	for i := range small + large {
		slots <- i
	}
	close(slots)
	proposers.Wait()
	c.start()
	all := listAll(t, c.goClient(), client.ListQuery{})
	for i := range small + large {
		if d := all[fmt.Sprint(i/small, "/", i)]; string(d.Value) != value(i) || len(all) != small+large {
			t.Fatalf("of %d decisions, number %d has the value %.20q", len(all), i, d.Value)
		}
	}

	seen, cursor := map[string]bool{}, ""
	for turn := 0; turn == 0 || cursor != ""; turn++ {
		page := []*member{a, b}[turn%2].list(url.Values{"prefix": {"0/44"}, "limit": {"7"}, "cursor": {cursor}}.Encode())
		for _, d := range page.Decisions {
			if seen[d.Slot] || len(page.Decisions) > 7 {
				t.Fatalf("a page of %d holds %q, which came before: %v", len(page.Decisions), d.Slot, seen[d.Slot])
			}
			seen[d.Slot] = true
		}
		cursor = page.Next
	}
	if len(seen) != 111 {
		t.Errorf("found %d of the 111 slots under 0/44", len(seen))
	}

	b.stop()
	c.stop()
	a.get("/v1/decisions").isProblem(503, "unavailable")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := goClient.ListPage(ctx, client.ListQuery{}); !errors.Is(err, client.ErrUnavailable) {
		t.Error("with a minority:", err)
	}
}

func TestARateLimitHoldsOnEveryWayInAndForNobodyElse(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	l := layOutLocked(t)
	a, everything := l.members[0], []string{""}
	free, viewer := a.as(l.token("free", access.Rights{Propose: everything}, tomorrow)), a.as(l.token("viewer", access.Rights{Observe: true}, tomorrow))
	limited := map[string]*member{}
	for way := range ways {
		limited[way] = a.as(l.token(fmt.Sprint("limited", len(limited)), access.Rights{Propose: everything, Rate: 1}, tomorrow))
	}
	l.start()

	// An identity begins with 17 calls saved up at each node, which a large value spends. The Go client may use all three.
	const calls, saved = 30, 17
	var running sync.WaitGroup
	for way, m := range limited {
		running.Go(func() {
			began, nodes := time.Now(), 1
			var won atomic.Int64
			var flood sync.WaitGroup
			ask := func(slot string) bool { return ways[way](m, true, slot, "k") == http.StatusCreated }
			if way == "Go client" { // which would try until it is let in
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				c := m.goClient()
				nodes, ask = 3, func(slot string) bool {
					d, _ := c.Propose(ctx, slot, make([]byte, 16<<10))
					return d.Won
				}
			}
			for i := range calls {
				flood.Go(func() {
					if ask(fmt.Sprint(url.PathEscape(way), i)) {
						won.Add(map[int]int64{1: 1, 3: 5}[nodes]) // what the call costs
					}
				})
			}
			flood.Wait()
			if most := nodes * (saved + 5 + int(time.Since(began).Seconds()+1)); won.Load() > int64(most) || nodes == 1 && won.Load() < saved {
				t.Errorf("%s: calls worth %d won; want %d to %d", way, won.Load(), saved, most)
			}
		})
	}
	for i := range calls {
		free.propose(fmt.Sprint("free", i), "v", "Idempotency-Key: k").is(201, "v")
	}
	running.Wait()

	all, own := viewer.get("/metrics"), free.get("/metrics")
	for _, metrics := range []answer{all, own} {
		metrics.has(`verdict_identity_requests_total{identity="free",outcome="won"} 30`)
		metrics.has(`verdict_identity_requests_total{identity="free",outcome="limited"} 0`)
		metrics.has(`verdict_identity_request_duration_seconds_count{identity="free"} 30`)
		metrics.has(`verdict_identity_decided_bytes_total{identity="free"} 380`)
	}
	if all.has(`identity="limited0"`); own.says(`identity="limited`) {
		t.Error("a tenant sees the metrics of another")
	}
}

func TestTheAuditLogNamesActsImportedSlotsAndRefusalsButNoValue(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0]
	admin, user := a.as(l.token("admin", almighty, tomorrow)), a.as(l.token("user", access.Rights{Propose: []string{"own/"}}, tomorrow))
	l.start()
	importing := func(slots ...string) answer {
		var lines []string
		for _, slot := range slots {
			lines = append(lines, fmt.Sprintf(`{"slot": %q, "value": %q, "owner": "user", "key": "secret-key"}`, slot, secretValue))
		}
		return admin.askInHTTP1("POST", "/v1/import", "["+strings.Join(lines, ",")+"]")
	}
	admin.propose("taken", "v").is(201, "v")
	importing("one", "taken", "two").has(`["taken"]`)
	for i := range 4 {
		admin.get(fmt.Sprint("/v1/export?prefix=t&group=", i))
	}
	admin.get("/v1/inspect?slot=one").has(secretValue)
	for i := range 50 {
		user.propose(fmt.Sprint("other/", i), secretValue).isProblem(403, "forbidden")
		a.read(fmt.Sprint(i)).isProblem(401, "unauthenticated")
	}
	user.get("/v1/export?group=0").isProblem(403, "forbidden")
	l.token("newcomer", access.Rights{}, tomorrow)
	eventually(t, "each node has recorded the change of rights", func() bool { return l.timesLogged("event=rights") >= 6 })
	l.members[1].stop()
	l.members[2].stop()
	importing("three").isProblem(503, "unavailable")
	a.stop()

	for line, times := range map[string]int{
		`event=command identity=admin action="POST /v1/import" from=127`:                 2,
		`event=imported identity=admin action="POST /v1/import" slots="[one two]"`:       1,
		`event=import-unanswered identity=admin action="POST /v1/import" slots=[three]`:  1,
		`event=read identity=admin action="GET /v1/export?prefix=t" from=127`:            1,
		`event=read identity=admin action="GET /v1/inspect?slot=one" from=127`:           1,
		`event=refused identity=user action=propose slot=other/0 from=127`:               1,
		`event=refused identity=user action=administer route="GET /v1/export" from=127.`: 1,
		secretValue: 0, "secret-key": 0, user.client.Token(): 0,
	} {
		if got := l.timesLogged(line); got != times {
			t.Errorf("%d times, and not %d: %s", got, times, line)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range []string{`identity=user action=propose`, `identity="" action=authenticate`} {
		lines, refusals := regexp.MustCompile(`event=refused `+event+` (?:repeats=(\d+))?`).FindAllStringSubmatch(l.log.String(), -1), 0
		for _, line := range lines {
			count := 1
			_, _ = fmt.Sscan(line[1], &count)
			refusals += count
		}
		if len(lines) > 4 || refusals != 50 { // two lines a period, and a period may end meanwhile
			t.Errorf("%s: %d lines account for %d refusals; want a few for 50", event, len(lines), refusals)
		}
	}
}
