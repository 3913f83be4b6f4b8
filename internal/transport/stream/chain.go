package stream

import (
	"encoding/base64"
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
	"unicode/utf8"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// The calls of a chain in HTTP, for both ends.

const (
	// ChainsPath and a chain's name make up the chain's URL.
	ChainsPath = "/v1/chains/"
	// MaxChainPage is the most entries that one read gives.
	MaxChainPage = 1000
)

// ChainOp is what a ChainCall does.
type ChainOp uint8

// Each has its method, and the parameter that gives its Number.
const (
	ChainHead   ChainOp = iota // GET
	ChainRead                  // GET ?from=
	ChainAppend                // POST, and perhaps ?after=
	ChainTrim                  // DELETE ?before=
)

var chainOps = [...]struct{ method, number string }{{http.MethodGet, ""}, {http.MethodGet, "from"}, {http.MethodPost, "after"}, {http.MethodDelete, "before"}}

// ChainCall is one request about a chain.
type ChainCall struct {
	Op     ChainOp
	Chain  string
	Number *uint64
	// Key and Value are an append's.
	Key, Value string
	// Limit, unless zero, and Wait are a read's.
	Limit int
	Wait  time.Duration
}

// ParseChainCall returns the call of a request, without its key and value. A parameter that is not understood is an error.
func ParseChainCall(method, name, rawQuery string) (ChainCall, error) {
	c := ChainCall{Chain: name}
	query, err := url.ParseQuery(rawQuery)
	switch {
	case err != nil:
		return c, errors.New("the query cannot be read; write a ? in a chain's name as %3F")
	case method == http.MethodPost:
		c.Op = ChainAppend
	case method == http.MethodDelete:
		c.Op = ChainTrim
	case query.Has("from"):
		c.Op = ChainRead
	}
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		text := strings.Join(query[parameter], ",")
		number, notNumber := strconv.ParseUint(text, 10, 64)
		switch {
		case parameter == chainOps[c.Op].number && c.Op != ChainHead:
			if c.Number = &number; notNumber != nil || number > chain.MaxNumber {
				return c, fmt.Errorf("%s must be one whole number, from 0 to %d", parameter, uint64(chain.MaxNumber))
			}
		case parameter == "limit" && c.Op == ChainRead:
			if c.Limit = int(min(number, MaxChainPage)); notNumber != nil || number == 0 {
				return c, errors.New("limit must be one whole number, from 1")
			}
		case parameter == "wait" && c.Op == ChainRead:
			if c.Wait, err = time.ParseDuration(text); err != nil {
				return c, errors.New("wait is not a duration; write a number and its unit, such as 5s")
			}
		default:
			return c, fmt.Errorf("this call has no parameter %.64q: POST takes after, GET takes from with limit and wait, and DELETE takes before", parameter)
		}
	}
	if c.Op == ChainTrim && c.Number == nil {
		return c, errors.New("give the first entry to keep, as in ?before=100")
	}
	return c, nil
}

func (c ChainCall) target(wait time.Duration) string {
	query := url.Values{}
	if c.Number != nil {
		query.Set(chainOps[c.Op].number, strconv.FormatUint(*c.Number, 10))
	}
	if c.Limit > 0 {
		query.Set("limit", strconv.Itoa(c.Limit))
	}
	if wait > 0 {
		query.Set("wait", wait.String())
	}
	return targetOf(ChainsPath, c.Chain, query)
}

func targetOf(path, name string, query url.Values) string {
	return strings.TrimSuffix(path+strings.ReplaceAll(url.PathEscape(name), ".", "%2E")+"?"+query.Encode(), "?")
}

// restating returns the header by which a node can tell that a name has reached it unaltered.
func restating(name string) http.Header {
	return http.Header{"Verdict-Slot": {base64.RawURLEncoding.EncodeToString([]byte(name))}}
}

// ChainEntry is a Value, and its Number in its chain.
type ChainEntry struct {
	Number uint64
	Value  []byte
}

// ChainAnswer has the Number of an append or of the first entry that a trim has kept, or else the Entries of a read, or the head as the only one.
type ChainAnswer struct {
	Number  uint64
	Entries []ChainEntry
}

type entryJSON struct {
	Number      uint64  `json:"number,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
}

// chainJSON is any answer.
type chainJSON struct {
	entryJSON
	Entries []entryJSON `json:"entries,omitzero"`
	First   uint64      `json:"first,omitzero"`
}

func (e ChainEntry) json() entryJSON {
	if utf8.Valid(e.Value) {
		return entryJSON{Number: e.Number, Value: new(string(e.Value))}
	}
	return entryJSON{Number: e.Number, ValueBase64: e.Value}
}

// MarshalJSON implements json.Marshaler.
func (e ChainEntry) MarshalJSON() ([]byte, error) { return json.Marshal(e.json()) }

func (j entryJSON) entry() ChainEntry {
	if j.Value != nil {
		return ChainEntry{j.Number, []byte(*j.Value)}
	}
	return ChainEntry{j.Number, j.ValueBase64}
}

// ForJSON returns what to encode as the answer to a call.
func (a ChainAnswer) ForJSON(op ChainOp) any {
	var j chainJSON
	switch op {
	case ChainHead:
		j.entryJSON = a.Entries[0].json()
	case ChainRead:
		j.Entries = make([]entryJSON, len(a.Entries))
		for i, e := range a.Entries {
			j.Entries[i] = e.json()
		}
	case ChainAppend:
		j.Number = a.Number
	case ChainTrim:
		j.First = a.Number
	}
	return j
}

func decodeChainAnswer(op ChainOp, body []byte) (a ChainAnswer, ok bool) {
	var j chainJSON
	if json.Unmarshal(body, &j) != nil {
		return a, false
	} else if op == ChainHead {
		j.Entries = []entryJSON{j.entryJSON}
	}
	for _, e := range j.Entries {
		a.Entries = append(a.Entries, e.entry())
	}
	a.Number = max(j.Number, j.First)
	return a, a.Number > 0 || op == ChainRead && j.Entries != nil
}

// Request returns the call's request, whose answer is a [ChainAnswer].
func (c ChainCall) Request() *Request {
	r := &Request{Method: chainOps[c.Op].method, Target: c.target, Header: restating(c.Chain), Body: c.Value, Slot: c.Chain}
	if r.Decode = func(_ int, body []byte) (any, bool) { return decodeChainAnswer(c.Op, body) }; c.Op == ChainAppend {
		r.Header.Set("Idempotency-Key", c.Key)
	}
	return r
}
