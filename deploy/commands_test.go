package deploy

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Neither systemd nor a container engine is at hand in a test, but a flag that
// has been renamed can be noticed without them.
func TestTheUnitAndTheContainersGiveServeFlagsThatItHas(t *testing.T) {
	for _, file := range []string{"verdict.service", "compose.yaml"} {
		line := regexp.MustCompile(`verdict,? (serve[^\]\n]*)`).FindStringSubmatch(read(t, file))
		if line == nil {
			t.Fatalf("%s does not run verdict serve", file)
		}
		args := strings.Fields(strings.ReplaceAll(line[1], ",", ""))
		if out, err := exec.Command(localtest.Binary(t), append(args, "--help")...).CombinedOutput(); err != nil {
			t.Errorf("%s: %s", file, out)
		}
	}
}

// The linker says nothing if it is told to set a variable that does not exist.
func TestTheImageSetsAVersionThatExists(t *testing.T) {
	variable := regexp.MustCompile(`-X (\S+)=`).FindStringSubmatch(read(t, "Dockerfile"))[1]
	if out, err := exec.Command("go", "doc", "-u", variable).CombinedOutput(); err != nil || !strings.Contains(string(out), "var version string") {
		t.Errorf("the Dockerfile sets %s, of which go doc says: %s", variable, out)
	}
}
