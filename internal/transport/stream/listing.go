package stream

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
	"unicode/utf8"

	strict "github.com/go-json-experiment/json"
)

// This file is the format of a listing, which nodes, the proxy and the Go client share. Its pages are
// large, and would hold up the calls on a stream, so each is an HTTP request of its own.

const (
	// ListPath is where a node serves listings.
	ListPath = "/v1/decisions"
	// MaxListLimit is the most decisions that a page holds.
	MaxListLimit = 1000
)

// ListQuery asks for one page of a listing.
type ListQuery struct {
	Prefix string
	// Since, unless zero, leaves out decisions whose At is earlier.
	Since time.Time
	// Cursor is the Next of the page before, and empty for the first.
	Cursor string
	// Limit is the most decisions that the page may hold. Zero stands for 1,000, which is the most.
	Limit int
}

func (q ListQuery) encode() string {
	values := url.Values{"prefix": {q.Prefix}, "cursor": {q.Cursor}}
	if !q.Since.IsZero() {
		values.Set("since", q.Since.UTC().Format(time.RFC3339Nano))
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values.Encode()
}

// ParseListQuery guesses nothing, since a misspelt parameter would give a listing that only seems to be the one meant.
func ParseListQuery(raw string) (q ListQuery, err error) {
	values, err := url.ParseQuery(raw)
	if err != nil {
		return q, errors.New("the query cannot be read; percent-encode its values")
	}
	q.Limit = MaxListLimit
	for name, given := range values {
		switch value := given[0]; {
		case len(given) > 1:
			return q, fmt.Errorf("give %.20q only once", name)
		case name == "prefix":
			q.Prefix = value
		case name == "cursor":
			q.Cursor = value
		case name == "since":
			if q.Since, err = time.Parse(time.RFC3339, value); err != nil {
				return q, errors.New("write since as in 2027-01-31T12:00:00Z, and a + in it as %2B")
			}
		case name == "limit":
			if q.Limit, err = strconv.Atoi(value); err != nil || q.Limit < 1 || q.Limit > MaxListLimit {
				return q, fmt.Errorf("the limit must be from 1 to %d", MaxListLimit)
			}
		default:
			return q, fmt.Errorf("a listing takes prefix, since, limit and cursor, and not %.20q", name)
		}
	}
	return q, CheckPrefix(q.Prefix)
}

// ListPage is a part of a listing. It may be empty without being the last.
type ListPage struct {
	Decisions []Listed `json:"decisions"`
	// Retired has spans whose decisions are no longer known, and so may be missing. Several pages may name the same span.
	Retired []Span `json:"retired,omitempty"`
	// Next is the Cursor of the next page, and empty on the last.
	Next string `json:"next"`
}

// Listed is one decision of a listing.
type Listed struct {
	Slot  string
	Value []byte
	// Winner is the identity whose proposal won. It is empty without TLS.
	Winner string
	// Key is that proposal's key. It is empty if the winner is another identity than the reader.
	Key string
	// At is when a node first saw that proposal, by its own clock.
	At time.Time
}

// listedJSON is a Listed in JSON, whose strings cannot hold what is not UTF-8.
type listedJSON struct {
	Slot        string    `json:"slot"`
	Value       *string   `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
	Winner      string    `json:"winner,omitempty"`
	Key         string    `json:"key,omitempty"`
	KeyBase64   []byte    `json:"key_base64,omitempty"`
	At          time.Time `json:"at"`
}

// pageJSON is a ListPage whose decisions have no methods for JSON. Such a method has its text scanned once or twice more.
type pageJSON struct {
	Decisions []listedJSON `json:"decisions"`
	ListPage
}

// ForJSON returns a value that has the same JSON as the page, and takes less work to encode.
func (p ListPage) ForJSON() any {
	j := pageJSON{make([]listedJSON, len(p.Decisions)), p}
	for i, d := range p.Decisions {
		j.Decisions[i] = d.json()
	}
	return j
}

func decodePage(body []byte) (_ ListPage, ok bool) {
	var j pageJSON
	if strict.Unmarshal(body, &j) != nil || j.Decisions == nil { // without that check, any JSON object would pass for an empty last page
		return ListPage{}, false
	}
	page := j.ListPage
	page.Decisions = make([]Listed, len(j.Decisions))
	for i := range j.Decisions {
		page.Decisions[i] = j.Decisions[i].listed()
	}
	return page, true
}

// MarshalJSON implements json.Marshaler.
func (d Listed) MarshalJSON() ([]byte, error) { return json.Marshal(d.json()) }

func (d Listed) json() listedJSON {
	j := listedJSON{Slot: d.Slot, ValueBase64: d.Value, Winner: d.Winner, Key: d.Key, At: d.At}
	if utf8.Valid(d.Value) {
		j.Value, j.ValueBase64 = new(string(d.Value)), nil
	}
	if !utf8.ValidString(d.Key) {
		j.Key, j.KeyBase64 = "", []byte(d.Key)
	}
	return j
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Listed) UnmarshalJSON(b []byte) error {
	var j listedJSON
	err := json.Unmarshal(b, &j)
	*d = j.listed()
	return err
}

func (j *listedJSON) listed() Listed {
	d := Listed{j.Slot, j.ValueBase64, j.Winner, j.Key + string(j.KeyBase64), j.At}
	if j.Value != nil {
		d.Value = []byte(*j.Value)
	}
	return d
}

// Request returns the request for a page, whose answer is a [ListPage].
func (q ListQuery) Request() *Request {
	return &Request{Method: http.MethodGet, Target: at(ListPath + "?" + q.encode()), Slot: q.Prefix, Decode: func(status int, body []byte) (any, bool) {
		page, ok := decodePage(body)
		return page, ok && status == http.StatusOK
	}}
}
