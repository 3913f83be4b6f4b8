package conformance

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// A call with an hour to spare returns only if it has stopped retrying.
func TestA410IsFinalButOnlyFromTheCluster(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, slot string) {
		f := c.startFront(t)
		d := c.driver(t, slot, f.environment...)
		for _, kind := range []string{"Sealed", "Retired"} {
			problem := strings.ToLower(kind)
			f.meddle(refuse(410, problem))
			d.begin("read", time.Hour, slot).result().is(t, kind)
			// It also settles an attempt that was refused, and might have won.
			f.meddle(firstAndThen(refuse(503, "unavailable"), refuse(410, problem)))
			d.begin("propose", time.Hour, slot, "v", "").result().is(t, kind)
			f.meddle(firstAndThen(refuse(404, "undecided"), refuse(410, problem)))
			d.begin("wait", time.Hour, slot).result().is(t, kind)
			f.meddle(firstAndThen(refuse(503, "unavailable"), answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(410, problem)+`}]}`)))
			d.begin("proposeMany", time.Hour, slot, "v").result().is(t, kind)
			d.begin("readMany", time.Hour, slot).result().is(t, kind)
		}

		f.meddle(func(_ int, w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusGone)
			io.WriteString(w, problemOf(410, "sealed")+"\n")
			return true
		})
		d.begin("read", brief, slot).result().is(t, "Unavailable")
		f.meddle(answerWith(410, "text/html", "<h1>Gone</h1>"))
		d.read(slot).is(t, "Invalid")
	})
}

func firstAndThen(once, afterwards meddler) meddler {
	once = first(once)
	return func(node int, w http.ResponseWriter, r *http.Request) bool {
		return once(node, w, r) || afterwards(node, w, r)
	}
}
