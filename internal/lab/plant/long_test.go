//go:build long

package plant_test

import (
	"runtime"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

func TestAPlainCheckFindsEveryBug(t *testing.T) {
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
