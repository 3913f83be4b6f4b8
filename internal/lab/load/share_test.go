package load_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

type knowsNothing struct{}

func (knowsNothing) Ask(context.Context, *workload.Request) load.Answer {
	return load.Answer{Outcome: load.Undecided}
}

func TestSharesTogetherSendJustWhatOneRunSends(t *testing.T) {
	w, err := workload.Open("peak")
	if err != nil {
		t.Fatal(err)
	}
	w.Phases = w.Phases[:1]
	w.Phases[0].Seconds = 0.1
	send := func(share load.Share) (sent []string) {
		var mu sync.Mutex
		_, err := load.Run(t.Context(), load.Config{Workload: w, Prefix: "p/", Share: share, Targets: []load.Target{knowsNothing{}}, Record: func(a load.Attempt) {
			mu.Lock()
			defer mu.Unlock()
			sent = append(sent, fmt.Sprint(*a.Request))
		}})
		if err != nil || len(sent) == 0 {
			t.Fatalf("the share %v sent %d requests: %v", share, len(sent), err)
		}
		return sent
	}
	whole := send(load.Share{})
	var shared []string
	for i := range 3 {
		shared = append(shared, send(load.Share{Number: i, Of: 3})...)
	}
	slices.Sort(whole)
	if slices.Sort(shared); !slices.Equal(shared, whole) {
		t.Errorf("the shares' %d requests are not the %d of one run", len(shared), len(whole))
	}
}
