package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

const module = "github.com/verdict-project/verdict/"

// file is a Go file, whatever its build tags.
type file struct {
	name   string // from the repository's root
	syntax *ast.File
}

// readSource parses the files under some folders. It reads them itself, because the
// cache of test results would not know what a "go list" had read.
func readSource(t *testing.T, folders ...string) (files []file) {
	t.Helper()
	root := os.DirFS("..")
	visit := func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err == nil {
			files = append(files, parse(t, name, string(text)))
		}
		return err
	}
	for _, folder := range folders {
		if err := fs.WalkDir(root, folder, visit); err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func parse(t *testing.T, name, text string) file {
	t.Helper()
	syntax, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return file{name, syntax}
}

func (f file) isTest() bool { return strings.HasSuffix(f.name, "_test.go") }

func (f file) imports() (paths []string) {
	for _, spec := range f.syntax.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

// A rule returns what is wrong with a file.
type rule func(file) (breaches []string)

// holdsFor fails the test for each breach of the rule.
func (r rule) holdsFor(t *testing.T, files []file) {
	t.Helper()
	if len(files) == 0 {
		t.Fatal("there are no files to check")
	}
	for _, f := range files {
		for _, breach := range r(f) {
			t.Errorf("%s %s", f.name, breach)
		}
	}
}

// catches fails the test unless the rule would object to a file with this code.
func (r rule) catches(t *testing.T, name, code string) {
	t.Helper()
	if len(r(parse(t, name, "package p; "+code))) == 0 {
		t.Errorf("%s could hold %s, and nothing would object", name, code)
	}
}
