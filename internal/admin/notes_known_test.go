//go:build known

package admin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestKnownIssueAnExportThatEndsInsideADateLacksItsSeal(t *testing.T) {
	step := stream.Span{Span: seal.Span{Prefix: "pay/", Kind: seal.KindStrictDated, Watermark: uint64(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC).UnixMilli())}}
	if notes := (admin.Books{}).Notes("pay/", step); len(notes) != 1 {
		t.Fatalf("the export of the rule's prefix has %d notes", len(notes))
	}
	var broken error
	if len((admin.Books{}).Notes("pay/2027-", step)) == 0 {
		broken = errors.New("pay/2027-01-01/x is sealed, and the export of pay/2027- does not say so")
	}
	known.Issue(t, broken)
}
