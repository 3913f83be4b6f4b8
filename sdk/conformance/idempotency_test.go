package conformance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client/idempotency"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Each framework has the same shop, whose customer is in the header Customer. A request for /HOW?order=ORDER tells the bank, which
// answers with how often it has heard of that order. The shop gives that in X-Run and before the request's body, and sets two cookies.
// HOW is the status, or else "stream" for the body three times, "crash" for an error, or "break" for one after a part of the response.
// "cut" states a greater length than it has. "batch" streams 1 MB, and then tells the bank of ORDER-end. Each request passes the middleware twice.
var frameworks = []string{"go", "express4", "express5", "flask", "django", "fastapi"}

type shop struct {
	t             testing.TB
	address       string
	header        http.Header // more of them for each request
	runs, hurdles sync.Map    // by order: *atomic.Int32; a channel for whose end the bank waits
}

func (s *shop) runsOf(order string) *atomic.Int32 {
	count, _ := s.runs.LoadOrStore(order, new(atomic.Int32))
	return count.(*atomic.Int32)
}

func (c *cluster) startShop(t testing.TB, name string) *shop {
	s := &shop{t: t}
	bank := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, s.runsOf(r.FormValue("order")).Add(1))
		if hurdle, has := s.hurdles.Load(r.FormValue("order")); has {
			select {
			case <-hurdle.(chan struct{}):
			case <-t.Context().Done():
			}
		}
	}))
	t.Cleanup(bank.Close)
	if name == "go" {
		keyed := idempotency.Middleware(c.direct, "keys/", func(r *http.Request) string { return r.Header.Get("Customer") })
		inner := keyed(keyed(goShop(bank.URL)))
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header()["Set-Cookie"] = r.Header["Session"]; r.Header.Get("Parse") != "" {
				r.FormValue("token")
			}
			inner.ServeHTTP(w, r)
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.Start()
		t.Cleanup(server.Close)
		s.address = server.Listener.Addr().String()
		return s
	}
	ports, err := local.Reserve(1)
	must(t, err)
	s.address = ports.Addr()
	python := filepath.Join(installed(t), "python/bin/python")
	words := []string{python, "-m", "gunicorn", "--threads", "32", "--graceful-timeout", "1", "--bind", s.address, "shop:" + name + "()"}
	if name == "fastapi" {
		words = []string{python, "-m", "uvicorn", "--no-access-log", "--port", portOf(s.address), "--factory", "shop:fastapi"}
	} else if strings.HasPrefix(name, "express") {
		words = []string{"node", "../node/shop.mjs", name, portOf(s.address)}
	}
	var said strings.Builder
	process := commandWith(c.settings("BANK="+bank.URL), words...)
	process.Dir, process.Stderr, process.WaitDelay = filepath.Join(installed(t), "python"), &said, time.Second // gunicorn's worker ends soon after its parent
	must(t, process.Start())
	t.Cleanup(func() {
		(&driver{process: process}).kill()
		if ports.Release(); t.Failed() {
			t.Logf("%s has said: %s", name, &said)
		}
	})
	eventually(t, name+" serves", func() bool { return s.ask("GET /200?order=up", "", "", "").status == 200 })
	return s
}

func goShop(bank string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		payment, _ := http.NewRequestWithContext(r.Context(), "GET", bank+"?"+r.URL.RawQuery, nil)
		paid, err := http.DefaultClient.Do(payment)
		if err != nil || r.URL.Path == "/crash" {
			panic(err)
		}
		defer paid.Body.Close()
		run, _ := io.ReadAll(paid.Body)
		request, _ := io.ReadAll(r.Body)
		w.Header().Set("X-Run", string(run))
		w.Header().Set("Content-Type", "application/octet-stream")
		if w.Header().Add("Set-Cookie", "a=1"); r.URL.Path == "/cookie" {
			return
		}
		w.Header().Add("Set-Cookie", "b=2")
		status, parts := 201, 3
		if given, err := strconv.Atoi(r.URL.Path[1:]); err == nil {
			status, parts = given, 1
		}
		if r.URL.Path == "/trailer" {
			w.Header().Set("Trailer", "Outcome")
			defer w.Header().Set("Outcome", "declined")
		} else if r.URL.Path == "/cut" {
			w.Header().Set("Content-Length", "1000")
		}
		if w.WriteHeader(status); r.URL.Path == "/batch" {
			payBatch(w, bank+"?order="+r.FormValue("order")+"-end")
			return
		}
		for range parts {
			w.Write(append(run, request...))
			if w.(http.Flusher).Flush(); r.URL.Path == "/break" {
				panic("break")
			}
		}
	}
}

// reply has the status 0 if it was cut short.
type reply struct {
	t       testing.TB
	status  int
	header  http.Header
	body    string
	trailer http.Header
}

