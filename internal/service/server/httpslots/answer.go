package httpslots

import (
	"net/http"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

var errUndecided = reply.Undecided.Because("nothing is decided yet; this is no licence to act, for a proposal in flight may still win")

// toHTTP words how a request about a slot has ended.
func toHTTP(result node.Result, p *reply.Problem) reply.HTTP {
	switch {
	case p != nil:
		return p.HTTP
	case result.Outcome == node.Undecided:
		return errUndecided.HTTP
	case result.Outcome == node.Won:
		return reply.Value(http.StatusCreated, result.Value)
	default:
		return reply.Value(http.StatusOK, result.Value)
	}
}
