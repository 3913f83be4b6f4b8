package deploy

import (
	"os/exec"
	"path"
	"regexp"
	"slices"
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
	set := regexp.MustCompile(`-X github.com/verdict-project/verdict/(\S+)\.(\w+)=`).FindStringSubmatch(read(t, "Dockerfile"))
	folder, variable := set[1], set[2]
	if source := read(t, path.Join("..", folder, "version.go")); !strings.Contains(source, "\nvar "+variable+" string") {
		t.Errorf("the Dockerfile sets %s, and %s has no such variable", variable, folder)
	}
}

func TestTheUnitKeepsTheLastingCounterOnDiskAndApartFromTheData(t *testing.T) {
	unit := read(t, "verdict.service")
	state := regexp.MustCompile(`\nEnvironment=XDG_STATE_HOME=/var/lib/([\w-]+)\n`).FindStringSubmatch(unit)
	writable := strings.Fields(regexp.MustCompile(`\nStateDirectory=(.*)`).FindStringSubmatch(unit)[1])
	if state == nil || !slices.Contains(writable, state[1]) || strings.Contains(unit, "--data /var/lib/"+state[1]+" ") {
		t.Errorf("XDG_STATE_HOME is %q, and the node may write %v", state, writable)
	}
}

func TestTheUnitLetsTheNodeReadTheCountOfResumes(t *testing.T) {
	device := regexp.MustCompile(`\nvar vmClock = "(.*)"`).FindStringSubmatch(read(t, "../internal/store/evidence/generation.go"))[1]
	unit := read(t, "verdict.service")
	for _, line := range []string{"BindReadOnlyPaths=-" + device, "DeviceAllow=" + device + " r"} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Fatalf("the unit lacks %s", line)
		}
	}
	standIn := path.Join(t.TempDir(), "device")
	script := strings.ReplaceAll(regexp.MustCompile(`\nExecStartPre=-\+/bin/sh -c '(.*)'`).FindStringSubmatch(unit)[1], device, standIn)
	check := script + `; test ! -e "$0"; (umask 77; : >"$0"); ` + script + `; ls -l "$0"`
	if out, err := exec.Command("sh", "-ec", check, standIn).CombinedOutput(); err != nil || !strings.HasPrefix(string(out), "-rw-r--r--") {
		t.Errorf("the device is left as %s (%v)", out, err)
	}
}
