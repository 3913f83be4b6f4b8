package store

import (
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// SummaryOfAll is the part of Summary that does not depend on the clock.
func (g *Group) SummaryOfAll() replica.Summary { return g.summarize("", false, sums.Everything) }
