package stream

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/claim"
)

// The calls of claims in HTTP, for both ends.

// ClaimsPath takes a claim by POST. With a slash and a name after it, a GET gives that name's holder.
const ClaimsPath = "/v1/claims"

// ClaimCall is a claim, or without an Owner the question who holds its one name.
type ClaimCall struct {
	Key   string   `json:"-"`
	Owner string   `json:"owner"`
	Names []string `json:"names"`
}

// CheckClaim returns what is wrong with the owner and the names of a claim.
func (c ClaimCall) CheckClaim() error {
	if !isHolder(c.Owner) {
		return fmt.Errorf("give an owner, such as a payout's id, in up to %d bytes of UTF-8 without control characters", maxHolder)
	} else if len(c.Names) == 0 || len(c.Names) > claim.MaxNames {
		return fmt.Errorf("the claim has %d names; give 1 to %d", len(c.Names), claim.MaxNames)
	}
	for i, name := range c.Names {
		if err := topology.CheckName(name); err != nil {
			return fmt.Errorf("name %d: %w", i+1, err)
		}
	}
	return nil
}

// ClaimAnswer says that a claim has Won, or else that the claim of some Owner holds a Name.
type ClaimAnswer struct {
	Won   bool   `json:"won"`
	Name  string `json:"name,omitzero"`
	Owner string `json:"owner"`
}

// Request returns the call's request, whose answer is a [ClaimAnswer]. Rivals for the same names go to the same node.
func (c ClaimCall) Request() *Request {
	r := &Request{Slot: slices.Min(c.Names), Decode: func(status int, body []byte) (any, bool) {
		var answer ClaimAnswer
		ok := json.Unmarshal(body, &answer) == nil && answer.Owner != "" && answer.Won == (status == http.StatusCreated)
		return answer, ok
	}}
	if c.Owner == "" {
		r.Method, r.Target, r.Header = http.MethodGet, at(targetOf(ClaimsPath+"/", c.Names[0], nil)), restating(c.Names[0])
	} else {
		body, _ := json.Marshal(c) // strings always encode
		r.Method, r.Target, r.Header, r.Body = http.MethodPost, at(ClaimsPath), http.Header{"Idempotency-Key": {c.Key}}, string(body)
	}
	return r
}
