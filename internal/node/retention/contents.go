package retention

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Contents is all that has been ordered in a cluster.
type Contents struct {
	Rules    []Rule    `json:"rules,omitempty"`
	UnderWay []Pending `json:"under_way,omitempty"`
	Receipts []Receipt `json:"receipts"`
	// Inherited has the spans that a recovery has sealed, and of which no receipt is left.
	Inherited []stream.Span `json:"inherited,omitempty"`
	// Steps has the watermarks that a retention step has sealed in some groups, and not yet retired.
	Steps []stream.Span `json:"steps,omitempty"`
	// Unheard has the groups of which no majority has answered. They may have further steps.
	Unheard []uint32 `json:"unheard,omitempty"`
	// PlainText is set, in the answer of a server, if the cluster has ever run without TLS.
	PlainText bool `json:"plain_text,omitempty"`
}

// Read reads them from a majority of the control group, and the steps from the other groups.
func (k *Coordinator) Read(ctx context.Context) (Contents, error) {
	ledger, err := k.Latest(ctx) // first, or an order that ends meanwhile would be in neither list
	if err != nil {
		return Contents{}, err
	}
	receipts, err := k.Receipts(ctx)
	if err != nil {
		return Contents{}, err
	}
	inherited, err := k.InheritedSeals(ctx)
	if err != nil {
		return Contents{}, err
	}
	inherited = slices.DeleteFunc(inherited, func(span stream.Span) bool {
		return slices.ContainsFunc(receipts, func(r Receipt) bool { return r.Span == span })
	})
	b := Contents{Rules: ledger.Rules, UnderWay: ledger.UnderWay, Receipts: receipts, Inherited: inherited}
	if ledger.Version > 0 && k.maps.Map().Level >= topology.StrictLevel {
		err = k.readSteps(ctx, &b)
	}
	return b, err
}

// Retirements returns those that were ordered, and that every group has carried out.
func (b Contents) Retirements() (spans []stream.Span) {
	for _, r := range b.Receipts {
		if r.Retire {
			spans = append(spans, r.Span)
		}
	}
	return spans
}

// Seals returns those that are finished.
func (b Contents) Seals() []stream.Span {
	spans := slices.Clone(b.Inherited)
	for _, r := range b.Receipts {
		if !r.Retire {
			spans = append(spans, r.Span)
		}
	}
	return spans
}
