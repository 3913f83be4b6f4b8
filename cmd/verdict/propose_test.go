package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Ctrl-C ends the program that writes the value too, and the end of its output can come before the signal does.
func TestAValueThatASignalCutShortIsNotProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signalled, stop := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer stop()
		if value, err := readValue(signalled, strings.NewReader("half"), "-"); err == nil {
			t.Errorf("read %q", value)
		}
		if value, err := readValue(t.Context(), strings.NewReader("whole"), "-"); string(value) != "whole" || err != nil {
			t.Errorf("read %q, with the error %v", value, err)
		}
	})
}
