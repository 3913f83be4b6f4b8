package server

import (
	"errors"
	"net/http"

	"github.com/verdict-project/verdict/internal/node/ticket"
	"github.com/verdict-project/verdict/internal/server/problem"
)

var outdatedOrder = problem.Kind{Name: "outdated-order", Title: "The order's ticket is out of date", Status: http.StatusConflict}

// withTicket returns a request with its ticket in its context, if it has one. It returns nil if it has refused the request.
func (a *api) withTicket(w http.ResponseWriter, r *http.Request) *http.Request {
	text := r.Header.Get(ticket.Header)
	if text == "" {
		return r.WithContext(ticket.Without(r.Context(), exchangeOf(r.Context()).conn.HungUp))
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
	} else if !errors.Is(err, ticket.ErrOvertaken) && !errors.Is(err, ticket.ErrHungUp) {
		return false
	}
	outdatedOrder.Because("%v", err).ServeHTTP(w, r)
	return true
}
