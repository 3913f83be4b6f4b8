package main

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestPinSetsACoreAsideForEachNodeThatWillJoin(t *testing.T) {
	w, err := workload.Open("peak-replace")
	if err != nil {
		t.Fatal(err)
	}
	if got := mostNodes([]*workload.Workload{w}); got != 6 {
		t.Errorf("five nodes and a new holder get %d cores", got)
	}
}
