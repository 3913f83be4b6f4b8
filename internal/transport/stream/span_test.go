package stream_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

var spans = map[string]seal.Span{
	`{"prefix":""}`:                   seal.Prefix(""),
	`{"prefix":"a/"}`:                 seal.Prefix("a/"),
	`{"prefix":"a/","before":"a/55"}`: seal.Before("a/", "a/55"),
	`{"name":"a/5"}`:                  seal.Slot("a/5"),
	`{"prefix":"a/","dated_before":"2027-01-15T08:00:00.001Z","dates":"strict"}`: seal.Dated("a/", 1_800_000_000_001).Strict(),
	`{"prefix":"a/","dated_before":"2027-01-15T08:00:00.001Z"}`:                  seal.Dated("a/", 1_800_000_000_001),
	`{"prefix":"c/","yyyymmdd_before":"2027-01-15T08:00:00Z"}`:                   seal.Compact("c/", 1_800_000_000_000),
}

func TestASpanSurvivesJSONAndAQuery(t *testing.T) {
	for text, want := range spans {
		var read stream.Span
		if err := json.Unmarshal([]byte(text), &read); err != nil || read.Span != want {
			t.Errorf("%s is read as %v: %v", text, read, err)
		}
		if written, err := json.Marshal(read); err != nil || string(written) != text {
			t.Errorf("%s is written as %s: %v", text, written, err)
		}
		if parsed, err := stream.ParseSpan(read.Query()); err != nil || parsed != read {
			t.Errorf("%s comes out of a query as %v: %v", text, parsed, err)
		}
	}
}

func TestASpanInDoubtIsRefused(t *testing.T) {
	for _, text := range []string{
		`{}`, `"a/"`, `{"prefix":null}`, `{"prefix":"a/","before":null}`, `{"prefix":"a/","befor":"a/5"}`, `{"prefix":"a/","before":"m"}`,
		`{"prefix":"a/","before":""}`, `{"prefix":"a/","name":"a/1"}`, `{"name":""}`, `{"prefix":"\u0000"}`, `{"prefix":"a","prefix":""}`,
		`{"prefix":"a/","dates":"strict"}`, `{"prefix":"a/","dated_before":"yesterday"}`, `{"prefix":"a/","dated_before":"1969-01-01T00:00:00Z"}`,
		`{"prefix":"a/","before":"a/5","yyyymmdd_before":"2027-01-01T00:00:00Z"}`,
	} {
		if read := new(stream.Span); json.Unmarshal([]byte(text), read) == nil {
			t.Errorf("%s is read as %v", text, read)
		}
	}
}

func TestASpanUnderAPrefixHoldsTheSameNamesThere(t *testing.T) {
	names := []string{"a", "a/", "a/4", "a/5", "a/54", "a/55", "a/6", "b", "a/2027-01-14", "a/2027-01-14/x", "a/2027-01-149", "a/2027-01-15/x"}
	for _, span := range spans {
		for _, prefix := range append(names, "", "a/2027-") {
			part, some := stream.Span{Span: span}.Under(prefix)
			for _, name := range names {
				under := strings.HasPrefix(name, prefix)
				if got := some && part.Contains(name); got != (under && span.Contains(name)) && (under || span.Loose().Kind != seal.KindDated) {
					t.Errorf("%v under %q: holds %q: %v", span, prefix, name, got)
				}
			}
		}
	}
}

// An export of such a prefix once carried the whole watermark, and its import retired names outside the prefix.
func TestAWatermarkDoesNotConcernAPrefixThatHoldsNoneOfItsNames(t *testing.T) {
	span := stream.Span{Span: seal.Dated("a/", 1_800_000_000_000)}
	for _, prefix := range []string{"a/refunds/", "a/2027-02", "a/2027/02/", "a/2028", "a/2020123"} {
		if part, some := span.Under(prefix); some {
			t.Errorf("under %q it gives %v", prefix, part)
		}
	}
}

func TestADigestIsTheSumThatTheManualDescribes(t *testing.T) {
	var tally stream.Tally
	sum := new(big.Int)
	for i := range 100 {
		slot, value := fmt.Sprint("a/", i), strings.Repeat("v", 10*i)
		hash := sha256.Sum256([]byte(slot + "\x00" + value))
		sum.Add(sum, new(big.Int).SetBytes(hash[:]))
		tally.Add(slot, value)
	}
	if want := fmt.Sprintf("100 decisions, digest %064x", sum.Mod(sum, new(big.Int).Lsh(big.NewInt(1), 256))); tally.String() != want {
		t.Errorf("%v, want %s", tally, want)
	}
}
