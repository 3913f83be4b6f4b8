package stream

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/verdict-project/verdict/internal/core/once"
)

// The calls of once in HTTP, for both ends.

const (
	// OncePath and a name make up the name's URL.
	OncePath = "/v1/once/"
	// MinLease and MaxLease bound a lease, and the time to take over after.
	MinLease, MaxLease = 100 * time.Millisecond, 7 * 24 * time.Hour
	// MaxOnceWait is the longest that one request is held.
	MaxOnceWait = time.Minute
	// LastFenceHeader has [OnceCall.LastFence]. It is no parameter, since a node of 0.4.0 would refuse that.
	LastFenceHeader = "Verdict-Last-Fence"
)

// OnceOp is what a OnceCall does. It is the request's method.
type OnceOp string

// A look changes nothing. A withdrawal is for a caller who leaves without the answer to its begin.
const (
	OnceBegin    OnceOp = http.MethodPost
	OnceLook     OnceOp = http.MethodGet
	OnceEnd      OnceOp = http.MethodPut
	OnceWithdraw OnceOp = http.MethodDelete
)

// OnceParameters are those that each call takes.
var OnceParameters = map[OnceOp][]string{
	OnceBegin:    {"token", "fingerprint", "owner", "take_over", "take_over_after", "heartbeat", "lease", "wait"},
	OnceLook:     {"fingerprint", "take_over_after", "wait"},
	OnceEnd:      {"run", "as"},
	OnceWithdraw: {"token", "fingerprint"},
}

// OnceKinds are the records that an end can be, by its parameter "as".
var OnceKinds = map[string]once.Kind{"": once.Result, "result": once.Result, "failure": once.Failure, "release": once.Release, "lost": once.Done}

// OnceCall is one request about a name. api/openapi.yaml describes its parameters.
type OnceCall struct {
	Op                                            OnceOp
	Name                                          string
	Token, Fingerprint, Owner, Heartbeat, Run, As string
	TakeOver                                      int
	TakeOverAfter, Lease, Wait                    time.Duration
	Body                                          string // of an end
	// LastFence, unless 0, is the highest fencing number for which a begin may claim. One that would need a higher is answered as a look is.
	LastFence int
}

// fields returns the call's parameters by their names.
func (c *OnceCall) fields() map[string]any {
	return map[string]any{"token": &c.Token, "fingerprint": &c.Fingerprint, "owner": &c.Owner, "heartbeat": &c.Heartbeat, "run": &c.Run, "as": &c.As,
		"take_over": &c.TakeOver, "take_over_after": &c.TakeOverAfter, "lease": &c.Lease, "wait": &c.Wait}
}

// ParseOnceCall returns the call of a request, without its body. A parameter that is not understood is an error.
func ParseOnceCall(op OnceOp, name, rawQuery string) (OnceCall, error) {
	c := OnceCall{Op: op, Name: name}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return c, errors.New("the query cannot be read; write a ? in a name as %3F")
	}
	fields := c.fields()
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		text := query.Get(parameter)
		if !slices.Contains(OnceParameters[op], parameter) {
			return c, fmt.Errorf("this call has no parameter %.64q: %s takes %s", parameter, op, strings.Join(OnceParameters[op], ", "))
		} else if len(query[parameter]) > 1 || text == "" {
			return c, fmt.Errorf("give %s one value", parameter)
		}
		switch field := fields[parameter].(type) {
		case *string:
			*field = text
		case *int:
			if *field, err = strconv.Atoi(text); err != nil || *field < 1 {
				return c, fmt.Errorf("%s must be the fencing number of a run, which is at least 1", parameter)
			}
		case *time.Duration:
			if *field, err = time.ParseDuration(text); err != nil || *field == 0 && parameter != "wait" {
				return c, fmt.Errorf("%s is not a duration; write a number and its unit, such as 30s", parameter)
			}
		}
	}
	return c, c.check()
}

func (c OnceCall) check() error {
	_, _, isRun := CutRun(c.Run)
	_, _, isHeartbeat := CutHeartbeat(c.Heartbeat)
	isBadLease := func(d time.Duration) bool { return d != 0 && (d < MinLease || d > MaxLease) }
	switch {
	case (c.Token != "" || c.Op == OnceWithdraw) && !IsToken(c.Token):
		return errors.New("a token is 16 to 64 letters, digits, - and _; draw a new one at random for each call, and keep it for that call's retries")
	case c.Fingerprint != "" && !once.IsDigest(c.Fingerprint):
		return errors.New("the fingerprint is the SHA-256 of your request, in 64 lower-case hexadecimal digits")
	case !utf8.ValidString(c.Owner) || strings.ContainsFunc(c.Owner, unicode.IsControl):
		return errors.New("the owner must be UTF-8 without control characters")
	case (c.Heartbeat != "" || c.Lease != 0) && (!isHeartbeat || c.Lease == 0):
		return errors.New("give heartbeat=ID.NUMBER together with a lease; ID has the form of a token, and NUMBER is at least 1")
	case isBadLease(c.Lease) || isBadLease(c.TakeOverAfter):
		return errors.New("a lease, and the time to take over after, are from 100 ms to 7 days")
	case c.Wait < 0 || c.Wait > MaxOnceWait:
		return fmt.Errorf("wait for 0s to %v, and then ask again", MaxOnceWait)
	case c.Op == OnceEnd && !isRun:
		return errors.New("give the parameter run, as the answer to your POST had it")
	case OnceKinds[c.As] == "":
		return errors.New("a run ends as result, failure, release or lost")
	}
	return nil
}

