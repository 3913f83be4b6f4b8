package server

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// The limits of one batch, over HTTP and gRPC alike.
const (
	maxBatchCalls = 1000
	MaxBatchBytes = 4 << 20
)

const batchPath = "/v2/batch"

// The problems of a batch, or of one call of it.
var (
	errBatchTooLarge = problem.BadRequest.Because("a batch has at most %d calls and %d bytes; nothing was proposed", maxBatchCalls, MaxBatchBytes)
	errNeitherCall   = problem.BadRequest.Because("a call must be either a propose or a read")
	errWaitInBatch   = problem.BadWait.Because("a read that waits would hold up the whole batch; send it alone")

	// The decoder's own error would quote the body, and so perhaps a value.
	errNoBatch = problem.BadRequest.Because(`send JSON in UTF-8 to %s, such as `+
		`{"calls": [{"propose": {"slot": "a", "value": "text", "key": "k"}}, {"read": {"slot": "b"}}]}; nothing was proposed`, batchPath)
	errNoValue = problem.BadRequest.Because(`give either "value" or "value_base64", and at most one of "key" and "key_base64"`)
)

// answerBytesHeader is the header, or gRPC's metadata, in which a caller says how large an answer it takes.
const answerBytesHeader = "verdict-max-answer-bytes"

var errAnswerTooLarge = problem.AnswerTooLarge.Because(
	"the values of this batch do not fit one answer; send this call again at once, with the same key, in a smaller batch")

// statedRoom returns the size in a request's answerBytesHeader, or the usual one if it has none.
func statedRoom(r *http.Request, least, usual int) (int, *problem.Problem) {
	stated := r.Header.Get(answerBytesHeader)
	if stated == "" {
		return usual, nil
	}
	room, err := strconv.Atoi(stated)
	if err != nil || room < least {
		return 0, problem.BadRequest.Because("%s must be a number of bytes, from %d; nothing was proposed", answerBytesHeader, least)
	}
	return room, nil
}

// batchCall is one call of a batch: a request, or the problem that keeps it from being one.
type batchCall struct {
	Request node.Request
	Problem *problem.Problem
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
		problem.RefuseMethod(w, r, "POST")
		return
	}
	calls, p := readBatch(w, r)
	room, badRoom := statedRoom(r, topology.MaxValue, math.MaxInt)
	if p = cmp.Or(p, badRoom); p != nil {
		p.ServeHTTP(w, r)
		return
	}
	answers := h.doBatch(ctx, calls)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	// The answer is written in pieces, since in JSON a value may take six times its size.
	const pieceBytes = 16 << 10
	piece := append(make([]byte, 0, min(64*len(answers), 2*pieceBytes)), `{"results":[`...)
	for i, answer := range answers {
		switch size := len(answer.Result.Value); {
		case answer.Result.Outcome == node.Won: // its caller sent as much, and without a key could not learn of the win later
		case size > room:
			answer = Answer{Problem: errAnswerTooLarge}
		default:
			room -= size
		}
		if i > 0 {
			piece = append(piece, ',')
		}
		if piece = appendResult(piece, answer); len(piece) >= pieceBytes {
			if _, err := w.Write(piece); err != nil {
				panic(http.ErrAbortHandler) // the client has gone
			}
			piece = piece[:0]
		}
	}
	w.Write(append(piece, "]}\n"...))
}

// readBatch uses a decoder that refuses what encoding/json would repair: a name
// given twice, or text that is not Unicode, which could make two slots one.
func readBatch(w http.ResponseWriter, r *http.Request) ([]batchCall, *problem.Problem) {
	if r.URL.RawQuery != "" {
		return nil, problem.BadRequest.Because("a batch takes no query; nothing was proposed")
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
	return calls, takeBatchKey(r, calls)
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
func decodeBytes(text *string, binary *[]byte) (string, *problem.Problem) {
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

// appendResult appends one call's result in JSON.
func appendResult(b []byte, answer Answer) []byte {
	if answer.Problem != nil {
		return append(append(append(b, `{"problem":`...), strings.TrimSpace(answer.Problem.Body)...), '}')
	}
	outcome, value := answer.Result.Outcome, answer.Result.Value
	opening, flag := `{"read":{`, `,"decided":`
	if outcome == node.Won || outcome == node.Lost {
		opening, flag = `{"propose":{`, `,"won":`
	}
	if b = append(b, opening...); utf8.ValidString(value) {
		b, _ = jsontext.AppendQuote(append(b, `"value":`...), value) // which fails only for what is not UTF-8
	} else {
		b = append(base64.StdEncoding.AppendEncode(append(b, `"value_base64":"`...), []byte(value)), '"')
	}
	return append(strconv.AppendBool(append(b, flag...), outcome == node.Won || outcome == node.Decided), "}}"...)
}
