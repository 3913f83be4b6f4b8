//go:build known

package store_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

func TestKnownIssueCraftedRecordsAreLeftOutOfACopyToTheFirstRelease(t *testing.T) {
	source, n, sets := newNode(t), newNode(t), craftedSets(t)
	source.merge(0, sets[0]...)
	n.merge(0, sets[1]...)
	summary := n.Group(0).Summary("", false)
	page, err := source.Group(0).Changes("", summary[:len(summary)-1-iblt.CheckBytes], false)
	must(t, err)
	var broken error
	if page.End && len(page.Entries) < len(sets[0]) {
		broken = errors.New("a caller of 0.1.0 lacks 128 decisions, and is told that its copy is complete")
	}
	known.Issue(t, broken)
}
