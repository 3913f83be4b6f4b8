package backup

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAStepThatReplacesAnotherIsAsOldAsThat(t *testing.T) {
	var first, later, other retention.Order
	first.Span = stream.Span{Span: seal.Span{Prefix: "pay/", Kind: seal.KindStrictDated, Watermark: 1000}}
	later, other = first, first
	later.Span.Watermark, other.Span.Prefix = 2000, "job/"
	absent, began := time.Unix(10, 0), time.Unix(30, 0)
	read := &reading{began: began, underWay: map[retention.Order]time.Time{first: absent}}
	for order, want := range map[retention.Order]time.Time{first: absent, later: absent, other: began} {
		if got := read.lastWithout(order); !got.Equal(want) {
			t.Errorf("%v was last absent at %v, want %v", order.Span, got, want)
		}
	}
}
