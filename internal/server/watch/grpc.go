package watch

import (
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// messageBytes is well under what gRPC's libraries receive by default.
const messageBytes = 1 << 20

// SendGRPC sends events in one message, or in several if they are large.
func SendGRPC(events []stream.Event, send func(*verdictv1.WatchResponse) error) error {
	for len(events) > 0 {
		out := new(verdictv1.WatchResponse)
		for size := 0; len(events) > 0 && size < messageBytes; events = events[1:] {
			size += add(out, &events[0])
		}
		if err := send(out); err != nil {
			return err
		}
	}
	return nil
}

// add returns more than the bytes that it has added.
func add(out *verdictv1.WatchResponse, e *stream.Event) int {
	switch e.Kind {
	case stream.DecisionEvent:
		out.Decisions = append(out.Decisions, &verdictv1.Decision{Slot: e.Slot, Value: e.Value, Winner: e.Winner, Key: []byte(e.Key), At: timestamppb.New(e.At)})
	case stream.RetiredEvent:
		out.Retired = append(out.Retired, spanOf(e.Retired.Span))
		return len(e.Retired.Prefix) + len(e.Retired.Bound) + 32
	case stream.ConflictEvent:
		out.Conflicts = append(out.Conflicts, e.Slot)
	case stream.ProgressEvent:
		if out.Cursor, out.Waiting = e.Cursor, strings.ToValidUTF8(e.Waiting, "?"); !e.Complete.IsZero() {
			out.Complete = timestamppb.New(e.Complete)
		}
	}
	return len(e.Slot) + len(e.Value) + 256
}

func spanOf(s seal.Span) *verdictv1.Span {
	out := &verdictv1.Span{Prefix: s.Prefix}
	switch s.Kind {
	case seal.KindPrefix:
	case seal.KindBefore:
		out.Limit = &verdictv1.Span_Before{Before: s.Bound}
	case seal.KindDated, seal.KindStrictDated:
		out.Limit = &verdictv1.Span_DatedBefore{DatedBefore: timestamppb.New(time.UnixMilli(int64(s.Watermark)))}
	case seal.KindCompact, seal.KindStrictCompact:
		out.Limit = &verdictv1.Span_YyyymmddBefore{YyyymmddBefore: timestamppb.New(time.UnixMilli(int64(s.Watermark)))}
	case seal.KindSlot:
		out.Limit = &verdictv1.Span_Exact{Exact: true}
	}
	return out
}
