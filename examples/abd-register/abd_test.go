package abd

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestItIsLinearizable(t *testing.T) {
	t.Log(checktest.Safe(t, Config{Servers: 3, Clients: 2, Writes: 1, Reads: 2}.System()))
}

func TestWithRivalWritersToo(t *testing.T) {
	heavy.Skip(t)
	t.Log(checktest.Safe(t, Config{Servers: 2, Clients: 2, Writes: 2, Reads: 1, Network: check.ExactlyOnce}.System()))
}

func TestAReadThatSkipsItsSecondPhaseCanGoBackInTime(t *testing.T) {
	found := checktest.Broken(t, Config{Servers: 3, Clients: 2, Writes: 1, Reads: 2, Hasty: true}.System())
	if t.Log("\n", found); found.Property != check.Linearizability {
		t.Errorf("it breaks %s", found.Property)
	}
}
