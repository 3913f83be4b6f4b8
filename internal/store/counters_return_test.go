package store_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestACounterThatComesBackAfterAThousandOthersRaisesNoDoubt(t *testing.T) {
	heavy.Skip(t)
	const others = 1025
	n := lastingNode(t)
	if n.runWithoutTheMount(others, false).open().evidence(0) == replica.Behind {
		t.Error("a sound disk is behind when its lasting counter comes back")
	}

	n = lastingNode(t)
	first := n.opts.CounterDir
	for range others {
		n.boot(t, n.backup())
	}
	n.opts.CounterDir = first
	if n.crash().open().evidence(0) == replica.Behind {
		t.Error("a sound disk is behind when its rollback counter comes back")
	}
}
