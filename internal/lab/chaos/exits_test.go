package chaos

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/history"
)

func TestADialFromBeforeANodeListenedIsNoExit(t *testing.T) {
	answered := poll{Span: history.Span{From: 10, To: 20}, State: ready}
	early := poll{Span: history.Span{From: 5, To: 30}, State: absent}
	later := poll{Span: history.Span{From: 40, To: 50}, State: absent}
	for exits, polls := range [][]poll{{answered, early}, {answered, early, later}} {
		found := history.NewFindings()
		(&readyPoller{polls: polls}).judgeExits(0, []history.Span{{To: 100}}, found)
		if got := found[history.StaysUp].Broken; got != exits {
			t.Errorf("%d exits, want %d", got, exits)
		}
	}
}
