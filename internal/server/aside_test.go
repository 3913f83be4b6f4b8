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
