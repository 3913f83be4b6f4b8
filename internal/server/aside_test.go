package server

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

type fixedAside bool

func (a fixedAside) IsAside() bool { return bool(a) }

func TestAStreamIsToldOnceOfEachStepAsideAndBack(t *testing.T) {
	var n notices
	var told []stream.Reply
	deliver := func(reply stream.Reply, _ int) { told = append(told, reply) }
	n.update(deliver, 1) // as for a call in a request of its own
	for _, aside := range []fixedAside{false, true, true, false, false} {
		n.node = aside
		n.update(deliver, 7)
	}
	if want := []stream.Reply{stream.Notice(true, 7), stream.Notice(false, 7)}; !slices.Equal(told, want) {
		t.Errorf("the client was told %+v", told)
	}
}

func TestAStreamIsToldOnceOfEachChangeInWhoIsStarved(t *testing.T) {
	var starved *[]string
	n := notices{node: fixedAside(false), starved: func() *[]string { return starved }}
	var told [][]string
	one, two := &[]string{"a:1"}, &[]string{"a:1", "b:1"}
	for _, starved = range []*[]string{nil, one, one, two, nil, nil} {
		n.update(func(reply stream.Reply, _ int) { told = append(told, reply.Starved()) }, 7)
	}
	if !slices.EqualFunc(told, [][]string{*one, *two, nil}, slices.Equal) {
		t.Errorf("the client was told %q", told)
	}
}
