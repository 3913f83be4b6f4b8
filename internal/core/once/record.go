package once

import (
	"fmt"
	"strings"
)

// The names and values of a log's slots. They are stored, and clients of 0.3.0 read and write them themselves, so they must never change.

const (
	// MaxName is the most bytes in a name, which leaves room for the rest of a slot's.
	MaxName = 480
	// MaxBody is the most bytes in a result or a message.
	MaxBody = 65000
	// MaxFence is the highest fencing number that a record can hold.
	MaxFence = 999_999_999

	separator = "/once/"
	maxCallID = 22
	// withdrawn is the value of a withdrawal's slot. That of a call which has had its run, and was taken over, is superseded.
	withdrawn, superseded = "withdrawn", "superseded"
	// emptyDigest is that of the empty request.
	emptyDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// Slot returns the name of a log's slot.
func Slot(name string, n int) string { return fmt.Sprintf("%s%s%d", name, separator, n) }

// CutSlot is the inverse of [Slot].
func CutSlot(slot string) (name string, n int, ok bool) {
	i := strings.LastIndex(slot, separator)
	if i < 1 || i > MaxName {
		return "", 0, false
	}
	n, ok = number(slot[i+len(separator):])
	return slot[:i], n, ok
}

// withdrawalSlot returns the slot that is decided once a call is withdrawn. It is sealed, retired and exported with the name's log.
func withdrawalSlot(name, call string) string { return name + separator + "w-" + call }

// unclaimedSlot returns the slot that is decided if a withdrawal was stored before any claim of its call.
func unclaimedSlot(name, call string) string { return name + separator + "u-" + call }

// isCallID reports whether text may be a [Call.ID], and so end a slot's name.
func isCallID(text string) bool {
	return text != "" && len(text) <= maxCallID && strings.Trim(text, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_") == ""
}

// number reads up to nine digits, without a leading zero.
func number(text string) (n int, ok bool) {
	for _, digit := range text {
		n = 10*n + int(digit-'0')
	}
	return n, text != "" && len(text) <= 9 && strings.Trim(text, "0123456789") == "" && (text == "0" || text[0] != '0')
}

// IsDigest reports whether text is a SHA-256 in lower-case hexadecimal.
func IsDigest(text string) bool {
	return len(text) == 64 && strings.Trim(text, "0123456789abcdef") == ""
}

// Kind is what a record says of its run. The zero Kind stands before the first record.
type Kind string

// Each but Claim ends a run.
const (
	Claim   Kind = "claim"
	Result  Kind = "result"
	Failure Kind = "failure"
	Release Kind = "release" // the run did nothing, so another may follow
	// Done stands for a result that cannot be recorded. It is no failure, since a caller who hears of one may pay another way.
	Done Kind = "done"
)

// IsFinal reports whether no record can follow.
func (k Kind) IsFinal() bool { return k == Result || k == Failure || k == Done }

// Record is the value of one slot. It names its request and its run, since a restore may keep it without the slots before it.
type Record struct {
	Kind   Kind
	Digest string // of the request
	Fence  int
	Body   string
	// Layout1 marks a record of release 0.1.0. There only a claim names its request, and the slot gives the fencing number.
	Layout1 bool
}

// Encode returns the record as a slot's value.
func (r Record) Encode() string {
	return fmt.Sprintf("once/2 %s %s %d\n%s", r.Kind, r.Digest, r.Fence, r.Body)
}

// Decode reads the value of slot n. An end of layout 1 can be read only if the previous record is of that layout too.
func Decode(value string, n int, previous Record) (Record, bool) {
	line, body, whole := strings.Cut(value, "\n")
	words := strings.SplitN(line, " ", 5)
	if !whole || len(words) < 2 {
		return Record{}, false
	}
	switch kind := Kind(words[1]); {
	case words[0] == "once/2" && len(words) == 4 && (kind.IsFinal() || kind == Claim || kind == Release):
		fence, ok := number(words[3])
		return Record{kind, words[2], fence, body, false}, ok && fence > 0 && IsDigest(words[2])
	case words[0] == "once/1" && len(words) == 3 && kind == Claim:
		return Record{kind, words[2], n + 1, body, true}, IsDigest(words[2])
	case words[0] == "once/1" && len(words) == 2 && (kind == Result || kind == Failure):
		return Record{kind, previous.Digest, n, body, true}, previous.Layout1
	}
	return Record{}, false
}

// Owner is what the body of a claim says. A part that it does not state is zero.
//
// A node writes "WHO [CALL LEASE HEARTBEAT] at TIME for 999999999 ms from TIME". A client of 0.3.0 wrote "WHO at TIME", and with
// a lease " for LEASE ms from SENT" after that. Such a client sees no heartbeat, so the nines keep it from taking over after a time.
type Owner struct {
	Who       string // for people to read
	Call      string // the [Call.ID] that has made the claim
	Heartbeat string // which shows that the owner lives
	Lease     int    // for how many milliseconds the owner may be silent
	// Claimed is when the run was claimed, and Sent when this record was. They differ if it is a renewal by a client of 0.3.0.
	// Both are for people to read: no takeover depends on them.
	Claimed, Sent string
}

const endlessLease = 999_999_999

// of returns the body of a call's claim.
func (o Owner) of(call string) string {
	return fmt.Sprintf("%s [%s %d %s] at %s for %d ms from %[5]s", o.Who, call, o.Lease, o.Heartbeat, o.Claimed, endlessLease)
}

func cutLast(text, separator string) (before, after string, found bool) {
	if i := strings.LastIndex(text, separator); i >= 0 {
		return text[:i], text[i+len(separator):], true
	}
	return text, "", false
}

// Owner returns what a claim says of its owner. Any body is valid.
func (r Record) Owner() Owner {
	who, times, found := cutLast(r.Body, " at ")
	o, words := Owner{Who: who}, strings.Split(times, " ")
	switch {
	case len(words) == 1 && found:
		o.Claimed, o.Sent = times, times
	case len(words) == 6 && words[1] == "for" && words[3] == "ms" && words[4] == "from":
		o.Claimed, o.Sent = words[0], words[5]
		o.Lease, _ = number(words[2])
	default:
		return Owner{Who: r.Body}
	}
	who, marks, _ := cutLast(who, " [")
	if words = strings.Split(strings.TrimSuffix(marks, "]"), " "); o.Lease == endlessLease && len(words) == 3 {
		o.Who, o.Call, o.Heartbeat = who, words[0], words[2]
		o.Lease, _ = number(words[1])
	}
	return o
}

func (o Owner) String() string {
	if o.Claimed == "" {
		return o.Who
	}
	return o.Who + " at " + o.Claimed
}
