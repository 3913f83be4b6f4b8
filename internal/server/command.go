package server

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/server/audit"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// An administrator's command often cannot be undone. So it is carried out only once all of it has arrived, every part of it is
// understood, and its sender is still an administrator. A parameter such as ?dry_run=true must never seem to be honoured.

// arguments says what an administrator's route takes.
type arguments struct {
	query    []string // parameters, each at most once
	switches []string // parameters that are true or false
	repeated string   // a parameter that may come any number of times
	ownQuery bool     // the handler's own parser refuses the parameters that it does not know
	body     bool     // one JSON value
	binary   bool     // a body of up to admin.MaxLoadBytes, which the handler checks
}

var inBody, inOwnQuery = arguments{body: true}, arguments{ownQuery: true}

func inQuery(names ...string) arguments { return arguments{query: names} }

func (a *api) serveCommand(to route, w http.ResponseWriter, r *http.Request) {
	x := exchangeOf(r.Context())
	x.allowMoreTime(edge.IdleTimeout) // an import or a copy may take long
	if r = a.withToken(w, r); r == nil {
		return
	}
	a.auditCommand(r)
	body, p := to.takes.read(w, r)
	if p = cmp.Or(a.gate.checkNow(x.from, admins, r.Pattern), p); p != nil {
		p.ServeHTTP(w, r)
		return
	}
	ctx, cancel := a.gate.whileWanted(r.Context(), admins)
	defer cancel()
	r = r.WithContext(ctx)
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	to.handler(w, r)
}

var (
	errCommandTooLarge  = problem.BadRequest.Because("a command has at most %d bytes; nothing was done", admin.MaxBatchBytes)
	errLoadTooLarge     = problem.BadRequest.Because("a table has at most %d bytes; nothing was loaded", admin.MaxLoadBytes)
	errNoRoomForCommand = problem.Unavailable.Because("this node has no memory to spare; nothing was done, so send the same again")
)

// read returns a request's whole body, or the problem of its arguments.
func (takes arguments) read(w http.ResponseWriter, r *http.Request) ([]byte, *problem.Problem) {
	if p := takes.checkQuery(r.URL.RawQuery); p != nil {
		return nil, p
	}
	limit, tooLarge := int64(admin.MaxBatchBytes), errCommandTooLarge
	if takes.binary {
		limit, tooLarge = admin.MaxLoadBytes, errLoadTooLarge
	}
	switch body, p := readBody(w, r, limit, tooLarge); {
	case p == problem.ErrOverloaded:
		return nil, errNoRoomForCommand
	case p != nil || len(body) == 0:
		return nil, p
	case takes.binary:
		return body, nil
	case !takes.body:
		return nil, problem.BadRequest.Because("give the arguments in the query, percent-encoded, and no body; nothing was done")
	case !jsontext.Value(body).IsValid(): // encoding/json would take the last of two names, and repair bad text
		return nil, problem.BadRequest.Because("the body must be one JSON value in UTF-8, with no name given twice; nothing was done")
	default:
		return body, nil
	}
}

func (takes arguments) checkQuery(raw string) *problem.Problem {
	query, err := url.ParseQuery(raw)
	if err != nil {
		return problem.BadRequest.Because("the query cannot be read; write a %% as %%25 and a ; as %%3B. Nothing was done")
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values, isSwitch := query[name], slices.Contains(takes.switches, name); {
		case takes.ownQuery || name == takes.repeated && name != "":
		case !isSwitch && !slices.Contains(takes.query, name):
			return problem.BadRequest.Because("this route has no parameter %.64q in its query; nothing was done", name)
		case len(values) > 1:
			return problem.BadRequest.Because("give the parameter %s only once; nothing was done", name)
		case isSwitch && values[0] != "true" && values[0] != "false":
			return problem.BadRequest.Because("write %s=true or %[1]s=false; nothing was done", name)
		}
	}
	return nil
}

// auditCommand records an administrator's request before it is carried out.
func (a *api) auditCommand(r *http.Request) {
	switch query := r.URL.Query(); {
	case slices.Contains([]string{membersRoute, drainRoute, undrainRoute, lostRoute, restoreRoute}, r.Pattern): // which record what they have read from the body
	case strings.HasPrefix(r.Pattern, "POST /v1/books/") && cmdtoken.Unstamped(r.Context()): // it only fetches a token
	case r.Method == http.MethodPost && r.Pattern != settleRoute:
		a.gate.audit.Record(adminEvent("command", r), "from", r.RemoteAddr)
	default: // all the pages of an export are one event
		query.Del("group")
		query.Del("after")
		e := adminEvent("read", r)
		e.Action = strings.TrimSuffix(r.Method+" "+r.URL.Path+"?"+query.Encode(), "?")
		a.gate.audit.RecordOrCount(e, "from", r.RemoteAddr)
	}
}

func adminEvent(kind string, r *http.Request) audit.Event {
	e := audit.Event{Kind: kind, Action: r.Method + " " + r.URL.RequestURI()}
	if id := exchangeOf(r.Context()).id; id != nil {
		e.Identity = id.Name
	}
	return e
}
