package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// FORMERLY package archive moves decisions out of a cluster and into another, as lines of
// JSON. It holds the format, and the two loops that verdict export and verdict
// import run; what makes an export complete is in node.List.

// Decision is a slot with the proposal that won it.
type Decision struct {
	Slot string
	paxos.Proposal
}

// line is a Decision in JSON, whose strings cannot hold what is not UTF-8.
type line struct {
	Slot string `json:"slot"`
	proposal
}

type proposal struct {
	Value       *string   `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
	Key         *string   `json:"key,omitempty"`
	KeyBase64   []byte    `json:"key_base64,omitempty"`
	At          time.Time `json:"at,omitzero"`
}

// Time returns when the winning proposal was first seen, in UTC.
func (d Decision) Time() time.Time { return time.UnixMilli(int64(d.At)).UTC() }

// MarshalJSON implements json.Marshaler.
func (d Decision) MarshalJSON() ([]byte, error) {
	return json.Marshal(line{d.Slot, proposalOf(d.Proposal)})
}

func proposalOf(from paxos.Proposal) (p proposal) {
	p.Value, p.ValueBase64 = split(from.Value)
	p.Key, p.KeyBase64 = split(from.Key)
	if from.At != 0 {
		p.At = Decision{Proposal: from}.Time()
	}
	return p
}

func split(s string) (text *string, binary []byte) {
	if utf8.ValidString(s) {
		return &s, nil
	}
	return nil, []byte(s)
}

// UnmarshalJSON implements json.Unmarshaler. It guesses nothing, since whatever
// is imported stays for ever, and its errors quote no value.
func (d *Decision) UnmarshalJSON(b []byte) error {
	var l line
	decoder := json.NewDecoder(bytes.NewReader(b))
	decoder.DisallowUnknownFields()
	// encoding/json would replace bad UTF-8 and lone surrogates, and take the last of two equal names.
	if !jsontext.Value(b).IsValid() || decoder.Decode(&l) != nil {
		if c := new(Conflict); json.Unmarshal(b, c) == nil && len(c.Choices) > 0 {
			return fmt.Errorf("slot %q was decided more than once: replace the line with the decision to keep", c.Slot)
		}
		return errors.New(`not a decision such as {"slot": "a", "value": "b", "key": "c", "at": "2027-01-31T12:00:00Z"}`)
	}
	value, badValue := join("value", l.Value, l.ValueBase64, 0, topology.MaxValue)
	key, badKey := join("key", l.Key, l.KeyBase64, 1, access.MaxOwnedKey)
	*d = Decision{l.Slot, paxos.Proposal{Key: key, Value: value, At: uint64(max(0, l.At.UnixMilli()))}}
	return errors.Join(topology.CheckName(l.Slot), badValue, badKey)
}

func join(field string, text *string, binary []byte, least, most int) (string, error) {
	if (text == nil) == (binary == nil) {
		return "", fmt.Errorf("give either %q or %q", field, field+"_base64")
	}
	joined := either(text, binary)
	if size := len(joined); size < least || size > most {
		return "", fmt.Errorf("the %s has %d bytes, and must have %d to %d", field, size, least, most)
	}
	return joined, nil
}

func either(text *string, binary []byte) string {
	if text != nil {
		return *text
	}
	return string(binary)
}
