package conformance

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client/idempotency"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// payBatch stops at the first write that fails, as io.Copy does.
func payBatch(w http.ResponseWriter, end string) {
	for range 100 {
		if _, err := w.Write(make([]byte, 10_000)); err != nil {
			return
		}
		time.Sleep(2 * time.Millisecond)
	}
	if told, err := http.Get(end); err == nil {
		told.Body.Close()
	}
}

// hurdle has the bank keep whoever asks for an order, until pass is called.
func (s *shop) hurdle(order string) (pass func()) {
	hurdle := make(chan struct{})
	s.hurdles.Store(order, hurdle)
	return func() { close(hurdle) }
}

func (s *shop) awaitBank(order string) {
	eventually(s.t, "the bank has heard of "+order, func() bool { return s.runsOf(order).Load() > 0 })
}

// hangUpAt makes a request, and hangs up once the bank has heard of the order, which is also its key.
func (s *shop) hangUpAt(order, line, customer, body string) {
	defer s.hurdle(order)()
	ctx, hangUp := context.WithCancel(s.t.Context())
	left := make(chan reply, 1)
	go func() { left <- s.askWithin(ctx, line, customer, order, strings.NewReader(body)) }()
	s.awaitBank(order)
	hangUp()
	<-left
}

func upload(boundary, amount string) (http.Header, string) {
	return http.Header{"Content-Type": {"multipart/form-data; boundary=" + boundary}},
		fmt.Sprintf("--%s\r\nContent-Disposition: form-data; name=\"amount\"; filename=\"f\"\r\n\r\n%s\r\n--%[1]s--\r\n", boundary, amount)
}

func TestTheMiddlewareStoresOnlyWhatTheHandlerHasAnswered(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, frameworks, func(t *testing.T, name string) {
		s := c.startShop(t, name)

		short, cancel := context.WithTimeout(t.Context(), 5*time.Second) // some servers leave the connection open
		defer cancel()
		if first := s.askWithin(short, "POST /cut?order=cut", name, "cut", strings.NewReader("pay")); first.status != 0 {
			t.Errorf("a cut response passes for a whole %d", first.status)
		}
		s.awaitEnd("POST /cut?order=cut", name, "cut", "pay").is(500, "may have been carried out")

		s.hangUpAt("batch", "POST /batch?order=batch", name, "")
		s.awaitBank("batch-end")

		var body string
		s.header, body = upload("first", "9.99")
		first := s.ask("POST /late?order=upload", name, "upload", body)
		s.header, body = upload("second-try", "9.99")
		s.ask("POST /late?order=upload", name, "upload", body).replays(first)
		s.header, body = upload("second-try", "5.00")
		s.ask("POST /late?order=upload", name, "upload", body).is(422, "another request")

		// An upload is the same request to every framework. One that release 0.4.0 has stored by its bytes is still replayed.
		s.header, body = upload(name, "9.99")
		if shared := s.awaitEnd("POST /late?order=shared", "all", "upload", body); shared.status != 201 {
			t.Errorf("another framework's upload gets %d", shared.status)
		}
		s.header = nil
		first = s.ask("POST /late?order=old", name, "old", body)
		s.header, _ = upload(name, "9.99")
		s.ask("POST /late?order=old", name, "old", body).replays(first)

		// And that release, to which every body is only bytes, replays one that this has stored.
		first = s.ask("POST /late?order=new", name, "new", body)
		s.header = nil
		s.ask("POST /late?order=new", name, "new", body).replays(first)

		// An upload of one part, which quotes the first's two, is another.
		s.header, body = upload("outer", "1\r\n--outer\r\n\r\n2")
		s.ask("POST /late?order=parts", name, "parts", body)
		s.header, body = upload("other", "1\r\n--outer\r\n\r\n2")
		s.ask("POST /late?order=parts", name, "parts", body).is(422, "another request")
		s.hasRun(1, "cut", "batch", "upload", "old", "new", "parts")

		if s.header = nil; name == "go" || strings.HasPrefix(name, "express") {
			for range 2 {
				if r := s.ask("POST /trailer?order=trailer", name, "trailer", ""); r.trailer.Get("Outcome") != "declined" {
					t.Errorf("got %d with the trailers %v", r.status, r.trailer)
				}
			}
		} else if name != "fastapi" { // a wrapper repeats a request that has raised
			s.ask("POST /break?again&order=again", name, "again", "").is(500, "may have been carried out")
			s.hasRun(1, "again")
		} else {
			s.ask("POST /accounts/1/201?order=mounted", name, "mounted", "").is(201, "1")
			s.ask("POST /accounts/2/201?order=mounted", name, "mounted", "").is(422, "another request")
		}
	})
}

