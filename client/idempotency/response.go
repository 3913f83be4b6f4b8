package idempotency

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/verdict-project/verdict/internal/core/once"
)

// A response is stored as its status, a line for each header, an empty line and the body. That must never change.
// Its trailers are among those lines, and a line "trailer" names each.

// unstored are the headers that belong to one connection or one moment.
var unstored = []string{"connection", "content-length", "date", "keep-alive", "trailer", "transfer-encoding"}

// setCookie is the one header whose stored values join those of outer middleware, and do not replace them.
const setCookie = "Set-Cookie"

func problem(status int, detail string) []byte {
	retry := ""
	if status == http.StatusConflict || status == http.StatusServiceUnavailable {
		retry = "retry-after: 1\r\n"
	}
	return fmt.Appendf(nil, "%d\r\ncontent-type: application/problem+json\r\n%s\r\n"+`{"status":%[1]d,"detail":%[3]q}`, status, retry, detail)
}

var failed = problem(http.StatusInternalServerError, "The request with this Idempotency-Key failed, and may have been carried out. It is not run again.")

func send(w http.ResponseWriter, stored []byte) {
	head, body, _ := bytes.Cut(stored, []byte("\r\n\r\n"))
	lines, header := strings.Split(string(head), "\r\n"), http.Header{setCookie: slices.Clone(w.Header()[setCookie])}
	for _, line := range lines[1:] {
		name, value, _ := strings.Cut(line, ": ")
		header.Add(name, value)
	}
	trailers := http.Header{}
	for _, name := range header.Values("Trailer") {
		trailers[name] = header[name]
		delete(header, name)
	}
	maps.Copy(w.Header(), header)
	defer maps.Copy(w.Header(), trailers)
	status, _ := strconv.Atoi(lines[0]) // WriteHeader refuses 0
	w.WriteHeader(status)
	w.Write(body)
}

// recorder holds a response back until it is stored. One that outgrows a record goes through from then on.
type recorder struct {
	w          http.ResponseWriter
	store      func([]byte) // nil once it has been called
	header     http.Header
	written    http.Header // as it was with the status
	status     int
	head, body []byte

	ctx       *watched
	beganLate bool  // the handler has given its status, by WriteHeader, since ctx ended
	looksThen int64 // at ctx, by its last write
}

// watched is a handler's context, which counts how often it is looked at.
type watched struct {
	context.Context
	looks atomic.Int64
}

func (c *watched) Done() <-chan struct{}       { c.looks.Add(1); return c.Context.Done() }
func (c *watched) Err() error                  { c.looks.Add(1); return c.Context.Err() }
func (c *watched) Deadline() (time.Time, bool) { c.looks.Add(1); return c.Context.Deadline() }

func record(next http.Handler, w http.ResponseWriter, r *http.Request, store func([]byte)) {
	rec := &recorder{w: w, store: store, header: w.Header().Clone(), ctx: &watched{Context: r.Context()}}
	defer func() {
		if rec.store != nil {
			store(failed)
		}
	}()
	r = r.WithContext(rec.ctx)
	defer func() {
		if r.MultipartForm != nil { // the server cleans up only the request that it has made
			_ = r.MultipartForm.RemoveAll() // as it does
		}
	}()
	next.ServeHTTP(rec, r)
	gaveUp := rec.hasGivenUp()
	switch _, _ = rec.Write(nil); { // which gives it a status
	case rec.store == nil:
	case gaveUp || rec.isCut():
		rec.release(failed)
	default:
		if stored := slices.Concat(rec.head[:len(rec.head)-len("\r\n")], rec.trailers(), []byte("\r\n"), rec.body); len(stored) <= once.MaxBody {
			rec.release(stored)
		} else {
			rec.release(rec.tooLarge())
		}
	}
	maps.Copy(w.Header(), rec.header) // trailers
}

// trailers returns their lines.
func (rec *recorder) trailers() []byte {
	found := http.Header{}
	for name, values := range rec.header {
		if bare, marked := strings.CutPrefix(name, http.TrailerPrefix); marked || httpguts.HeaderValuesContainsToken(rec.written["Trailer"], name) {
			found[http.CanonicalHeaderKey(bare)] = values
			found.Add("Trailer", http.CanonicalHeaderKey(bare))
		}
	}
	var lines bytes.Buffer
	_ = found.Write(&lines) // a buffer takes everything
	return lines.Bytes()
}

