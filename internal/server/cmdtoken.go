package server

import (
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/server/problem"
)

var outdatedOrder = problem.Kind{Name: "outdated-order", Title: "The order's ticket is missing or out of date", Status: http.StatusConflict}

// withToken returns a request with its token in its context. It returns nil if it has refused the request.
func (a *api) withToken(w http.ResponseWriter, r *http.Request) *http.Request {
	text := r.Header.Get(cmdtoken.Header)
	if text == "" && r.Pattern == settleRoute { // which does no harm at any later time
		return r
	} else if text == "" {
		text = cmdtoken.New(0).String() // with which an order only fetches a real one
	}
	given, err := cmdtoken.Parse(text)
	if err != nil {
		problem.BadRequest.Because("%v; nothing was done", err).ServeHTTP(w, r)
		return nil
	}
	ctx, err := a.node.Tokens().Admit(r.Context(), given)
	if refuseToken(w, r, err) {
		return nil
	}
	return r.WithContext(ctx)
}

// refuseToken answers a request if err is about its token, and reports whether it has.
func refuseToken(w http.ResponseWriter, r *http.Request, err error) bool {
	renewal, renewed := errors.AsType[*cmdtoken.Renewal](err)
	if renewed {
		w.Header().Set(cmdtoken.Header, renewal.Token.String())
	} else if !errors.Is(err, cmdtoken.ErrOvertaken) {
		return false
	}
	outdatedOrder.Because("%v", err).ServeHTTP(w, r)
	return true
}