// RunOf names a run by the slot of its claim, and its call's token.
func RunOf(slot int, token string) string { return strconv.Itoa(slot) + "." + token }

// CutRun is the inverse of [RunOf].
func CutRun(run string) (slot int, token string, ok bool) {
	digits, token, _ := strings.Cut(run, ".")
	n, err := strconv.ParseUint(digits, 10, 30)
	return int(n), token, err == nil && IsToken(token)
}

func (c OnceCall) target(wait time.Duration) string {
	c.Wait = wait
	query, fields := url.Values{}, c.fields()
	for _, parameter := range OnceParameters[c.Op] {
		switch field := fields[parameter].(type) {
		case *string:
			query.Set(parameter, *field)
		case *int:
			query.Set(parameter, strconv.Itoa(*field))
		case *time.Duration:
			query.Set(parameter, field.String())
		}
		if _, isText := fields[parameter].(*string); query.Get(parameter) == "" || !isText && query.Get(parameter)[0] == '0' {
			query.Del(parameter)
		}
	}
	return targetOf(OncePath, c.Name, query)
}

// OnceState is how a name stands.
type OnceState string

// OnceClaimed tells the caller of a begin to run the action.
const (
	OnceClaimed    OnceState = "claimed"
	OnceInProgress OnceState = "in progress"
	OnceSucceeded  OnceState = "succeeded"
	OnceFailed     OnceState = "failed"
	OnceResultLost OnceState = "result lost"
	OnceReleased   OnceState = "released"
	OnceUnfinished OnceState = "unfinished"
)

// OnceStates has the state of a name whose last record is of some kind.
var OnceStates = map[once.Kind]OnceState{once.Claim: OnceInProgress, once.Result: OnceSucceeded, once.Failure: OnceFailed, once.Done: OnceResultLost, once.Release: OnceReleased}

// OnceAnswer is the answer to any call. That to a withdrawal is zero.
type OnceAnswer struct {
	State OnceState `json:"state"`
	Fence int       `json:"fence"`
	// Won says that the call's own claim or end has won its slot.
	Won     bool      `json:"-"`
	Run     string    `json:"run,omitzero"`
	Owner   string    `json:"owner,omitzero"`
	Renewed time.Time `json:"renewed,omitzero"`
	Overdue bool      `json:"overdue,omitzero"`
	Message string    `json:"message,omitzero"`
	Value   []byte    `json:"-"`
}

type onceJSON struct {
	OnceAnswer
	entryJSON
}

// Status returns the answer's status in HTTP.
func (a OnceAnswer) Status() int {
	switch {
	case a.State == "":
		return http.StatusNoContent
	case a.Won:
		return http.StatusCreated
	case a.State == OnceInProgress:
		return http.StatusAccepted
	}
	return http.StatusOK
}

// ForJSON returns what to encode as the answer's body.
func (a OnceAnswer) ForJSON() any {
	if a.State != OnceSucceeded || a.Won {
		return a
	}
	return onceJSON{a, ChainEntry{Value: a.Value}.json()}
}

// Request returns the call's request, whose answer is a [OnceAnswer].
func (c OnceCall) Request() *Request {
	r := &Request{Method: string(c.Op), Target: c.target, Header: restating(c.Name), Body: c.Body, Slot: once.Slot(c.Name, 0), Claims: c.Op == OnceBegin, Decode: c.Op.decode}
	if c.Op == OnceEnd {
		r.Header.Set("Idempotency-Key", c.Run) // which tells a balancer that it may be sent on a shared connection
	} else if c.LastFence > 0 {
		r.Header.Set(LastFenceHeader, strconv.Itoa(c.LastFence))
	}
	return r
}

func (op OnceOp) decode(status int, body []byte) (any, bool) {
	var j onceJSON
	if op == OnceWithdraw || json.Unmarshal(body, &j) != nil {
		return OnceAnswer{}, op == OnceWithdraw && status == http.StatusNoContent
	}
	answer := j.OnceAnswer
	answer.Won, answer.Value = status == http.StatusCreated, j.entry().Value
	known := answer.State == OnceClaimed && answer.Run != "" || answer.State == OnceUnfinished || slices.Contains(slices.Collect(maps.Values(OnceStates)), answer.State)
	return answer, known && answer.Fence > 0
}
