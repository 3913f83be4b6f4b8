package server

import (
	"net/http"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// IsRefusing implements h2.Shedder.
func (m *multiplexer) IsRefusing() bool { return m.gate.node.IsRefusing() }

// Shed implements h2.Shedder. It refuses only proposals and reads, and only those of a caller who is known.
func (m *multiplexer) Shed(r *http.Request) (head *h2.Head, body string) {
	req := node.Request{Propose: r.Method == http.MethodPut}
	_, query, isSlot := cutSlotTarget(r.RequestURI)
	switch {
	case isSlot && query == "" && (req.Propose || r.Method == http.MethodGet):
		head, body = m.overloaded, problem.ErrOverloaded.Body
	case isUnary(r):
		head, req.Propose = m.grpcOverloaded, r.RequestURI == verdictv1.VerdictService_Propose_FullMethodName
	default:
		return nil, ""
	}
	who := m.caller(r)
	if who.invalid != nil {
		return nil, ""
	}
	m.gate.metrics.of(&req).observe(node.Overloaded, 0)
	who.tenant.Observe(req, node.Overloaded, 0)
	return head, body
}
