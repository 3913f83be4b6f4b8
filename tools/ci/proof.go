package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A deterministic job gives the same result for the same inputs. When one passes, the hash of its inputs
// becomes the name of a file in run.proofs, outside the repository, so that no commit can claim a proof.

// everyProofReads holds the versions of all other modules, and the scripts that jobs share.
var everyProofReads = []string{"go.mod", "go.sum", ".ci/run", ".ci/together", ".ci/test-long"}

// sourcesOf is a template for "go list". It prints the files of one of this module's packages.
// Where tests are listed, their files are among the GoFiles of the package's variant for tests.
const sourcesOf = `{{if and .Module .Module.Main}}{{$dir := .Dir}}
{{range .GoFiles}}{{if ne (slice . 0 1) "/"}}{{$dir}}/{{.}}{{end}}
{{end}}{{range .SFiles}}{{$dir}}/{{.}}
{{end}}{{range .EmbedFiles}}{{$dir}}/{{.}}
{{end}}{{end}}`

// hashInputs covers the toolchain, the job's script, its files, and its packages with their tests and all that those import.
func (j *job) hashInputs() (string, error) {
	listing, err := goOutput("env", "GOVERSION", "GOOS", "GOARCH", "GOAMD64", "GOARM64", "GOFLAGS", "GOEXPERIMENT", "GODEBUG", "CGO_ENABLED")
	if err != nil {
		return "", err
	}
	paths, err := j.inputs()
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		listing += fmt.Sprintf("%x %s\n", sha256.Sum256(content), path)
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(listing))), nil
}

// inputs returns sorted paths from the repository's root, which are the same in every clone.
func (j *job) inputs() (paths []string, err error) {
	for _, top := range slices.Concat(everyProofReads, j.files, []string{j.path}) {
		err := filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(j.packages) > 0 {
		root, err := os.Getwd()
		if err != nil {
			return nil, err
		}
		sources, err := goOutput(append([]string{"list", "-deps", "-test", "-tags=long,baddisk", "-f", sourcesOf}, j.packages...)...)
		if err != nil {
			return nil, err
		}
		for path := range strings.FieldsFuncSeq(sources, func(r rune) bool { return r == '\n' }) {
			paths = append(paths, strings.TrimPrefix(path, root+"/"))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

func goOutput(args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", args[0], err, &complaint)
	}
	return string(out), nil
}

func (r *run) proofOf(j *job) string { return filepath.Join(r.proofs, j.name+"-"+j.hash) }

// record keeps the log of a proof that has passed, unless an input was edited while it ran.
func (r *run) record(j *job) error {
	if after, err := j.hashInputs(); err != nil || after != j.hash {
		return err
	}
	log, err := os.ReadFile(r.logOf(j))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(r.proofs, 0o755); err != nil {
		return err
	}
	return os.WriteFile(r.proofOf(j), log, 0o644)
}
