//go:build long

package plant_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

func TestAPlainCheckFindsEveryBug(t *testing.T) {
	t.Parallel()
	bugs, err := plant.Bugs()
	if err != nil {
		t.Fatal(err)
	}
	// Each search uses every core and a few gigabytes, but small ones leave most idle.
	turns := make(chan struct{}, min(1+runtime.NumCPU()/4, 8))
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()
			hunt(t, bug)
		})
	}
}

// These need five replicas, where only the proof by cases is complete.
func TestTheProofOfALostDiskFailsOnAWeakFence(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{
		"fenced-reply-counted":   "--crashes 0",
		"fenced-reply-kept":      "--crashes 0",
		"restart-outranks-fence": "--crashes 1 --renewal --prompt --wipes",
	} {
		t.Run(name, func(t *testing.T) {
			bug, err := plant.Find(name)
			if err != nil {
				t.Fatal(err)
			}
			caught, err := bug.Hunt(t.Context(), t.TempDir(), strings.Fields(unhurried+" --replicas 5 --proposers 2 --disk-losses 1 "+flags)...)
			if err != nil || caught.Trace.Property != "agreement" {
				t.Fatal(caught.Trace, err)
			}
		})
	}
}
