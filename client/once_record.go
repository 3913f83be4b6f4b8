package client

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The slots of a name are a log of records, in a layout that the other languages' packages share: docs/once.md.
// The slot after a claim says how that run ended: with a result, a failure, a release, or the claim of a takeover.
// Or it holds the same claim again, by which the owner has renewed it.
// A run's result and a takeover therefore compete for one slot, which is why no two callers can be told different results.

type recordKind string

const (
	noRecord      recordKind = ""
	claimRecord   recordKind = "claim"
	resultRecord  recordKind = "result"
	failureRecord recordKind = "failure"
	releaseRecord recordKind = "release"
	// doneRecord stands for a result that cannot be recorded. It is no failure, since a caller who hears of one may pay another way.
	doneRecord recordKind = "done"
)

// record is the value of one slot. It names its request and its run, since a restore may keep it without the slots before it.
type record struct {
	kind    recordKind
	digest  string // of the request
	fence   int
	body    []byte
	layout1 bool
}

var (
	recordLine  = regexp.MustCompile(`^` + stream.OncePrefix + `(claim|result|failure|release|done) ([0-9a-f]{64}) ([1-9][0-9]{0,8})\n`)
	layout1Line = regexp.MustCompile(`^once/1 (?:claim ([0-9a-f]{64})|(result|failure))\n`)
)

func (r record) line() []byte {
	return fmt.Appendf(nil, stream.OncePrefix+"%s %s %d\n", r.kind, r.digest, r.fence)
}

func (r record) encode() []byte { return append(r.line(), r.body...) }

func (r record) isFinal() bool {
	return r.kind == resultRecord || r.kind == failureRecord || r.kind == doneRecord
}

// decodeRecord reads the value of slot n. In layout 1 only a claim names its request, so a result
// or a failure of that layout cannot be read unless the previous record is such a claim.
func decodeRecord(value []byte, n int, previous record) (record, bool) {
	if m := recordLine.FindSubmatch(value); m != nil {
		fence, err := strconv.Atoi(string(m[3]))
		return record{kind: recordKind(m[1]), digest: string(m[2]), fence: fence, body: value[len(m[0]):]}, err == nil
	}
	switch m := layout1Line.FindSubmatch(value); {
	case m == nil:
		return record{}, false
	case m[1] != nil:
		return record{kind: claimRecord, digest: string(m[1]), fence: n + 1, body: value[len(m[0]):], layout1: true}, true
	default:
		return record{kind: recordKind(m[2]), digest: previous.digest, fence: n, body: value[len(m[0]):], layout1: true}, previous.layout1
	}
}

const claimTimeLayout = "2006-01-02T15:04:05.000Z"

var claimEnding = regexp.MustCompile(` at (\S+)(?: for ([0-9]{1,9}) ms from (\S+))?$`)

// claimBody says who claimed a run and when. With a lease it also says when this record was sent.
func claimBody(claimed, sent time.Time, lease time.Duration) []byte {
	host, _ := os.Hostname() // it is only a hint
	body := fmt.Appendf(nil, "process %d on %s at %s", os.Getpid(), truncate(host, maxHostText), claimed.UTC().Format(claimTimeLayout))
	if lease > 0 {
		body = fmt.Appendf(body, " for %d ms from %s", lease.Milliseconds(), sent.UTC().Format(claimTimeLayout))
	}
	return body
}

// claimTimes are what a claim's body states, by its owner's clock. Each is zero if it is not stated.
type claimTimes struct {
	claimed, sent time.Time
	lease         time.Duration
}

func (r record) times() (t claimTimes) {
	if r.kind != claimRecord {
		return t
	}
	if m := claimEnding.FindStringSubmatch(string(r.body)); m != nil {
		t.claimed, _ = time.Parse(time.RFC3339, m[1])
		t.lease, _ = time.ParseDuration(m[2] + "ms")
		t.sent, _ = time.Parse(time.RFC3339, cmp.Or(m[3], m[1]))
	}
	return t
}

// age returns how long after its run's first claim a renewal was sent, and zero for any other record.
func (r record) age() time.Duration {
	t := r.times()
	return t.sent.Sub(t.claimed)
}
