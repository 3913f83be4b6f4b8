package server_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

func (m *member) batch(body string) answer {
	m.t.Helper()
	return m.ask(head("POST", "/v2/batch", fmt.Sprint("Content-Length: ", len(body))) + body)
}

func TestEachCallOfABatchGetsItsOwnResult(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.propose("old", "alice", "Idempotency-Key: k1").is(201, "alice")

	got := b.batch(`{"calls": [
		{"propose": {"slot": "new", "value": "bob"}},
		{"propose": {"slot": "old", "value": "bob"}},
		{"propose": {"slot": "old", "value": "alice", "key": "k1"}},
		{"read": {"slot": "old"}},
		{"read": {"slot": "never"}},
		{"read": {"slot": ""}}]}`)
	want := `{"results": [
		{"propose": {"value": "bob", "won": true}},
		{"propose": {"value": "alice", "won": false}},
		{"propose": {"value": "alice", "won": true}},
		{"read": {"value": "alice", "decided": true}},
		{"read": {"value": "", "decided": false}},
		{"problem": {"type": "urn:verdict:problem:bad-name", "title": "Bad slot name", "status": 400,
			"detail": "the slot's name is empty; use 1 to 512 bytes"}}]}`
	var gotJSON, wantJSON any
	must(t, json.Unmarshal([]byte(got.body), &gotJSON))
	must(t, json.Unmarshal([]byte(want), &wantJSON))
	if !reflect.DeepEqual(gotJSON, wantJSON) {
		t.Errorf("got %s\nwant %s", got.body, want)
	}
	a.read("new").is(200, "bob")

	b.batch(`{"calls": [{"read": {"slot": "never", "wait": "5s"}}]}`).has("urn:verdict:problem:bad-wait")
	b.batch(`{"calls": [{}]}`).has("urn:verdict:problem:bad-request")
	b.batch(`{"calls": [{"propose": {"slot": "typo", "valeu": "bob"}}]}`).isProblem(400, "bad-request")
	a.read("typo").isProblem(404, "undecided")
}

func TestABatchHoldsAThousandCallsAndFailsThemOneByOne(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	rpc := verdictv1.NewVerdictServiceClient(a.dialGRPC())
	proposals := func(count int) *verdictv1.BatchRequest {
		var in verdictv1.BatchRequest
		for i := range count {
			slot := fmt.Sprint(count, "/", i)
			propose := &verdictv1.ProposeRequest{Slot: slot, Value: []byte(strconv.Itoa(i)), Key: []byte("k")}
			in.Calls = append(in.Calls, &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Propose{Propose: propose}})
		}
		return &in
	}
	fails(t, codes.InvalidArgument)(rpc.Batch(t.Context(), proposals(1001)))

	eventually(t, "all have won", func() bool { // a busy machine may refuse some at first
		out, err := rpc.Batch(t.Context(), proposals(1000))
		must(t, err)
		won := 0
		for i, result := range out.GetResults() {
			if got := result.GetPropose(); got.GetWon() && string(got.GetValue()) == strconv.Itoa(i) {
				won++
			} else if result.GetProblem() == nil {
				t.Fatalf("call %d got {%v}", i, result)
			}
		}
		return won == 1000
	})

	b.stop()
	c.stop()
	out, err := rpc.Batch(t.Context(), proposals(1))
	if must(t, err); out.GetResults()[0].GetProblem().GetType() != "urn:verdict:problem:unavailable" {
		t.Errorf("without a majority, got {%v}", out)
	}
}

func TestABatchTakesTextAsText(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		batch := func(calls string) answer { return ask("POST", "/v2/batch", `{"calls": [`+calls+`]}`) }
		batch(`{"propose": {"slot": "text", "value": "void", "key": "k"}}, {"propose": {"slot": "bytes", "value_base64": "/w=="}},
			{"propose": {"slot": "empty", "value_base64": ""}}, {"read": {"slot": "never"}}`).is(200,
			`{"results":[{"propose":{"value":"void","won":true}},{"propose":{"value_base64":"/w==","won":true}},`+
				`{"propose":{"value":"","won":true}},{"read":{"value":"","decided":false}}]}`+"\n")
		ask("PUT", "/v1/slots/text", "void", "Idempotency-Key: k").is(201, "void")
		ask("GET", "/v1/slots/bytes", "").is(200, "\xff")

		for _, doubtful := range []string{`"slot": "free"`, `"slot": "free", "value": "a", "value_base64": "Yg=="`} {
			batch(`{"propose": {` + doubtful + `}}`).has("problem:bad-request")
		}
		for _, malformed := range []string{`"value": "\ud800"`, "\"value\": \"\xff\"", `"value": "a", "value": "b"`, `"Value": "a"`, `"value_base64": "yes"`} {
			batch(`{"propose": {"slot": "free", `+malformed+`}}`).isProblem(400, "bad-request")
		}
		batch(strings.Repeat(`{"propose": {"slot": "free", "value": "v"}},`, 1000) + "{}").has("at most 1000 calls")
		ask("GET", "/v1/slots/free", "").isProblem(404, "undecided")
	})
}

