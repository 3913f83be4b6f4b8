package httpslots

import (
	"net/url"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// Path is what a slot's name follows, after a slash.
const Path = "/v1/slots"

// cutSlotTarget reports whether a request line's target is about a slot, and
// returns the name and the query as they were sent.
//
// A name must never pass through ServeMux or path.Clean, which would make "a//b"
// and "a/../a/b" the slot "a/b".
func cutSlotTarget(target string) (name, query string, ok bool) {
	path, query, _ := strings.Cut(target, "?")
	if rest, absolute := strings.CutPrefix(path, "http://"); absolute { // as sent to a proxy
		_, rest, _ = strings.Cut(rest, "/")
		path = "/" + rest
	}
	if path == Path {
		return "", query, true
	}
	name, ok = strings.CutPrefix(path, Path+"/")
	return name, query, ok
}

// decodeTarget fills req in from what cutSlotTarget returned.
func decodeTarget(req *node.Request, name, query string) *reply.Problem {
	var err error
	if req.Slot, err = url.PathUnescape(name); err != nil {
		return errBadEscape
	}
	if req.Propose || query == "" {
		return nil
	}
	values, err := url.ParseQuery(query)
	if err != nil || len(values["wait"]) > 1 {
		return reply.BadWait.Because("the query cannot be read; write ?wait=5s, and a ? in a name as %%3F")
	}
	if values.Has("wait") {
		if req.Wait, err = time.ParseDuration(values.Get("wait")); err != nil {
			return reply.BadWait.Because("wait is not a duration; write a number and its unit, such as 500ms, 5s or 2m")
		}
	}
	return nil
}

var errBadEscape = reply.BadName.Because("the slot's name has a %% without two hex digits after it; write a %% as %%25")
