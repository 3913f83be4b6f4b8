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
