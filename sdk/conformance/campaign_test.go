package conformance

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// A renewal can succeed just after a rival has found the term silent. Only a repeated campaign competes with that rival.
func TestARenewalDoesNotBeginATermWhoseLeaseHasRunOut(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		var isLost atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			status, body := 200, `{"term":1,"held":true,"holder":"first"}`
			switch {
			case !strings.HasPrefix(r.URL.Path, "/v1/leaders/"):
				return false
			case r.Method == http.MethodPut:
			case r.Method == http.MethodGet || isLost.Load():
				time.Sleep(100 * time.Millisecond)
				body = `{"term":2,"held":true,"holder":"rival"}`
			default:
				time.Sleep(1200 * time.Millisecond)
				isLost.Store(true)
				status, body = 201, `{"term":1,"held":true,"holder":"first","token":"`+r.FormValue("token")+`"}`
			}
			return answerWith(status, "application/json", body)(node, w, r)
		})
		d := c.driver(t, name, f.environment...)
		d.election(name, "leader").result().is(t, "leaders")
		d.begin("election", 5*time.Second, name, "campaign", "first", "1000").result().is(t, "Unavailable")
	})
}

func TestACampaignThatTakesLongerThanItsLeaseStillLeads(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasPrefix(r.URL.Path, "/v1/leaders/") {
				return false
			} else if r.Method != http.MethodPost {
				return answerWith(200, "application/json", `{"term":1,"held":true,"holder":"first"}`)(node, w, r)
			}
			time.Sleep(2100 * time.Millisecond)
			return answerWith(201, "application/json", `{"term":1,"held":true,"holder":"first","token":"`+r.FormValue("token")+`"}`)(node, w, r)
		})
		c.driver(t, name, f.environment...).election(name, "campaign", "first", "2000").result().is(t, "running", "1")
	})
}

// A copy of the first request, which a frozen node has kept, wins while the campaigner waits. With a new token, that would be a term for nobody.
func TestACampaignTakesUpTheTermThatALateCopyHasWon(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		var first atomic.Pointer[string]
		var hasWon atomic.Bool
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			status, body, token := 200, `{"term":2,"held":true,"holder":"standby"}`, r.FormValue("token")
			switch {
			case !strings.HasPrefix(r.URL.Path, "/v1/leaders/"):
				return false
			case r.Method == http.MethodGet:
				time.Sleep(100 * time.Millisecond)
				hasWon.Store(true)
			case !hasWon.Load():
				first.CompareAndSwap(nil, &token)
				body = `{"term":1,"held":true,"holder":"rival"}`
			case r.Method == http.MethodPost && token == *first.Load():
				status, body = 201, `{"term":2,"held":true,"holder":"standby","token":"`+token+`"}`
			}
			return answerWith(status, "application/json", body)(node, w, r)
		})
		c.driver(t, name, f.environment...).election(name, "campaign", "standby", longTerm).result().is(t, "running", "2")
	})
}
