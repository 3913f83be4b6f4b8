package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/verdict-project/verdict/internal/node"
)

// The limits of one batch, over HTTP and gRPC alike.
const (
	maxBatchCalls = 1000
	MaxBatchBytes = 4 << 20
)

const batchPath = "/v2/batch"

// The problems of a batch, or of one call of it.
var (
	errBatchTooLarge = BadRequest.Because("a batch has at most %d calls and %d bytes; nothing was proposed", maxBatchCalls, MaxBatchBytes)
	errNeitherCall   = BadRequest.Because("a call must be either a propose or a read")
	errWaitInBatch   = BadWait.Because("a read that waits would hold up the whole batch; send it alone")

	// The decoder's own error would quote the body, and so perhaps a value.
	errNoBatch = BadRequest.Because(`send JSON in UTF-8 to %s, such as `+
		`{"calls": [{"propose": {"slot": "a", "value": "text", "key": "k"}}, {"read": {"slot": "b"}}]}; nothing was proposed`, batchPath)
	errKeyLentTwice = BadKey.Because(`another call proposes this value for this slot with the batch's Idempotency-Key; give each its own "key"`)
	errNoValue      = BadRequest.Because(`give either "value" or "value_base64", and at most one of "key" and "key_base64"`)
)

// batchCall is one call of a batch: a request, or the problem that keeps it from being one.
type batchCall struct {
	Request node.Request
	Problem *Problem
}

// doBatch answers each call as if it had come alone.
func (h SlotHandler) doBatch(ctx context.Context, calls []batchCall) []Answer {
	answers, valid := make([]Answer, len(calls)), make([]node.Request, 0, len(calls))
	for i, call := range calls {
		if call.Problem == nil {
			call.Problem = checkLimits(call.Request)
		}
		if call.Problem != nil {
			answers[i].Problem = h.reject(call.Request, call.Problem)
		} else {
			valid = append(valid, call.Request)
		}
	}
	done := h.Backend.DoAll(ctx, valid)
	for i := range answers {
		if answers[i].Problem == nil {
			answers[i], done = done[0], done[1:]
		}
	}
	return answers
}

func (h SlotHandler) serveBatch(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		RefuseMethod(w, r, "POST")
		return
	}
	calls, p := readBatch(w, r)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	answers := h.doBatch(ctx, calls)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	// One result at a time, since in JSON a value may take six times its size.
	io.WriteString(w, `{"results":[`)
	for i, answer := range answers {
		if i > 0 {
			io.WriteString(w, ",")
		}
		if json.MarshalWrite(w, resultOf(answer)) != nil {
			panic(http.ErrAbortHandler) // the client has gone
		}
	}
	io.WriteString(w, "]}\n")
}

// readBatch uses a decoder that refuses what encoding/json would repair: a name
// given twice, or text that is not Unicode, which could make two slots one.
func readBatch(w http.ResponseWriter, r *http.Request) ([]batchCall, *Problem) {
	if r.URL.RawQuery != "" {
		return nil, BadRequest.Because("a batch takes no query; nothing was proposed")
	}
	body, p := readBody(w, r, MaxBatchBytes, errBatchTooLarge)
	if p != nil {
		return nil, p
	}
	var batch struct {
		Calls jsonCalls `json:"calls"`
	}
	if err := json.Unmarshal(body, &batch, json.RejectUnknownMembers(true)); errors.Is(err, errBatchTooLarge) {
		return nil, errBatchTooLarge
	} else if err != nil {
		return nil, errNoBatch
	}
	calls := make([]batchCall, len(batch.Calls))
	for i, call := range batch.Calls {
		calls[i] = call.decode()
	}
	key, p := keyOf(r)
	if key != "" {
		lendKey(calls, key)
	}
	return calls, p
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

type jsonCall struct {
	Propose *struct {
		Slot        string  `json:"slot"`
		Value       *string `json:"value"`
		ValueBase64 *[]byte `json:"value_base64"`
		Key         *string `json:"key"`
		KeyBase64   *[]byte `json:"key_base64"`
	} `json:"propose"`
	Read *struct {
		Slot string `json:"slot"`
		Wait string `json:"wait"`
	} `json:"read"`
}

type jsonCalls []jsonCall

// UnmarshalJSONFrom stops decoding as soon as there are too many calls. A body of 4 MiB could hold a million,
// which would take far more memory once decoded.
func (calls *jsonCalls) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if token, err := in.ReadToken(); err != nil || token.Kind() != '[' {
		return errNoBatch
	}
	for in.PeekKind() != ']' {
		if len(*calls) == maxBatchCalls {
			return errBatchTooLarge
		}
		*calls = append(*calls, jsonCall{})
		if err := json.UnmarshalDecode(in, &(*calls)[len(*calls)-1]); err != nil {
			return err
		}
	}
	_, err := in.ReadToken()
	return err
}

func (c jsonCall) decode() batchCall {
	switch {
	case (c.Propose == nil) == (c.Read == nil):
		return batchCall{Problem: errNeitherCall}
	case c.Read != nil && c.Read.Wait != "" && c.Read.Wait != "0s":
		return batchCall{Problem: errWaitInBatch}
	case c.Read != nil:
		return batchCall{Request: node.Request{Slot: c.Read.Slot}}
	}
	in := c.Propose
	call := batchCall{Request: node.Request{Slot: in.Slot, Propose: true}}
	if in.Value == nil && in.ValueBase64 == nil {
		call.Problem = errNoValue
		return call
	}
	proposal := &call.Request.Proposal
	if proposal.Value, call.Problem = decodeBytes(in.Value, in.ValueBase64); call.Problem == nil {
		proposal.Key, call.Problem = decodeBytes(in.Key, in.KeyBase64)
	}
	return call
}

// decodeBytes returns what a field holds, or its twin that ends in _base64.
func decodeBytes(text *string, binary *[]byte) (string, *Problem) {
	switch {
	case text != nil && binary != nil:
		return "", errNoValue
	case binary != nil:
		return string(*binary), nil
	case text == nil:
		return "", nil
	}
	return *text, nil
}

type jsonResult struct {
	Propose *jsonValue     `json:"propose,omitzero"`
	Read    *jsonValue     `json:"read,omitzero"`
	Problem jsontext.Value `json:"problem,omitzero"`
}

type jsonValue struct {
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
	Won         *bool   `json:"won,omitzero"`
	Decided     *bool   `json:"decided,omitzero"`
}

func resultOf(answer Answer) jsonResult {
	if answer.Problem != nil {
		return jsonResult{Problem: jsontext.Value(answer.Problem.body)}
	}
	var out jsonValue
	switch value := answer.Result.Value; {
	case utf8.ValidString(value):
		out.Value = &value
	default:
		out.ValueBase64 = []byte(value)
	}
	if outcome := answer.Result.Outcome; outcome == node.Won || outcome == node.Lost {
		out.Won = new(outcome == node.Won)
		return jsonResult{Propose: &out}
	}
	out.Decided = new(answer.Result.Outcome == node.Decided)
	return jsonResult{Read: &out}
}