// A new connection for each request keeps net/http from sending one again.
var shopper = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}

func (s *shop) ask(line, customer, key, body string) reply {
	return s.askWithin(s.t.Context(), line, customer, key, strings.NewReader(body))
}

func (s *shop) askWithin(ctx context.Context, line, customer, key string, body io.Reader) reply {
	method, target, _ := strings.Cut(line, " ")
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+s.address+target, body)
	maps.Copy(request.Header, s.header)
	if request.Header.Set("Customer", customer); key != "" {
		request.Header["Idempotency-Key"] = strings.Split(key, "\n")
	}
	response, err := shopper.Do(request)
	if err != nil {
		return reply{t: s.t, body: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{t: s.t, body: err.Error()}
	}
	return reply{s.t, response.StatusCode, response.Header, string(text), response.Trailer}
}

// is takes a body that is a problem to have some words, and any other to be just those.
func (r reply) is(status int, body string) reply {
	r.t.Helper()
	if isProblem := r.header.Get("Content-Type") == "application/problem+json"; r.status != status || r.body != body && !(isProblem && strings.Contains(r.body, body)) {
		r.t.Errorf("got %d %.200q of %d bytes, want %d %.200q of %d", r.status, r.body, len(r.body), status, body, len(body))
	}
	return r
}

func (r reply) replays(first reply) {
	r.t.Helper()
	r.is(first.status, first.body)
	for _, name := range []string{"X-Run", "Set-Cookie", "Content-Type"} {
		if !slices.Equal(r.header[name], first.header[name]) {
			r.t.Errorf("%s was %q, and is replayed as %q", name, first.header[name], r.header[name])
		}
	}
	if own := r.header.Get("X-Request"); own != "" && own == first.header.Get("X-Request") {
		r.t.Error("a header of outer middleware is replayed")
	} else if len(r.header["Set-Cookie"]) != 2 || r.header.Get("Idempotent-Replayed") != "true" || first.header["Idempotent-Replayed"] != nil {
		r.t.Errorf("the headers were %v, and are replayed as %v", first.header, r.header)
	}
}

func (s *shop) hasRun(times int32, orders ...string) {
	s.t.Helper()
	for _, order := range orders {
		if got := s.runsOf(order).Load(); got != times {
			s.t.Errorf("the order %s has run %d times, want %d", order, got, times)
		}
	}
}

// hold makes a request whose handler waits until finish is called.
func (s *shop) hold(ctx context.Context, order, customer string) (finish func() reply) {
	hurdle, replied := make(chan struct{}), make(chan reply, 1)
	s.hurdles.Store(order, hurdle)
	go func() {
		replied <- s.askWithin(ctx, "POST /201?order="+order, customer, order, strings.NewReader("pay"))
	}()
	eventually(s.t, "the handler runs", func() bool { return s.runsOf(order).Load() > 0 })
	return func() reply { close(hurdle); return <-replied }
}

func (s *shop) awaitEnd(line, customer, key, body string) (r reply) {
	eventually(s.t, "the first request has ended", func() bool { r = s.ask(line, customer, key, body); return r.status != 409 })
	return r
}

