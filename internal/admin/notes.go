package admin

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	strict "github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Note is a line of an export that speaks of many slots. One of its fields is set.
//
//	{"retired":{"prefix":"batch/2025-"}}
//	{"sealed":{"prefix":"batch/2027-01-07/"}}
//	{"retention":{"prefix":"batch/","keep_seconds":31536000}}
type Note struct {
	Retired   *stream.Span `json:"retired,omitzero"`
	Sealed    *stream.Span `json:"sealed,omitzero"`
	Retention *Retention   `json:"retention,omitzero"`
}

// Retention is a rule as it travels: without its watermark, which a Retired note has.
type Retention struct {
	Prefix      string `json:"prefix"`
	KeepSeconds int64  `json:"keep_seconds"`
	Compact     bool   `json:"yyyymmdd,omitzero"`
}

func (r Retention) paused() retention.Rule {
	return retention.Rule{Prefix: r.Prefix, KeepSeconds: r.KeepSeconds, Compact: r.Compact, Paused: true}
}

var isNote = regexp.MustCompile(`^\{\s*"(retired|sealed|retention)"`).Match

func parseNote(text []byte) (*Note, error) {
	var n Note
	err := strict.Unmarshal(text, &n, strict.RejectUnknownMembers(true))
	if bad, ok := errors.AsType[*strict.SemanticError](err); ok && bad.Err != nil {
		return nil, fmt.Errorf("%.80q: %w", bad.JSONPointer.LastToken(), bad.Err)
	}
	switch {
	case err != nil || n == Note{}:
	case n == Note{Retired: n.Retired}, n == Note{Sealed: n.Sealed} && n.Sealed.Span != seal.Prefix(""):
		return &n, nil
	case n == Note{Retention: n.Retention}:
		return &n, n.Retention.paused().Check()
	}
	return nil, errors.New(`not one note as an export writes it, such as {"sealed": {"prefix": "batch/"}}`)
}

// Notes returns the seals and the rules that an export of a prefix carries. A restored seal says that whatever the
// export lacks was never decided, so the books must have been read before the export's first decision. The seal of the
// whole cluster is left out: it closes the cluster that is being left, and would close the new one. So is a watermark that reaches
// beyond the prefix: see [retention.CheckCut].
func (b Books) Notes(prefix string, alsoSealed ...stream.Span) (notes []Note) {
	var sealed []seal.Marker
	for _, span := range append(retention.Contents(b).Seals(), alsoSealed...) {
		if part, some := span.Under(prefix); some && span.Span != seal.Prefix("") && strings.HasPrefix(part.Prefix, prefix) {
			sealed = append(sealed, seal.Marker{Span: part.Span, Stage: seal.Sealed})
		}
	}
	for m := range (*seal.Markers)(nil).With(sealed...).All {
		notes = append(notes, Note{Sealed: &stream.Span{Span: m.Span}})
	}
	for _, rule := range b.Rules {
		if strings.HasPrefix(rule.Prefix, prefix) {
			notes = append(notes, Note{Retention: &Retention{rule.Prefix, rule.KeepSeconds, rule.Compact}})
		}
	}
	return notes
}

// CheckFor fails if the note covers future names, or a cluster has nodes that are too old for all that an import makes of it. Sparingly is as in [Client.ApplyNoteSparingly].
func (n Note) CheckFor(layout *topology.Map, sparingly bool) error {
	var order retention.Order
	if n.Retired != nil {
		order = retention.Order{Span: *strictly(n).Retired, Retire: true}
	} else if n.Sealed != nil {
		order = retention.Order{Span: *n.Sealed}
	} else {
		return nil
	}
	if err := order.CheckTime(); err != nil {
		return err
	} else if err := layout.Needs(order.Level()); err != nil {
		return fmt.Errorf("upgrade the nodes first, since those of an earlier release cannot take the watermark for %v: %w", order.Span, err)
	}
	order.RetireIfEmpty = order.Retire && sparingly
	if err := layout.Needs(order.Level()); err != nil {
		return fmt.Errorf("upgrade the nodes first, or give --yes to delete for ever any %v, which nodes of an earlier release cannot spare: %w", order.Span, err)
	}
	return nil
}

// ApplyNote carries out a note in the client's cluster. A rule is added as paused, unless its prefix has one.
func (c *Client) ApplyNote(ctx context.Context, n Note) (err error) {
	switch quiet := func(retention.Progress) {}; {
	case n.Retired != nil && errors.Is(c.CheckWhole(ctx, n.Retired.Span), oncelog.ErrCut): // releases up to 0.3.0 took such orders
		err = c.ApplyNoteSparingly(ctx, n)
	case n.Retired != nil:
		_, err = c.Carry(ctx, retention.Order{Span: *n.Retired, Retire: true}, quiet)
	case n.Sealed != nil:
		_, err = c.Carry(ctx, retention.Order{Span: *n.Sealed}, quiet)
	case n.Retention != nil:
		_, err = c.SetRule(ctx, n.Retention.paused())
	}
	return err
}

// CheckSpares fails if the note would delete decisions of the client's cluster, as far as an estimate shows, unless that is
// confirmed and cuts no long log of once.
func (c *Client) CheckSpares(ctx context.Context, n Note, confirmed bool) error {
	if n.Retired == nil || confirmed && !errors.Is(c.CheckWhole(ctx, n.Retired.Span), oncelog.ErrCut) {
		return nil
	}
	size, err := c.Estimate(ctx, *n.Retired)
	if err != nil || size.Records == 0 {
		return err
	}
	// An estimate may count the names that a span spares, and an earlier run may have loaded those.
	if read, err := c.Books(ctx); err != nil || stream.SetOf(retention.Contents(read).Retirements(), seal.Retired).StageOf(n.Retired.Span) == seal.Retired {
		return err
	}
	return fmt.Errorf("the export has retired %v, where this cluster holds about %d slots: %s", n.Retired, size.Records, c.deletionAdvice(ctx, n))
}

func (c *Client) deletionAdvice(ctx context.Context, n Note) string {
	if cut := c.CheckWhole(ctx, n.Retired.Span); errors.Is(cut, oncelog.ErrCut) {
		return cut.Error()
	}
	return "give --yes to delete those for ever"
}

// ApplyNoteSparingly is ApplyNote, but fails rather than delete a decision. The estimate only spares the names a needless seal.
func (c *Client) ApplyNoteSparingly(ctx context.Context, n Note) error {
	if n.Retired == nil {
		return c.ApplyNote(ctx, n)
	} else if err := c.CheckSpares(ctx, n, false); err != nil {
		return err
	}
	receipt, err := c.Carry(ctx, retention.Order{Span: *n.Retired, RetireIfEmpty: true}, func(retention.Progress) {})
	if err == nil && !receipt.Retire {
		return fmt.Errorf("the export has retired %v, where this cluster has decided %d slots. The names are now sealed, and those decisions are kept: %s",
			n.Retired, receipt.Tally.Count, c.deletionAdvice(ctx, n))
	}
	return err
}