func TestABatchLendsItsKeyToTheProposalsThatHaveNone(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		const one = `{"propose": {"slot": "one", "value": "v"}}, {"propose": {"slot": "keyed", "value": "v", "key": "own"}}`
		const twice = `{"propose": {"slot": "twice", "value": "v"}}`
		batch := func(calls string, headers ...string) answer {
			return ask("POST", "/v2/batch", `{"calls": [`+calls+`]}`, headers...)
		}
		both := func(won string) string {
			return `{"results":[{"propose":{"value":"v","won":` + won + `}},{"propose":{"value":"v","won":true}}]}` + "\n"
		}
		batch(one, "Idempotency-Key: k").is(200, both("true"))
		batch(one, "Idempotency-Key: k").is(200, both("true"))
		batch(one, "Idempotency-Key: rival").is(200, both("false"))
		ask("PUT", "/v1/slots/one", "v", "Idempotency-Key: k").is(201, "v")

		// If only one were refused, its caller might send it again alone, and be told that it won too.
		if got := batch(twice+","+twice, "Idempotency-Key: k"); strings.Count(got.body, "bad-key") != 2 {
			t.Errorf("two proposals with one key got %s", got.body)
		}
		ask("GET", "/v1/slots/twice", "").isProblem(404, "undecided")

		const spelled = `{"propose": {"slot": "twice", "value": "v", "key": "k"}}`
		for _, calls := range []string{spelled + "," + twice, twice + "," + spelled} {
			if got := batch(calls, "Idempotency-Key: k"); strings.Count(got.body, "bad-key") != 2 {
				t.Errorf("a proposal with the batch's key and its twin with none got %s", got.body)
			}
		}
		ask("GET", "/v1/slots/twice", "").isProblem(404, "undecided")
		batch(spelled+","+spelled, "Idempotency-Key: k").is(200, both("true")) // one proposal, by its caller's own word

		// A winner has won wherever it stands in a retry.
		a, b := `{"propose": {"slot": "rivals", "value": "a"}}`, `{"propose": {"slot": "rivals", "value": "b"}}`
		batch(b, "Idempotency-Key: k").has(`"won":true`)
		batch(a+","+b, "Idempotency-Key: k").is(200, `{"results":[{"propose":{"value":"b","won":false}},{"propose":{"value":"b","won":true}}]}`+"\n")
	})
}

// "worker/1" is valid base64 too.
func TestNoBatchTakesTextForBase64(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		const body = `{"calls": [{"propose": {"slot": "owner", "value": "worker/1"}}]}`
		ask("POST", "/v1/batch", body).isProblem(404, "no-such-route")
		ask("GET", "/v1/slots/owner", "").isProblem(404, "undecided")
		ask("POST", "/v2/batch", body).has(`"won":true`)
		ask("GET", "/v1/slots/owner", "").is(200, "worker/1")
	})
}

func TestABatchLeavesOutTheValuesBeyondTheRoomThatItsCallerStatesButNoWin(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	large := strings.Repeat("v", 40<<10)
	a.propose("large", large).is(201, large)
	body := `{"calls": [{"read": {"slot": "large"}}, {"read": {"slot": "large"}}, {"read": {"slot": "never"}},
		{"propose": {"slot": "new", "value": "` + large + `"}}]}`
	within := func(room string) answer {
		return a.ask(head("POST", "/v2/batch", "Verdict-Max-Answer-Bytes: "+room, fmt.Sprint("Content-Length: ", len(body))) + body)
	}
	within("65535").isProblem(400, "bad-request")
	within("much").isProblem(400, "bad-request")
	var got struct{ Results []map[string]map[string]any }
	must(t, json.Unmarshal([]byte(within("65536").body), &got))
	if r := got.Results; r[0]["read"]["value"] != large || r[1]["problem"]["type"] != "urn:verdict:problem:answer-too-large" ||
		r[2]["read"]["decided"] != false || r[3]["propose"]["won"] != true {
		t.Errorf("got %.40v", r)
	}
}

// BenchmarkBatchOfReads is nearly all serving, since the node knows the decision. The test's own client is in the figures too.
func BenchmarkBatchOfReads(b *testing.B) {
	a, _, _ := startCluster(b)
	rpc := verdictv1.NewVerdictServiceClient(a.dialGRPC())
	for _, size := range []struct{ calls, bytes int }{{1, 32}, {1000, 32}, {50, 64 << 10}} {
		slot, value := fmt.Sprintf("%dx%d", size.calls, size.bytes), strings.Repeat("v", size.bytes)
		a.propose(slot, value).is(201, value)
		b.Run("json/"+slot, func(b *testing.B) {
			body := `{"calls":[` + strings.Join(slices.Repeat([]string{`{"read":{"slot":"` + slot + `"}}`}, size.calls), ",") + "]}"
			c, request := a.dial(), head("POST", "/v2/batch", fmt.Sprint("Content-Length: ", len(body)))+body
			for b.Loop() {
				c.send(request).receive().has(`"decided":true`)
			}
		})
		b.Run("grpc/"+slot, func(b *testing.B) {
			call := &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: slot}}}
			in := &verdictv1.BatchRequest{Calls: slices.Repeat([]*verdictv1.BatchCall{call}, size.calls)}
			for b.Loop() {
				if out, err := rpc.Batch(b.Context(), in); err != nil || !out.GetResults()[size.calls-1].GetRead().GetDecided() {
					b.Fatal("the last read failed: ", err)
				}
			}
		})
	}
}
