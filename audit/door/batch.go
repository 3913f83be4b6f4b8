package door

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/verdict-project/verdict/audit/record"
)

type batchCall struct {
	Slot  string `json:"slot"`
	Value []byte `json:"value,omitempty"`
	Key   []byte `json:"key,omitempty"`
}

type batchResult struct {
	Propose, Read *struct {
		Value        []byte
		Won, Decided bool
	}
	Problem *problem
}

// Batch makes the calls in one request, and returns an answer for each. None of them may wait.
func (n *Node) Batch(calls []record.Call) []record.Answer {
	all := func(a record.Answer) []record.Answer { return slices.Repeat([]record.Answer{a}, len(calls)) }
	encoded := make([]map[record.Op]batchCall, len(calls))
	for i, call := range calls {
		encoded[i] = map[record.Op]batchCall{call.Op: {call.Slot, []byte(call.Value), []byte(call.Key)}}
	}
	request, _ := json.Marshal(map[string]any{"calls": encoded})
	response, body, err := n.exchange(n.http1, http.MethodPost, "/v1/batch", http.Header{}, request)
	if err != nil {
		return all(failure(err))
	}
	if response.StatusCode != http.StatusOK {
		return all(problemIn(response, body))
	}
	var batch struct{ Results []batchResult }
	if json.Unmarshal(body, &batch) != nil || len(batch.Results) != len(calls) {
		return all(malformed("a batch lacks a result for each call"))
	}
	answers := make([]record.Answer, len(calls))
	for i, result := range batch.Results {
		answers[i] = result.answer(calls[i].Op)
	}
	return answers
}

func (r batchResult) answer(op record.Op) record.Answer {
	switch {
	case r.Problem != nil:
		return r.Problem.answer()
	case op == record.Propose && r.Propose != nil:
		return Outcome(op, r.Propose.Value, r.Propose.Won)
	case op == record.Read && r.Read != nil:
		return Outcome(op, r.Read.Value, r.Read.Decided)
	}
	return malformed("a result is not of its call's kind")
}

// Outcome is the answer of a protocol that has a flag in place of a status: "won" for a proposal, "decided" for a read.
func Outcome(op record.Op, value []byte, flag bool) record.Answer {
	switch {
	case op == record.Propose && flag:
		return record.Answer{Status: record.Won, Body: string(value)}
	case op == record.Read && !flag:
		return record.Answer{Status: record.Undecided}
	}
	return record.Answer{Status: record.Decided, Body: string(value)}
}
