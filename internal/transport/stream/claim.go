package stream

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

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

// CallClaim is [Lister.Fetch] for a claim.
func (l Lister) CallClaim(ctx context.Context, address string, c ClaimCall) (answer ClaimAnswer, cluster string, err error) {
	method, target, body := http.MethodPost, ClaimsPath, []byte(nil)
	if c.Owner == "" {
		method, target, l.header = http.MethodGet, targetOf(ClaimsPath+"/", c.Names[0], nil), restating(c.Names[0])
	} else {
		l.header = http.Header{"Idempotency-Key": {c.Key}}
		body, _ = json.Marshal(c) // strings always encode
	}
	cluster, err = l.exchange(ctx, method, address, target, string(body), func(status int, body []byte) bool {
		return json.Unmarshal(body, &answer) == nil && answer.Owner != "" && answer.Won == (status == http.StatusCreated)
	})
	return answer, cluster, err
}
