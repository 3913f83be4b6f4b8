package heavy

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Plant builds a bug into a file of the package under test, and requires that a search then finds a violation that matches words.
func Plant(t *testing.T, file, right, wrong, search, words string) {
	source, err := os.ReadFile(file)
	if err != nil || strings.Count(string(source), right) != 1 {
		t.Fatalf("%s does not have %q once: %v", file, right, err)
	}
	planted, overlay := filepath.Join(t.TempDir(), file), filepath.Join(t.TempDir(), "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: planted}}) // strings always encode
	for path, text := range map[string]string{planted: strings.Replace(string(source), right, wrong, 1), overlay: string(list)} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	output, err := exec.Command("go", "test", "-vet=off", "-timeout=45m", "-tags=heavy", "-overlay", overlay, "-run", search).CombinedOutput()
	if _, violation, _ := strings.Cut(string(output), "no panic: "); err == nil || violation == "" || !regexp.MustCompile(words).MatchString(violation) {
		t.Errorf("the search should fail with %q, and says:\n%.2000s", words, output)
	}
}
