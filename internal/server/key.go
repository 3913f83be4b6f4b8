package server

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// A proposal whose key is dropped loses to itself when it is repeated. So every way in takes the key from the same header,
// which in gRPC is metadata, and refuses a request that has its key where it would not count.

const keyHeader = "Idempotency-Key"

// keyLookalikes are the headers in which other services take the key, and gRPC's name for it as binary metadata.
var keyLookalikes = []string{"X-Idempotency-Key", "Idempotency_key", "Idempotencykey", "Idempotency-Key-Bin"}

var (
	errKeyLentTwice = problem.BadKey.Because(`another call proposes this value for this slot with the batch's Idempotency-Key; give each its own "key"`)
	errTwoKeys      = problem.BadKey.Because("the field key and the metadata idempotency-key differ; send one of them. Nothing was proposed")
	errKeyInTrailer = problem.BadKey.Because("Idempotency-Key must be a header, and no trailer. Nothing was proposed")
	errNoConditions = problem.BadRequest.Because("If-None-Match and If-Match apply only to a PUT; here the field won says who won. Nothing was proposed")
)

// keyOf returns the key in a request's headers, which is empty if there is none.
func keyOf(r *http.Request) (string, *problem.Problem) {
	keys := r.Header[keyHeader]
	if len(keys) > 1 {
		return "", problem.BadKey.Because("the request has several Idempotency-Key headers; send one")
	}
	return strings.Trim(strings.Join(keys, ""), " \t"), nil // as HTTP/1.1 does, or a winner's retry in HTTP/2 would lose
}

// misplacedKey is the problem of a proposal that has no key, if its request seems to have one elsewhere. Any other call may have
// such a header, since gateways add them for their own ends.
func misplacedKey(r *http.Request) *problem.Problem {
	for _, name := range keyLookalikes {
		if r.Header[name] != nil {
			return problem.BadKey.Because("%s does not name a proposal; send the key as Idempotency-Key. Nothing was proposed", name)
		}
	}
	// net/http moves the announcement of trailers out of the headers, and package h2 leaves it there.
	if _, announced := r.Trailer[keyHeader]; announced || httpguts.HeaderValuesContainsToken(r.Header["Trailer"], keyHeader) {
		return errKeyInTrailer
	}
	return nil
}

// keyOfCall is keyOf for a batch or a call in gRPC. Those succeed even if a proposal has lost, so a caller that expects an
// error for a loss is refused.
func keyOfCall(r *http.Request) (string, *problem.Problem) {
	if r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil {
		return "", errNoConditions
	}
	return keyOf(r)
}

// takeKey gives a lone proposal the key from its metadata, which must agree with any key of its own.
func takeKey(req *node.Request, key string, misplaced *problem.Problem) *problem.Problem {
	switch own := &req.Proposal.Key; {
	case *own == "" && key == "":
		return misplaced
	case *own == "":
		*own = key
	case key != "" && key != *own:
		return errTwoKeys
	}
	return nil
}

// takeBatchKey is takeKey for the calls of a batch.
func takeBatchKey(r *http.Request, calls []batchCall) *problem.Problem {
	key, p := keyOfCall(r)
	if key != "" {
		lendKey(calls, key)
	} else if p == nil && slices.ContainsFunc(calls, func(c batchCall) bool { return c.Request.Propose && c.Request.Proposal.Key == "" }) {
		p = misplacedKey(r)
	}
	return p
}

// lendKey gives the batch's key to each proposal that has none. If another call then has the same slot, value and key,
// both are refused, since each would be told that it won. A key made from its place would not do: a retry may leave out other calls.
func lendKey(calls []batchCall, key string) {
	withKey, lent := map[[2]string][]int{}, map[[2]string]bool{}
	for i := range calls {
		if req := &calls[i].Request; calls[i].Problem == nil && req.Propose && (req.Proposal.Key == "" || req.Proposal.Key == key) {
			same := [2]string{req.Slot, req.Proposal.Value}
			withKey[same], lent[same] = append(withKey[same], i), lent[same] || req.Proposal.Key == ""
			req.Proposal.Key = key
		}
	}
	for same, twins := range withKey {
		if lent[same] && len(twins) > 1 {
			for _, i := range twins {
				calls[i].Problem = errKeyLentTwice
			}
		}
	}
}
