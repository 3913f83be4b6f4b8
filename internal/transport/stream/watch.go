package stream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"

	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/verdict-project/verdict/internal/core/paxos"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// This file is the format of the feed, which nodes, the proxy and the Go client share.

const (
	// WatchPath is where a node serves the feed.
	WatchPath = "/v1/watch"
	// MaxCursor is more than any cursor of the largest cluster takes.
	MaxCursor = 512 << 10

	maxPageWait  = time.Minute
	maxLineBytes = 1 << 20
)

// WatchQuery says what to watch.
type WatchQuery struct {
	Prefix string
	// Cursor is that of an earlier Event of the same prefix, and empty for the beginning.
	Cursor string
	// FromNow, with no Cursor, leaves out what was decided before the first cursor is given.
	FromNow bool
	// Whole asks for every winner's key, as an export has them. It is for administrators.
	Whole bool
	// Began is set only within a node: when the first of the pages was asked for that have yet to say "complete".
	Began time.Time
	// Afresh is set with it, if this page is that first one.
	Afresh bool
}

// WatchRequest is a WatchQuery in HTTP.
type WatchRequest struct {
	WatchQuery
	// Paged asks for one page in place of a stream. It comes once there are events, or after Wait.
	Paged bool
	Wait  time.Duration
}

// CheckPrefix returns an error if no slot's name can begin with prefix.
func CheckPrefix(prefix string) error {
	if prefix != "" && topology.CheckName(prefix) != nil {
		return errors.New("no slot's name can begin with this prefix")
	}
	return nil
}

// ReadWatchRequest guesses nothing, like ParseListQuery. The body of a POST is the cursor.
func ReadWatchRequest(r *http.Request) (q WatchRequest, err error) {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return q, errors.New("the query cannot be read; percent-encode its values")
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, MaxCursor))
	if body = bytes.TrimSpace(body); err != nil {
		return q, fmt.Errorf("the cursor cannot be read: %w", err)
	} else if len(body) > 0 {
		values.Add("cursor", string(body))
	}
	for name, given := range values {
		switch value := given[0]; {
		case len(given) > 1:
			return q, fmt.Errorf("give %.20q only once", name)
		case name == "prefix":
			q.Prefix = value
		case name == "cursor":
			q.Cursor = value
		case name == "from" && value == "now":
			q.FromNow = true
		case name == "whole" && (value == "true" || value == "false"):
			q.Whole = value == "true"
		case name == "wait":
			q.Wait, err = time.ParseDuration(value)
			if q.Paged = true; err != nil || q.Wait < 0 || q.Wait > maxPageWait {
				return q, errors.New("write wait as in 5s, from 0s to 60s")
			}
		default:
			return q, fmt.Errorf("a watch takes prefix, cursor, from=now, wait and whole=true, and not %.20q", name+"="+value)
		}
	}
	return q, CheckPrefix(q.Prefix)
}

// EventKind says which fields of an Event are set.
type EventKind uint8

const (
	// DecisionEvent has Listed, Joined and Doubted.
	DecisionEvent EventKind = iota + 1
	// RetiredEvent has Retired. The decisions of those names are no longer known, and may be missing from the feed.
	RetiredEvent
	// ConflictEvent has the Slot, which was decided more than once. Do not act on it.
	ConflictEvent
	// ProgressEvent has Cursor, Complete and Waiting.
	ProgressEvent
)

// Event is one line of a feed.
type Event struct {
	Kind EventKind
	Listed
	// Joined is set, in a Whole feed, if an earlier release stored Winner and Key as one.
	Joined bool
	// Doubted is set beside Joined if the cluster, or one that the decision comes from, has run without TLS.
	Doubted bool
	Retired *Span

	// Cursor goes on after the earlier events. Store it once they have been handled. It is empty until a node has answered.
	Cursor string
	// Complete, unless zero, says that every decision which any client was told before that time has been given. It is by the
	// clock of the node that was asked, and later than the request.
	Complete time.Time
	// Waiting, unless empty, says why the cursor does not move for some group.
	Waiting string
}

// ProposalOf returns the winning proposal of a decision in a Whole feed.
func ProposalOf(e Event) paxos.Proposal {
	p := paxos.Proposal{Owner: e.Winner, Key: e.Key, Value: string(e.Value), At: uint64(e.At.UnixMilli())}
	if e.Doubted {
		p.Format4 = paxos.Doubted
	} else if e.Joined {
		p.Format4 = paxos.Joined
	}
	return p
}

// appendText appends a member that follows another, or an opening brace. JSON's strings cannot hold what is not UTF-8.
func appendText[Text string | []byte](b []byte, name string, text Text) []byte {
	if b[len(b)-1] != '{' {
		b = append(b, ',')
	}
	if b = append(append(b, '"'), name...); !utf8.Valid([]byte(text)) {
		return append(base64.StdEncoding.AppendEncode(append(b, `_base64":"`...), []byte(text)), '"')
	}
	b, _ = jsontext.AppendQuote(append(b, `":`...), text) // which fails only for what is not UTF-8
	return b
}

