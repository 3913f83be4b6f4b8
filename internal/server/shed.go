package server

import (
	"net/http"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// IsSwamped implements h2.Shedder.
func (m *multiplexer) IsSwamped() bool { return m.gate.node.IsSwamped() }

// Shed implements h2.Shedder. It refuses only proposals, reads and batches, and only those of a caller who is known.
// A read that is not stale goes on, since its answer may be in memory.
func (m *multiplexer) Shed(r *http.Request, stale bool) (head *h2.Head, body string) {
	req := node.Request{Propose: r.Method == http.MethodPut}
	_, query, isSlot := cutSlotTarget(r.RequestURI)
	switch {
	case isSlot && query == "" && (req.Propose || r.Method == http.MethodGet):
		head, body = m.overloaded, problem.ErrOverloaded.Body
	case r.RequestURI == batchPath && r.Method == http.MethodPost:
		head, body, req.Propose = m.overloaded, problem.ErrOverloaded.Body, true
	case isUnary(r):
		head, req.Propose = m.grpcOverloaded, r.RequestURI == verdictv1.VerdictService_Propose_FullMethodName
	default:
		return nil, ""
	}
	who := m.caller(r)
	if who.invalid != nil || !stale && !(req.Propose && m.gate.node.MayRefuseUnread()) {
		return nil, ""
	}
	m.gate.metrics.of(&req).observe(node.Overloaded, 0)
	who.tenant.Observe(req, node.Overloaded, 0)
	return head, body
}
