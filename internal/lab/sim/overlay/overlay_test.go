package overlay

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

func TestAGoThatDoesNotFitIsNamedWithTheWayOut(t *testing.T) {
	// The first is of another series. The second is of the right one, with other sources.
	for _, version := range []string{"go1.99.0", fits + ".99"} {
		err := sources{}.changeRuntime(t.TempDir(), version)
		if !errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), version) || !strings.Contains(err.Error(), "GOTOOLCHAIN=") {
			t.Errorf("%s: %v", version, err)
		}
	}
}

func TestEachListedNameMustBeInTheSourceOnce(t *testing.T) {
	root, _ := filepath.Abs("../../../..")
	if _, err := (sources{}).rewriteProduct(root, embedded("constants.txt")); err != nil {
		t.Error(err)
	}
	_, err := sources{}.rewriteProduct(root, "noSuchConstant - 1\n")
	if err == nil || !strings.Contains(err.Error(), `"noSuchConstant" 0 times`) {
		t.Errorf("for a constant that is gone: %v", err)
	}
}
