//go:build known

package test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestKnownIssueAProducerThatDiesAtOnceDecidesHalfAValue(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	const pipeline = `sh -c 'printf half; kill -9 $$' | { sleep 1; "$0" propose slot - --cluster-id "$1" --endpoints "$2"; }`
	var broken error
	if exec.CommandContext(t.Context(), "sh", "-c", pipeline, localtest.Binary(t), c.ID(), strings.Join(c.Endpoints(), ",")).Run() == nil {
		broken = errors.New("the slot has decided " + c.output("read", "slot"))
	}
	known.Issue(t, broken)
}
