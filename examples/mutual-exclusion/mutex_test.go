package mutex

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestItIsSafeOnLinksThatKeepTheirOrder(t *testing.T) {
	heavy.Skip(t)
	t.Log(checktest.Safe(t, System(3, 3, check.FIFO)))
}

func TestAnAckThatOvertakesARequestLetsTwoIn(t *testing.T) {
	t.Log("\n", checktest.Broken(t, System(2, 2, check.ExactlyOnce)))
}

func TestSoDoesALostRequest(t *testing.T) {
	t.Log("\n", checktest.Broken(t, System(2, 2, check.LossyFIFO)))
}
