package server

import (
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/node/ticket"
	"github.com/verdict-project/verdict/internal/server/problem"
)

var outdatedOrder = problem.Kind{Name: "outdated-order", Title: "The order's ticket is missing or out of date", Status: http.StatusConflict}

// withTicket returns a request with its ticket in its context. It returns nil if it has refused the request.
func (a *api) withTicket(w http.ResponseWriter, r *http.Request) *http.Request {
	text := r.Header.Get(ticket.Header)
	if text == "" && r.Pattern == settleRoute { // which does no harm at any later time
		return r
	} else if text == "" {
		text = ticket.New(0).String() // with which an order only fetches a real one
	}
	given, err := ticket.Parse(text)
	if err != nil {
		problem.BadRequest.Because("%v; nothing was done", err).ServeHTTP(w, r)
		return nil
	}
	ctx, err := a.node.Tickets().Admit(r.Context(), given)
	if refuseTicket(w, r, err) {
		return nil
	}
	return r.WithContext(ctx)
}

// refuseTicket answers a request if err is about its ticket, and reports whether it has.
func refuseTicket(w http.ResponseWriter, r *http.Request, err error) bool {
	renewal, renewed := errors.AsType[*ticket.Renewal](err)
	if renewed {
		w.Header().Set(ticket.Header, renewal.Ticket.String())
	} else if !errors.Is(err, ticket.ErrOvertaken) {
		return false
	}
	outdatedOrder.Because("%v", err).ServeHTTP(w, r)
	return true
}