func TestExpressSharesItsRequestAndResponseWithOuterSteps(t *testing.T) {
	c := startCluster(t, local.Config{})
	shops := map[string]*shop{}
	for _, name := range []string{"express4", "express5"} {
		s := c.startShop(t, name)
		shops[name] = s

		line := "POST /late?lookup=lookup&order=refund" // whose parser comes after the hang-up
		s.hangUpAt("lookup", line, name, "5")
		s.awaitEnd(line, name, "lookup", "5").is(201, "15")

		line = "POST /break?outlast=1&order=break"
		s.hangUpAt("break", line, name, "")
		s.awaitEnd(line, name, "break", "").is(500, "may have been carried out")

		s.ask("POST /afterthought?order=mailed", name, "mailed", "").is(201, "1")

		for range 2 {
			s.ask("POST /pooled?order=pooled", name, "pooled", "").is(503, "not charged")
		}

		part := strings.Repeat("p", 40_000)
		s.ask("POST /stream?compress=1&order=large", name, "large", part).is(201, strings.Repeat("1"+part, 3))

		line = "POST /201?timeout=timeout&order=slow"
		timeOut, finish, first := s.hurdle("timeout"), s.hurdle("slow"), make(chan reply, 1)
		go func() { first <- s.ask(line, name, "slow", "") }()
		s.awaitBank("slow")
		timeOut()
		(<-first).is(503, "timed out")
		finish()
		s.hurdle("timeout") // for good
		s.awaitEnd(line, name, "slow", "").is(500, "may have been carried out")
	}

	// A request that times out during its claim is not run, though its caller keeps the connection.
	kept := &http.Client{Transport: new(http.Transport), Timeout: patience}
	defer kept.CloseIdleConnections()
	const target = "/201?timeout=claiming&order=stalled"
	localtest.Apply(t, c.Cluster, "pause", 0, 1, 2, 3, 4)
	for name, s := range shops {
		request, err := http.NewRequest("POST", "http://"+s.address+target, nil)
		must(t, err)
		request.Header = http.Header{"Customer": {name}, "Idempotency-Key": {"stalled"}}
		response, err := kept.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != 503 {
			t.Fatal(response.Status)
		}
		s.hurdle("claiming")
	}
	localtest.Apply(t, c.Cluster, "resume", 0, 1, 2, 3, 4)
	for name, s := range shops {
		s.awaitEnd("POST "+target, name, "stalled", "").is(201, "1")
	}
}

func TestAGoHandlerThatGivesUpAtItsDeadlineHasNotSucceeded(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	keyed := idempotency.Middleware(c.direct, "keys/", func(*http.Request) string { return "me" })
	server := httptest.NewServer(http.TimeoutHandler(keyed(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch ctx := r.Context(); r.URL.Path {
		case "/heedless":
			fmt.Fprintln(w, "paying")
			time.Sleep(1100 * time.Millisecond)
		case "/derived":
			derived, cancel := context.WithCancel(ctx)
			defer cancel()
			<-derived.Done()
			w.WriteHeader(http.StatusOK) // as a wrapper for logging does
			fmt.Fprintln(w, "paid the first of ten")
		case "/loop":
			for ctx.Err() == nil {
				time.Sleep(1100 * time.Millisecond)
				w.WriteHeader(http.StatusCreated)
				fmt.Fprintln(w, "paid the first of ten")
			}
		case "/late":
			<-ctx.Done()
			w.WriteHeader(http.StatusCreated)
		default:
			<-ctx.Done()
		}
	})), time.Second, "timed out"))
	defer server.Close()
	s := &shop{t: t, address: server.Listener.Addr().String()}
	for key, want := range map[string]int{"silent": 500, "late": 201, "loop": 500, "derived": 500, "heedless": 200} {
		var r reply
		eventually(t, "a response is replayed", func() bool { r = s.ask("POST /"+key, "me", key, ""); return r.header.Get("Idempotent-Replayed") != "" })
		if r.status != want {
			t.Errorf("%s: got %d, want %d", key, r.status, want)
		}
	}
}

func TestAGoHandlerKeepsItsDeadlinesAndLeavesNoUploadBehind(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	deadline, spooled := time.Now().Add(time.Hour), make(chan string, 1)
	keyed := idempotency.Middleware(c.direct, "keys/", func(*http.Request) string { return "me" })(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		must(t, r.ParseMultipartForm(0))
		file, _, err := r.FormFile("amount")
		must(t, err)
		defer file.Close()
		spooled <- file.(*os.File).Name()
		got, _ := r.Context().Deadline()
		fmt.Fprint(w, got.Equal(deadline), http.NewResponseController(w).SetWriteDeadline(deadline))
	}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		keyed.ServeHTTP(w, r.WithContext(ctx))
	}))
	s := &shop{t: t, address: server.Listener.Addr().String()}
	var body string
	s.header, body = upload("b", "9.99")
	s.ask("POST /", "me", "k", body).is(200, "true <nil>")
	server.Close()
	if _, err := os.Stat(<-spooled); err == nil {
		t.Error("the upload is still in the temporary folder")
	}
}
