package server_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
)

// ways are all the ways to propose for a slot or read it. Each returns the HTTP
// status that fits its answer.
var ways = map[string]func(m *member, propose bool, slot, key string) int{
	"HTTP 1.1": overHTTP1, "HTTP 2": overHTTP2, "HTTP batch": overHTTPBatch, "gRPC": overGRPC, "gRPC batch": overGRPCBatch, "Go client": overStream,
}

const secretValue = "the-secret-value"

func overHTTP1(m *member, propose bool, slot, key string) int {
	if propose {
		return m.propose(slot, secretValue, "Idempotency-Key: "+key).StatusCode
	}
	return m.read(slot).StatusCode
}

func overHTTP2(m *member, propose bool, slot, key string) int {
	if propose {
		return m.askInHTTP2("PUT", "/v1/slots/"+slot, secretValue, "Idempotency-Key: "+key).StatusCode
	}
	return m.askInHTTP2("GET", "/v1/slots/"+slot, "").StatusCode
}

func overHTTPBatch(m *member, propose bool, slot, key string) int {
	encode := func(s string) string { return base64.StdEncoding.EncodeToString([]byte(s)) }
	body := fmt.Sprintf(`{"calls": [{"read": {"slot": %q}}]}`, slot)
	if propose {
		body = fmt.Sprintf(`{"calls": [{"propose": {"slot": %q, "key_base64": %q, "value_base64": %q}}]}`, slot, encode(key), encode(secretValue))
	}
	got := m.ask(head("POST", "/v2/batch", fmt.Sprint("Content-Length: ", len(body))) + body)
	var answer struct {
		Results []struct {
			Propose struct{ Won bool }
			Problem struct{ Status int }
		}
	}
	if must(m.t, json.Unmarshal([]byte(got.body), &answer)); got.StatusCode != http.StatusOK {
		return got.StatusCode
	}
	return max(answer.Results[0].Problem.Status, statusOf(answer.Results[0].Propose.Won, nil))
}

func overGRPC(m *member, propose bool, slot, key string) int {
	service := verdictv1.NewVerdictServiceClient(m.dialSecureGRPC())
	if propose {
		got, err := service.Propose(m.t.Context(), &verdictv1.ProposeRequest{Slot: slot, Key: []byte(key), Value: []byte(secretValue)})
		return statusOf(got.GetWon(), err)
	}
	_, err := service.Read(m.t.Context(), &verdictv1.ReadRequest{Slot: slot})
	return statusOf(false, err)
}

func overGRPCBatch(m *member, propose bool, slot, key string) int {
	call := &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: slot}}}
	if propose {
		call.Call = &verdictv1.BatchCall_Propose{Propose: &verdictv1.ProposeRequest{Slot: slot, Key: []byte(key), Value: []byte(secretValue)}}
	}
	got, err := verdictv1.NewVerdictServiceClient(m.dialSecureGRPC()).Batch(m.t.Context(), &verdictv1.BatchRequest{Calls: []*verdictv1.BatchCall{call}})
	if err != nil {
		return statusOf(false, err)
	}
	return max(int(got.Results[0].GetProblem().GetStatus()), statusOf(got.Results[0].GetPropose().GetWon(), nil))
}

func overStream(m *member, propose bool, slot, key string) int {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	c := m.goClient()
	defer c.Close()
	var got client.Decision
	var err error
	if propose {
		got, err = c.Propose(ctx, slot, []byte(secretValue), client.WithKey(key))
	} else {
		_, err = c.Read(ctx, slot)
	}
	switch {
	case errors.Is(err, client.ErrWrongCluster): // the node's refusal has named another cluster than the credential does
		return http.StatusUnauthorized
	case !errors.Is(err, client.ErrDenied) || ctx.Err() != nil:
		return statusOf(got.Won, err)
	case strings.Contains(err.Error(), "may not"):
		return http.StatusForbidden
	}
	return http.StatusUnauthorized
}

func statusOf(won bool, err error) int {
	if won {
		return http.StatusCreated
	}
	return map[codes.Code]int{codes.OK: 200, codes.Unauthenticated: 401, codes.PermissionDenied: 403, codes.Unavailable: 503}[status.Code(err)]
}