func (rec *recorder) tooLarge() []byte {
	return problem(http.StatusInternalServerError, fmt.Sprintf(
		"The request with this Idempotency-Key was answered with status %d, but that response is too large to replay. It may not have been carried out in full.", rec.status))
}

// hasGivenUp reports whether the handler may have returned because of its deadline, as it may if an outer timeout has answered. What it had
// written by then would pass for a success. It has not if it never looked at its context, or if it declared a bare success afterwards and looked no more.
func (rec *recorder) hasGivenUp() bool {
	looks := rec.ctx.looks.Load()
	if looks == 0 || rec.beganLate && len(rec.body) == 0 && looks == rec.looksThen {
		return false
	}
	deadline, has := rec.ctx.Context.Deadline() // which a connection's timer may meet first
	return has && !time.Now().Before(deadline) && rec.status < http.StatusBadRequest && rec.written.Get("Content-Length") == ""
}

// isCut reports whether the body lacks the length that the response states. A replay would pass it for whole.
func (rec *recorder) isCut() bool {
	stated, err := strconv.Atoi(rec.written.Get("Content-Length"))
	return err == nil && stated != len(rec.body) && rec.status != http.StatusNoContent && rec.status != http.StatusNotModified
}

// These are for http.ResponseController. An Unwrap would also let a handler hijack the connection, and answer unseen.

func (rec *recorder) SetReadDeadline(t time.Time) error {
	return http.NewResponseController(rec.w).SetReadDeadline(t)
}

func (rec *recorder) SetWriteDeadline(t time.Time) error {
	return http.NewResponseController(rec.w).SetWriteDeadline(t)
}

func (rec *recorder) EnableFullDuplex() error { return nil } // the body has been read

func (rec *recorder) Header() http.Header { return rec.header }

func (rec *recorder) WriteHeader(status int) {
	rec.beganLate = rec.beganLate || rec.status == 0 && status >= http.StatusOK && rec.ctx.Context.Err() != nil
	rec.begin(status)
}

// begin comes before each write.
func (rec *recorder) begin(status int) {
	if rec.looksThen = rec.ctx.looks.Load(); rec.status != 0 || status < http.StatusOK {
		return
	}
	rec.status, rec.written, rec.head = status, rec.header.Clone(), fmt.Appendf(nil, "%d\r\n", status)
	own := maps.Clone(rec.written) // without those that outer middleware has set, and will set again
	maps.DeleteFunc(own, func(name string, values []string) bool {
		return slices.Equal(values, rec.w.Header()[name]) || slices.Contains(unstored, strings.ToLower(name))
	})
	own[setCookie] = slices.DeleteFunc(slices.Clone(own[setCookie]), func(cookie string) bool { return slices.Contains(rec.w.Header()[setCookie], cookie) })
	head := bytes.NewBuffer(rec.head)
	_ = own.Write(head) // a buffer takes everything
	rec.head = append(head.Bytes(), "\r\n"...)
}

func (rec *recorder) Write(p []byte) (int, error) {
	if rec.begin(http.StatusOK); rec.store != nil && len(rec.head)+len(rec.body)+len(p) > once.MaxBody {
		rec.release(rec.tooLarge())
	}
	if rec.store == nil {
		_, _ = rec.w.Write(p) // a caller that has hung up must not stop the handler halfway
		return len(p), nil
	}
	rec.body = append(rec.body, p...)
	return len(p), nil
}

// Flush has no effect while the response is held back.
func (rec *recorder) Flush() {
	if rec.begin(http.StatusOK); rec.store == nil {
		_ = http.NewResponseController(rec.w).Flush() // as in Write
	}
}

func (rec *recorder) release(stored []byte) {
	rec.store(stored)
	rec.store = nil
	clear(rec.w.Header())
	maps.Copy(rec.w.Header(), rec.written)
	rec.w.WriteHeader(rec.status)
	_, _ = rec.w.Write(rec.body) // as in Write
}
