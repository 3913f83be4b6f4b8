package conformance

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
)

var expresses = []string{"express4", "express5"}

func TestExpressStoresNoAnswerOfAnOuterTimeout(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, expresses, func(t *testing.T, name string) {
		s := c.startShop(t, name)
		for _, timeout := range []struct {
			how, by string
			status  int
			body    string
		}{
			{"201", "promise", 429, "timed out"}, {"201", "log", 503, "timed out"}, {"201", "timer", 202, "timed out"},
			{"201", "immediate", 409, "timed out"}, {"201", "sweep", 200, "timed out"}, {"begun", "timer", 200, "half"},
		} {
			order := fmt.Sprint(timeout.how, timeout.by, timeout.status)
			line := fmt.Sprintf("POST /%s?by=%s&status=%d&order=%s&timeout=%[4]s-late", timeout.how, timeout.by, timeout.status, order)
			timeOut, finish, first := s.hurdle(order+"-late"), s.hurdle(order), make(chan reply, 1)
			go func() { first <- s.ask(line, name, order, "") }()
			s.awaitBank(order)
			timeOut()
			(<-first).is(timeout.status, timeout.body)
			finish()
			s.hurdle(order + "-late") // for good
			s.awaitEnd(line, name, order, "").is(500, "may have been carried out")
			s.hasRun(1, order)
		}
		for by, status := range map[string]int{"": 503, "timer": 504} { // which stands behind the middleware
			order := "inner" + by
			line := fmt.Sprintf("POST /inner?by=%s&order=%s&inner=%[2]s-late", by, order)
			finish := s.hurdle(order)
			if first := s.ask(line, name, order, ""); first.status != status {
				t.Errorf("the timeout has answered %d", first.status)
			}
			finish()
			s.awaitEnd(line, name, order, "").is(500, "may have been carried out")
		}
		for range 2 { // the handler's own answer has lost its context
			s.ask("POST /queued?order=queued", name, "queued", "").is(402, "declined")
			s.ask("POST /delayed?order=delayed", name, "delayed", "").is(201, "paid")
		}
	})
}

func TestAPipeIntoAnExpressResponseOutlastsAHangUp(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, expresses, func(t *testing.T, name string) {
		s := c.startShop(t, name)
		const endless = "POST /endless?outlast=1&order=endless"
		s.hangUpAt("endless", endless, name, "")
		defer s.awaitBank("endless-closed")
		s.hangUpAt("drained", "POST /drained?compress=1&outlast=1&order=drained", name, "")
		s.awaitBank("drained-end")
		for order, query := range map[string]string{"stepped": "", "squeezed": "&compress=1"} { // a listener that was removed must not repeat its step
			s.hangUpAt(order, "POST /stepped?outlast=1&order="+order+query, name, "")
			s.awaitBank(order + "-21")
		}
		for _, through := range []string{"pipe", "pipeline", "generator"} {
			for _, size := range []int{10, 1_000_000} {
				for _, isEarly := range []bool{true, false} {
					order := fmt.Sprintf("%s-%d-%t", through, size, isEarly)
					line, moment := fmt.Sprintf("POST /piped?through=%s&size=%d&order=%s&log=%[3]s-closed", through, size, order), order+"-half"
					if isEarly {
						line, moment = line+"&outlast=1", order
					}
					ctx, hangUp := context.WithCancel(t.Context())
					go s.askWithin(ctx, line, name, order, strings.NewReader(""))
					s.awaitBank(moment)
					hangUp()
					s.awaitBank(order + "-closed")
					if s.awaitBank(order + "-end"); through != "pipe" {
						s.awaitBank(order + "-done")
					}
					s.hasRun(1, order, order+"-closed")
					if retry := s.awaitEnd(line, name, order, ""); size > 10 {
						retry.is(500, "too large to replay")
					} else if through != "generator" || isEarly { // which cannot be told from writes by hand
						retry.is(200, strings.Repeat("p", 200))
					}
				}
			}
		}
	})
}
