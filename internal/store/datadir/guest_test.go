package datadir

import (
	"errors"
	"os"
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

func TestAnAdmittedFileDoesNotMakeADirectoryForeignAndOtherFilesDo(t *testing.T) {
	for _, c := range []struct {
		file, found string
		refused     bool
	}{
		{"data/audit", ".hidden", false},
		{"data/logs/audit", ".hidden", false},
		{"link/audit", ".hidden", false},
		{"data/audit", "audit.1.gz", false},
		{"data/audit", "thesis", true},
		{"audit", "audit", true},
	} {
		t.Chdir(t.TempDir())
		if err := errors.Join(os.Mkdir("data", 0o700), os.Symlink("data", "link"), os.WriteFile("data/"+c.found, nil, 0o600),
			Admit("data", c.file), os.WriteFile(c.file, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := New(vfs.Default, "data", Owner{}, nil).Survey(); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
