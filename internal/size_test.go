package internal

import (
	"bytes"
	"os"
	"path"
	"slices"
	"testing"
)

func TestNoPackageOutgrowsTheLimit(t *testing.T) {
	const mostLines = 4500 // without tests
	lines := map[string]int{}
	for _, f := range slices.DeleteFunc(readSource(t, "internal"), file.isTest) {
		text, err := os.ReadFile("../" + f.name)
		if err != nil {
			t.Fatal(err)
		}
		lines[path.Dir(f.name)] += bytes.Count(text, []byte("\n"))
	}
	for folder, n := range lines {
		if n > mostLines {
			t.Errorf("%s has %d lines, and may have %d: give one of its concerns a package", folder, n, mostLines)
		}
	}
}
