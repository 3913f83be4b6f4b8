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

	"github.com/verdict-project/verdict/internal/core/chain"
)

// The calls of an election in HTTP, for both ends.

const (
	// LeadersPath and an election's name make up its URL.
	LeadersPath = "/v1/leaders/"
	// MinTermLease leaves time for a campaign's flushes, and for a renewal to pass over a failed node.
	MinTermLease = time.Second
	maxHolder    = 512
	// BeforeTermHeader has [LeaderCall.BeforeTerm]. It is no parameter, since a node of 0.4.0 would refuse that.
	BeforeTermHeader = "Verdict-Before-Term"
)

// LeaderOp is what a LeaderCall does. It is the request's method.
type LeaderOp string

// Only a look may wait, and it changes nothing.
const (
	LeaderCampaign LeaderOp = http.MethodPost
	LeaderLook     LeaderOp = http.MethodGet
	LeaderRenew    LeaderOp = http.MethodPut
	LeaderResign   LeaderOp = http.MethodDelete
)

// LeaderParameters are those that each call takes.
var LeaderParameters = map[LeaderOp][]string{
	LeaderCampaign: {"holder", "lease", "token"},
	LeaderLook:     {"wait", "term", "held"},
	LeaderRenew:    {"token"},
	LeaderResign:   {"token"},
}

// Leader is how an election stands.
type Leader struct {
	// Term is the latest one, or 0 before the first.
	Term uint64 `json:"term"`
	// Held is false once the term's holder has resigned, or has been silent for its lease.
	Held bool `json:"held"`
	// Holder is what the term's winner calls itself, such as its address.
	Holder string `json:"holder"`
}

// LeaderCall is one request about an election. api/openapi.yaml describes its parameters.
type LeaderCall struct {
	Op                  LeaderOp
	Name, Holder, Token string
	Lease, Wait         time.Duration
	// A look waits for as long as the election has this Term and Held.
	Term uint64
	Held bool
	// BeforeTerm, unless 0, lets a campaign begin a term only while the latest is lower. From then on it is answered as a look is.
	BeforeTerm uint64
}

// ParseLeaderCall returns the call of a request. A parameter that is not understood is an error.
func ParseLeaderCall(op LeaderOp, name, rawQuery string) (LeaderCall, error) {
	c := LeaderCall{Op: op, Name: name}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return c, errors.New("the query cannot be read; write a ? in a name as %3F")
	}
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		text := query.Get(parameter)
		if !slices.Contains(LeaderParameters[op], parameter) {
			return c, fmt.Errorf("this call has no parameter %.64q: %s takes %s", parameter, op, strings.Join(LeaderParameters[op], ", "))
		} else if len(query[parameter]) > 1 || text == "" {
			return c, fmt.Errorf("give %s one value", parameter)
		}
		switch parameter {
		case "holder":
			c.Holder = text
		case "token":
			c.Token = text
		case "lease":
			c.Lease, err = time.ParseDuration(text)
		case "wait":
			c.Wait, err = time.ParseDuration(text)
		case "term":
			c.Term, err = strconv.ParseUint(text, 10, 64)
		case "held":
			c.Held, err = strconv.ParseBool(text)
		}
		if err != nil {
			return c, fmt.Errorf("%s cannot be read; write times as in 10s, a term as in 7, and held as true or false", parameter)
		}
	}
	if op == LeaderLook && len(query) != 0 && len(query) != len(LeaderParameters[op]) {
		return c, errors.New("to wait for a change, give the term and held of the last answer too, as in ?wait=30s&term=7&held=true")
	}
	return c, c.Check()
}

// Check returns what is wrong with the call's parameters.
func (c LeaderCall) Check() error {
	switch {
	case (c.Token != "" || c.Op == LeaderRenew || c.Op == LeaderResign) && !IsToken(c.Token):
		return errors.New("give the token of your campaign, which is 16 to 64 letters, digits, - and _")
	case c.Wait < 0 || c.Wait > MaxOnceWait:
		return fmt.Errorf("wait for 0s to %v, and then ask again", MaxOnceWait)
	case c.Op != LeaderCampaign:
	case !isHolder(c.Holder):
		return fmt.Errorf("give a holder, such as your address, in up to %d bytes of UTF-8 without control characters", maxHolder)
	case c.Lease < MinTermLease || c.Lease > MaxLease:
		return errors.New("give a lease from 1 s to 7 days, such as 10s")
	}
	return nil
}

func isHolder(text string) bool {
	return text != "" && len(text) <= maxHolder && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func (c LeaderCall) target(wait time.Duration) string {
	all := map[string]any{"holder": c.Holder, "lease": c.Lease, "token": c.Token, "wait": wait, "term": c.Term, "held": c.Held}
	query := url.Values{}
	for _, parameter := range LeaderParameters[c.Op] {
		query.Set(parameter, fmt.Sprint(all[parameter]))
	}
	return targetOf(LeadersPath, c.Name, query)
}

// LeaderAnswer is the answer to any call.
type LeaderAnswer struct {
	Leader
	// Token is set if the call is a campaign, and has won.
	Token string `json:"token,omitzero"`
}

// Request returns the call's request, whose answer is a [LeaderAnswer].
func (c LeaderCall) Request() *Request {
	r := &Request{Method: string(c.Op), Target: c.target, Header: restating(c.Name), Slot: chain.Terms(c.Name), Claims: c.Op == LeaderCampaign, Decode: func(_ int, body []byte) (any, bool) {
		var answer LeaderAnswer
		var has struct{ Held *bool }
		ok := json.Unmarshal(body, &answer) == nil && json.Unmarshal(body, &has) == nil && has.Held != nil
		return answer, ok
	}}
	if c.Op == LeaderRenew {
		r.Header.Set("Idempotency-Key", c.Token) // which tells a balancer that it may be sent on a shared connection
	} else if c.Op == LeaderCampaign && c.BeforeTerm > 0 {
		r.Header.Set(BeforeTermHeader, strconv.FormatUint(c.BeforeTerm, 10))
	}
	return r
}
