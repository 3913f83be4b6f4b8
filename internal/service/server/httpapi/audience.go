package httpapi

import (
	"net/http"
	"strings"

	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
)

// audience is who may use a route.
type audience int

const (
	admins     audience = iota // first, so that a route that names none is locked
	identified                 // any valid credential; each slot's rights are checked besides
	anyone
)

// restrict keeps a handler to an audience. It reads no body before it knows.
func (a *API) restrict(to audience, handler http.HandlerFunc) http.HandlerFunc {
	if !a.Gate.Guarded() || to == anyone {
		return handler
	}
	identify := a.Gate.Identify
	if to == admins {
		identify = a.Gate.IdentifyAdmin
	}
	return func(w http.ResponseWriter, r *http.Request) {
		id, p := identify(callerOf(r))
		if p != nil {
			p.ServeHTTP(w, r)
			return
		}
		if to == admins && r.Method == http.MethodPost && r.Pattern != membersRoute { // which logs for itself
			a.logCommand(r, id.Name)
		}
		handler(w, r)
	}
}

func (a *API) logCommand(r *http.Request, identity string, more ...any) {
	a.Log.With("identity", identity, "route", r.Pattern, "from", r.RemoteAddr).Info("an administrator's command", more...)
}

// callerOf joins repeated headers, which makes them no token at all.
func callerOf(r *http.Request) gate.Caller {
	return gate.Caller{Authorization: strings.Join(r.Header.Values("Authorization"), ","), Chain: port.ChainOf(connOf(r).Conn)}
}
