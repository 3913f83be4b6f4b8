//go:build known

package store_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueACounterThatComesBackAfterAThousandOthersMarksASoundDiskBehind(t *testing.T) {
	const others = 1025
	var broken error
	n := lastingNode(t)
	if n.runWithoutTheMount(others, false).open().evidence(0) == replica.Behind {
		broken = errors.New("a sound disk is behind when its lasting counter comes back")
	}

	n = lastingNode(t)
	first := n.opts.CounterDir
	for range others {
		n.boot(t, n.backup())
	}
	n.opts.CounterDir = first
	if n.crash().open().evidence(0) == replica.Behind {
		broken = errors.Join(broken, errors.New("a sound disk is behind when its rollback counter comes back"))
	}
	known.Issue(t, broken)
}
