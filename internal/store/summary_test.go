package store

import "github.com/verdict-project/verdict/internal/core/replica"

// SummaryOfAll is the part of Summary that does not depend on the clock.
func (g *Group) SummaryOfAll() replica.Summary { return g.summarize("", false, everything) }
