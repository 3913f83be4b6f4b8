package admin

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// LateClaims are those that a restore or an import leaves out, since it has only a part of them: see [claim.Parts].
type LateClaims struct {
	Parts []claim.Part
	slots map[string]bool
}

// OriginOf describes a decision in a whole copy of a cluster's prefix.
func OriginOf(d Decision, cluster, prefix string, place int) claim.Origin {
	return claim.Origin{Native: cluster != "" && d.Key == node.ClaimKey(cluster), Prefix: prefix, Place: place}
}

// LateClaimsAmong follows both passes, and takes all that the copy has as retired.
func LateClaimsAmong(parts *claim.Parts, retired []stream.Span) LateClaims {
	retired = slices.DeleteFunc(slices.Clone(retired), func(s stream.Span) bool {
		return chain.IsTrim(s.Span) || s.Kind == seal.KindSlot && !strings.Contains(s.Prefix, chain.ClaimTag)
	})
	late := LateClaims{slots: map[string]bool{}, Parts: parts.Late(func(prefix string) bool {
		return slices.ContainsFunc(retired, func(s stream.Span) bool { _, some := stream.Span{Span: s.Loose()}.Under(prefix); return some })
	})}
	for _, part := range late.Parts {
		for _, slot := range part.Slots() {
			late.slots[slot] = true
		}
	}
	return late
}

// Omits reports whether a slot is to be left out.
func (l LateClaims) Omits(slot string) bool { return l.slots[slot] }

// String tells an operator what to do, or is empty.
func (l LateClaims) String() string {
	if len(l.Parts) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d claims were won as the copy was being made, and it has only a part of each. They are left out, so their names are FREE. "+
		"Repeat them with their keys before you start other callers:\n", len(l.Parts))
	for _, part := range l.Parts {
		fmt.Fprintf(&text, "  owner %q, with %d names, such as %q\n", part.Owner, part.Names, part.Held[:min(len(part.Held), 3)])
	}
	return text.String()
}

// ClaimIn returns the decision of a checked line, if that may be one of a claim. It spares most lines the parsing.
func ClaimIn(line []byte) (d Decision, may bool) {
	may = bytes.Contains(line, []byte(`\u001fc`)) && d.UnmarshalJSON(line) == nil
	return d, may
}

// source is the export that has the lines of an input from some position on. Lines outside any have no cluster.
type source struct {
	position        int
	cluster, prefix string
}

func (c *Checked) noteSource(l Line) {
	if n := len(c.sources); n == 0 || c.sources[n-1].cluster != l.cluster || c.sources[n-1].prefix != l.prefix {
		c.sources = append(c.sources, source{c.Lines, l.cluster, l.prefix})
	}
}

// findLateClaims makes the second pass.
func (c *Checked) findLateClaims(parts *claim.Parts) error {
	if !parts.InDoubt() {
		return nil
	}
	sources := c.sources
	for l, err := range c.decisions {
		if err != nil {
			return err
		}
		for len(sources) > 1 && sources[1].position <= l.line {
			sources = sources[1:]
		}
		if d, may := ClaimIn(l.text); may {
			parts.Gather(d.Slot, d.Value, OriginOf(d, sources[0].cluster, sources[0].prefix, l.line))
		}
	}
	c.Late = LateClaimsAmong(parts, slices.Concat(c.plan.retired, c.plan.skipped))
	return nil
}

func (c *Checked) isLate(l numbered) bool {
	if len(c.Late.Parts) == 0 {
		return false
	}
	d, may := ClaimIn(l.text)
	return may && c.Late.Omits(d.Slot)
}
