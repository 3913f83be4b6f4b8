package main

import (
	"strings"
	"testing"
	"time"
)

func TestANodeDoesNotStartWithAClockThatCannotMeasure(t *testing.T) {
	now := time.Now()
	if err := checkClock(now); err != nil {
		t.Error(err)
	}
	far := now.Add(time.Until(time.Date(2165, 6, 1, 0, 0, 0, 0, time.UTC))) // Add drops the monotonic reading just as Now does
	if err := checkClock(far); err == nil || !strings.Contains(err.Error(), "clock says 2165") {
		t.Errorf("a clock in 2165 gives %v", err)
	}
}