func appendUnlessEmpty(b []byte, name, text string) []byte {
	if text == "" {
		return b
	}
	return appendText(b, name, text)
}

func appendTime(b []byte, name string, t time.Time) []byte {
	return append(t.AppendFormat(append(append(append(b, `,"`...), name...), `":"`...), time.RFC3339Nano), '"')
}

// AppendJSON appends the event as one object.
func (e *Event) AppendJSON(b []byte) []byte {
	switch b = append(b, '{'); e.Kind {
	case DecisionEvent:
		b = appendText(appendText(b, "slot", e.Slot), "value", e.Value)
		if b = appendUnlessEmpty(appendUnlessEmpty(b, "winner", e.Winner), "key", e.Key); e.Joined {
			b = append(b, `,"joined":true`...)
		}
		if e.Doubted {
			b = append(b, `,"doubted":true`...)
		}
		b = appendTime(b, "at", e.At)
	case RetiredEvent:
		span, _ := json.Marshal(e.Retired) // whose time is one that JSON can hold
		b = append(append(b, `"retired":`...), span...)
	case ConflictEvent:
		b = appendText(b, "conflict", e.Slot)
	case ProgressEvent:
		if b = appendText(b, "cursor", e.Cursor); !e.Complete.IsZero() {
			b = appendTime(b, "complete", e.Complete.UTC())
		}
		b = appendUnlessEmpty(b, "waiting", e.Waiting)
	}
	return append(b, '}')
}

// MarshalJSON implements json.Marshaler.
func (e Event) MarshalJSON() ([]byte, error) { return e.AppendJSON(nil), nil }

// UnmarshalJSON implements json.Unmarshaler. An event of a later release gets no Kind, and the problem that ends a stream is
// returned as a *ListError.
func (e *Event) UnmarshalJSON(b []byte) error {
	var j struct {
		Decision listedJSON `json:",inline"`
		Joined   bool       `json:"joined"`
		Doubted  bool       `json:"doubted"`
		Retired  *Span      `json:"retired"`
		Conflict string     `json:"conflict"`
		Cursor   *string    `json:"cursor"`
		Complete time.Time  `json:"complete"`
		Waiting  string     `json:"waiting"`
		Problem  *ListError `json:"problem"`
	}
	switch err := strict.Unmarshal(b, &j); {
	case err != nil:
		return err
	case j.Problem != nil:
		return j.Problem
	case j.Decision.Slot != "":
		*e = Event{Kind: DecisionEvent, Listed: j.Decision.listed(), Joined: j.Joined, Doubted: j.Doubted}
	case j.Retired != nil:
		*e = Event{Kind: RetiredEvent, Retired: j.Retired}
	case j.Conflict != "":
		*e = Event{Kind: ConflictEvent, Listed: Listed{Slot: j.Conflict}}
	case j.Cursor != nil:
		*e = Event{Kind: ProgressEvent, Cursor: *j.Cursor, Complete: j.Complete, Waiting: j.Waiting}
	default:
		*e = Event{}
	}
	return nil
}

// Watch opens a feed at the node at address, once. It lasts until ctx ends. The other results are those of Fetch.
func (f Feeds) Watch(ctx context.Context, address string, q WatchQuery) (_ *EventReader, cluster string, _ error) {
	values := url.Values{"prefix": {q.Prefix}}
	if q.FromNow {
		values.Set("from", "now")
	}
	if q.Whole {
		values.Set("whole", "true")
	}
	response, err := f.post(ctx, f.dialer.URL(address, WatchPath+"?"+values.Encode()), q.Cursor)
	if err != nil {
		return nil, "", err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	if response.StatusCode == http.StatusOK {
		return &EventReader{in: bufio.NewReaderSize(response.Body, 64<<10)}, response.Header.Get(clusterHeader), nil
	}
	refusal := &ListError{Detail: response.Status + ", and no feed; check the endpoints and any proxy"}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxLineBytes)).Decode(refusal) // a proxy's page has no detail
	refusal.Status = response.StatusCode
	return nil, response.Header.Get(clusterHeader), refusal
}

// EventReader reads a feed's stream.
type EventReader struct {
	in   *bufio.Reader
	line []byte
}

// Read waits for an event, and returns it with the others that have arrived. It may return some with an error.
func (r *EventReader) Read() (events []Event, _ error) {
	for more := true; more; {
		part, err := r.in.ReadSlice('\n')
		if r.line = append(r.line, part...); errors.Is(err, bufio.ErrBufferFull) && len(r.line) < maxLineBytes {
			continue
		} else if err != nil {
			return events, err
		}
		var e Event
		if err := e.UnmarshalJSON(r.line); err != nil {
			return events, err
		}
		arrived, _ := r.in.Peek(r.in.Buffered()) // which cannot fail
		if events == nil {
			events = make([]Event, 0, 1+bytes.Count(arrived, []byte{'\n'}))
		}
		if r.line, more = r.line[:0], bytes.IndexByte(arrived, '\n') >= 0; e.Kind != 0 {
			events = append(events, e)
		}
	}
	return events, nil
}