// The cases of all frameworks. Each has keys and orders of its own.
var shopCases = map[string]func(s *shop, me string){
	"any response is replayed": func(s *shop, me string) {
		for status, body := range map[int]string{201: "\xff\x00\r\n\r\né", 200: "", 204: "", 402: "declined", 503: "later"} {
			line, key, want := fmt.Sprintf("POST /%d?order=%[1]d", status), strconv.Itoa(status), "1"+body
			if status == 204 {
				want = ""
			}
			first := s.ask(line, me, key, body).is(status, want)
			s.ask(line, me, `"`+key+`"`, body).replays(first)
			s.hasRun(1, key)
		}
	},
	"another request is refused": func(s *shop, me string) {
		s.ask("POST /201?order=a", me, "a", "9.99").is(201, "19.99")
		for line, body := range map[string]string{"POST /201?order=a": "99.9", "PUT /201?order=a": "9.99", "POST /200?order=a": "9.99", "POST /201?order=a&b": "9.99"} {
			s.ask(line, me, "a", body).is(422, "another request")
		}
		s.hasRun(1, "a")
	},
	"customers never meet": func(s *shop, me string) {
		s.ask("POST /201?order=b", me+"/x", "y", "").is(201, "1")
		s.ask("POST /201?order=b", me, "x/y", "").is(201, "2")
		s.ask("POST /201?order=b", me, "y", "").is(201, "3")
		s.ask("POST /201?order=b", "", "y", "").is(403, "authenticated")
		s.hasRun(3, "b")
	},
	"requests without a key and reads pass": func(s *shop, me string) {
		for i, key := range []string{"", "", "c", "c"} {
			s.ask([]string{"POST", "GET"}[i/2]+" /200?order=c", me, key, "").is(200, strconv.Itoa(i+1))
		}
	},
	"a malformed key is refused": func(s *shop, me string) {
		for _, key := range []string{" ", `""`, `"open`, "a b", "a,b", "a\nb", "é", strings.Repeat("k", 256)} {
			s.ask("POST /201?order=d", me, key, "").is(400, "Idempotency-Key")
		}
		s.ask("POST /201?order=d", me, strings.Repeat("k", 255), "").is(201, "1")
	},
	"a duplicate does not wait": func(s *shop, me string) {
		finish := s.hold(s.t.Context(), "e", me)
		if r := s.ask("POST /201?order=e", me, "e", "pay").is(409, "in progress"); r.header.Get("Retry-After") == "" {
			s.t.Error("a duplicate is not told to retry")
		}
		s.ask("POST /201?order=e", me, "e", "other").is(422, "another request")
		first := finish().is(201, "1pay")
		s.ask("POST /201?order=e", me, "e", "pay").replays(first)
	},
	"one of a crowd runs": func(s *shop, me string) {
		var crowd sync.WaitGroup
		for range 20 {
			crowd.Go(func() { s.awaitEnd("POST /201?order=f", me, "f", "").is(201, "1") })
		}
		crowd.Wait()
		s.hasRun(1, "f")
	},
	"a handler that fails is not run again": func(s *shop, me string) {
		for _, how := range []string{"crash", "break"} {
			line := "POST /" + how + "?order=" + how
			first, second := s.ask(line, me, how, ""), s.awaitEnd(line, me, how, "")
			if first.status != 0 && first.status != 500 || second.status != 500 || second.header.Get("Idempotent-Replayed") == "" {
				s.t.Errorf("a %s gives %d %.100q, and then %d %.100q", how, first.status, first.body, second.status, second.body)
			}
			s.hasRun(1, how)
		}
	},
	"a stream is replayed, and a large response only served": func(s *shop, me string) {
		first := s.ask("POST /stream?order=g", me, "g", "part").is(201, "1part1part1part")
		s.ask("POST /stream?order=g", me, "g", "part").replays(first)
		most, large := strings.Repeat("m", 64_000), strings.Repeat("0123456789", 100_000)
		first = s.ask("POST /200?order=most", me, "most", most).is(200, "1"+most)
		s.ask("POST /200?order=most", me, "most", most).replays(first)
		for how, want := range map[string]string{"201": "1" + large, "stream": strings.Repeat("1"+large, 3)} {
			line := "POST /" + how + "?order=large" + how
			s.ask(line, me, "large"+how, large).is(201, want)
			s.ask(line, me, "large"+how, large).is(500, "answered with status 201")
			s.hasRun(1, "large"+how)
		}
	},
	"a request's body is read whole, up to a limit": func(s *shop, me string) {
		first := s.askWithin(s.t.Context(), "POST /201?order=h", me, "h", io.MultiReader(strings.NewReader("in "), strings.NewReader("chunks"))).is(201, "1in chunks")
		s.ask("POST /201?order=h", me, "h", "in chunks").replays(first)
		s.ask("POST /201?order=i", me, "i", strings.Repeat("v", 16<<20+1)).is(413, "too large")
		for _, sent := range []string{"10", "10000"} { // and then the caller hangs up
			conn, err := net.Dial("tcp", s.address)
			must(s.t, err)
			fmt.Fprintf(conn, "POST /201?order=%s HTTP/1.1\r\nHost: 127.0.0.1\r\nCustomer: %s\r\nIdempotency-Key: %[1]s\r\nContent-Type: text/plain\r\nContent-Length: 5\r\n\r\n%[1]s", sent, me)
			must(s.t, conn.(*net.TCPConn).CloseWrite())
			_, err = io.Copy(io.Discard, conn)
			must(s.t, errors.Join(err, conn.Close()))
			s.awaitEnd("POST /201?order="+sent, me, sent, "10000").is(201, "110000")
		}
	},
	"a caller that hung up gets the response later": func(s *shop, me string) {
		ctx, hangUp := context.WithCancel(s.t.Context())
		finish := s.hold(ctx, "j", me)
		hangUp()
		s.ask("POST /201?order=j", me, "j", "pay").is(409, "in progress")
		finish()
		s.awaitEnd("POST /201?order=j", me, "j", "pay").is(201, "1pay")
		s.hasRun(1, "j")
	},
}

