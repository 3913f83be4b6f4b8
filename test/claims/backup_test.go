//go:build long

package claims

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func (who *caller) winAll(node rune, calls []call) {
	who.Helper()
	for i, answer := range connect(who.addresses[node], who.config).Batch(calls) {
		if answer.Status != won {
			who.Fatalf("%q: %v", calls[i].Slot, answer)
		}
	}
}

// sortedLines leaves out the header and the trailer.
func sortedLines(export string) []string {
	lines := slices.Collect(strings.Lines(export))
	return slices.Sorted(slices.Values(lines[1 : len(lines)-1]))
}

func TestAnExportCarriesEveryWinToAnotherCluster(t *testing.T) {
	t.Parallel()
	old := startCluster(t)
	var calls []call
	for i := range 1000 {
		calls = append(calls, propose(fmt.Sprint("p/", i), fmt.Sprint("\xff", i), strings.Repeat("\x00\xfe", i%3)))
	}
	// Only c has it all, and only c has the first half among those that are left.
	old.stop("de", syscall.SIGKILL)
	old.as("client-app.pem").winAll('a', calls[:500])
	old.stop("ab", syscall.SIGKILL)
	old.expect(4, "export", "--timeout=2s", "--output=file")
	if _, err := os.Stat(old.path("file")); err == nil {
		t.Error("an incomplete export has made its file")
	}
	old.start("de")
	old.expect(0, "export", "--output=file", "--resume")
	if lines := len(sortedLines(old.read("file"))); lines != 500 {
		t.Errorf("the resumed export has %d lines, want 500", lines)
	}
	old.as("client-app.pem").winAll('c', calls[500:])
	export := old.expect(0, "export")
	if lines := len(sortedLines(old.expect(0, "export", "--prefix=p/99"))); lines != 11 {
		t.Errorf("the prefix has %d lines, want 11", lines)
	}

	fresh := startCluster(t, "--groups=7")
	fresh.write("file", export)
	fresh.expect(0, "import", "file")
	fresh.expect(0, "import", "file")
	fresh.as("client-app.pem").winAll('b', calls)
	if !slices.Equal(sortedLines(fresh.expect(0, "export")), sortedLines(export)) {
		t.Error("the two clusters export different lines")
	}
	fresh.write("file", `{"slot":"p/1","value":"another","owner":"app","key":"k"}`+"\n")
	if conflicts := fresh.expect(3, "import", "file"); conflicts != "p/1\n" {
		t.Errorf("the conflicts are %q", conflicts)
	}
	fresh.as("client-app.pem").winAll('d', calls[:2])
}