func TestTheMiddlewareRunsAHandlerOnceForEachKey(t *testing.T) {
	c := startCluster(t, local.Config{})
	var firsts sync.Map
	forEach(t, frameworks, func(t *testing.T, name string) {
		s := c.startShop(t, name)
		for story, tell := range shopCases {
			t.Run(story, func(t *testing.T) { s.t = t; tell(s, name) })
		}
		// They all store a response alike, so each replays that of whichever has come first.
		s.t = t
		r := s.awaitEnd("POST /201?order=shared%20", "all", "shared", "pay").is(201, "1pay")
		if r.header["Idempotent-Replayed"] == nil {
			if other, twice := firsts.LoadOrStore("shared", name); twice {
				t.Errorf("it has run a key that %s has run too", other)
			}
		}
	})
}

// In Python, outer middleware adds to a response only after it has been stored.
func TestTheMiddlewareMeetsWhatStandsBeforeAndBehindIt(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, []string{"go", "express4", "express5"}, func(t *testing.T, name string) {
		s := c.startShop(t, name)
		for _, session := range []string{"user=first", "user=second"} {
			s.header = http.Header{"Session": {session}}
			if got := s.ask("POST /cookie?order=a", name, "a", "").is(200, "").header["Set-Cookie"]; !slices.Equal(got, []string{session, "a=1"}) {
				t.Errorf("%s gets the cookies %q", session, got)
			}
		}
		s.hasRun(1, "a")
		if s.header = nil; name == "go" {
			s.header = http.Header{"Parse": {"yes"}, "Content-Type": {"application/x-www-form-urlencoded"}}
			first := s.ask("POST /201?order=form", name, "form", "amount=1").is(201, "1")
			s.ask("POST /201?order=form", name, "form", "amount=1").replays(first)
			s.ask("POST /201?order=form", name, "form", "amount=2").is(422, "another request")
			s.header.Set("Content-Type", "multipart/form-data; boundary=b")
			s.ask("POST /201?order=parts", name, "parts", "--b\r\nContent-Disposition: form-data; name=amount\r\n\r\n1\r\n--b--\r\n").is(500, "before whatever reads it")
			s.hasRun(0, "parts")
			return
		}
		for _, how := range []string{"file", "pipeline"} { // which give up without a word: the one since the caller has hung up, the other since its source fails
			line := "POST /" + how + "?outlast=1&order=" + how
			ctx, hangUp := context.WithCancel(t.Context())
			go s.askWithin(ctx, line, name, how, strings.NewReader("pay"))
			eventually(t, "the handler runs", func() bool { return s.runsOf(how).Load() > 0 })
			hangUp()
			s.awaitEnd(line, name, how, "pay").is(500, "may have been carried out")
			s.hasRun(1, how)
		}
	})
}

func TestTheMiddlewareRunsNothingWithoutVerdictAndStillGivesAResponseThatItCannotStore(t *testing.T) {
	c := startCluster(t, local.Config{})
	shops, finish := map[string]*shop{}, map[string]func() reply{}
	for _, name := range frameworks {
		shops[name] = c.startShop(t, name)
	}
	for name, s := range shops { // only now, since to start them all may take longer than a request waits
		finish[name] = s.hold(t.Context(), "open", name)
	}
	localtest.Apply(t, c.Cluster, "kill", 0, 1, 2, 3, 4)
	var calls sync.WaitGroup
	for name, s := range shops {
		calls.Go(func() { finish[name]().is(201, "1pay") })
		calls.Go(func() { s.ask("POST /201?order=new", name, "new", "").is(503, "same key") })
		s.ask("POST /201?order=keyless", name, "", "").is(201, "1")
	}
	calls.Wait()
	localtest.StartAll(t, c.Cluster)
	for name, s := range shops {
		s.awaitEnd("POST /201?order=new", name, "new", "").is(201, "1")
		s.awaitEnd("POST /201?order=open", name, "open", "pay").is(201, "1pay") // which the client has stored since
	}
}

// BenchmarkMiddleware times a request without a key, a first one and its replay, one at a time and each on a new connection.
func BenchmarkMiddleware(b *testing.B) {
	c := startCluster(b, local.Config{})
	for _, name := range frameworks {
		b.Run(name, func(b *testing.B) {
			s, took := c.startShop(b, name), map[string][]time.Duration{}
			for i := range b.N {
				order := fmt.Sprint(b.N, "-", i)
				for j, what := range []string{"keyless", "first", "replay"} {
					began := time.Now()
					s.ask("POST /201?order="+order, name, []string{"", order, order}[j], "").is(201, []string{"1", "2", "2"}[j])
					took[what] = append(took[what], time.Since(began))
				}
			}
			b.ReportMetric(0, "ns/op")
			for what, times := range took {
				slices.Sort(times)
				b.ReportMetric(times[b.N/2].Seconds()*1000, what+"-ms")
			}
		})
	}
}
