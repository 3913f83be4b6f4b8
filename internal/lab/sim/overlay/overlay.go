// Package overlay builds the program that runs one simulation. It lays changes over the
// source at build time (go build -overlay), so the shipped binary has the stock runtime
// and holds no switch for any of this.
//
//   - runtime.diff and the .go.txt files: a seed schedules the goroutines, and sockets are simulated
//   - rewrite.go, constants.txt: the product's constants are drawn, and its branches counted
package overlay

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

const module = "github.com/verdict-project/verdict"

// fits is the series of Go releases that runtime.diff was written for.
const fits = "go1.26"

//go:embed runtime.diff *.txt
var files embed.FS

// ErrUnfit says that the installed Go is not one that the simulator can be built with.
var ErrUnfit = errors.New("the simulator changes Go's scheduler at build time, and those changes do not fit this release of Go")

// Program is a built simulator.
type Program struct {
	Path string
	// Branches lists those of each package, by its folder, in the order of hook.Reached.
	Branches map[string][]Branch
}

// sources holds the text of each changed or added file, by its path.
type sources map[string]string

// Build compiles the simulator into dir, with some bugs planted. It needs the go command, and
// a working directory inside Verdict's source, which it leaves untouched.
func Build(ctx context.Context, dir string, bugs ...plant.Bug) (*Program, error) {
	tools, err := findToolchain(ctx, dir)
	if err != nil {
		return nil, err
	}
	changed := sources{}
	if err := changed.changeRuntime(tools.GOROOT, tools.GOVERSION); err != nil {
		return nil, err
	}
	root := filepath.Dir(tools.GOMOD)
	for _, bug := range bugs {
		if err := bug.Apply(root, changed); err != nil {
			return nil, fmt.Errorf("bug %s does not fit the source: %w", bug.Name, err)
		}
	}
	program := &Program{Path: filepath.Join(dir, "world")}
	if program.Branches, err = changed.rewriteProduct(root, embedded("constants.txt")); err != nil {
		return nil, err
	}
	changed[filepath.Join(root, "internal/lab/sim/hook/connect.go")] = embedded("connect.go.txt")
	index, err := changed.write(dir)
	if err != nil {
		return nil, err
	}
	build := exec.CommandContext(ctx, filepath.Join(tools.GOROOT, "bin", "go"), "build", "-overlay", index,
		"-trimpath", "-ldflags=-s -w", "-gcflags="+module+"/...=-dwarf=false", "-o", program.Path, module+"/internal/lab/sim/world")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOTOOLCHAIN=local", "GOROOT="+tools.GOROOT)
	output, err := build.CombinedOutput()
	switch text := string(output); {
	case err == nil:
		return program, nil
	case strings.HasPrefix(text, "# ") && !strings.HasPrefix(text, "# "+module):
		return nil, unfit(tools.GOVERSION, errors.New(text))
	default:
		return nil, fmt.Errorf("the simulator does not compile; if that is for a constant, correct its type in %s, or delete its line: %w\n%s", constantsFile, err, text)
	}
}

type toolchain struct{ GOROOT, GOVERSION, GOMOD, GOMODCACHE string }

func findToolchain(ctx context.Context, dir string) (t toolchain, err error) {
	out, err := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOVERSION", "GOMOD", "GOMODCACHE").Output()
	if err != nil || json.Unmarshal(out, &t) != nil || filepath.Base(t.GOMOD) != "go.mod" {
		return t, errors.New("the simulator needs the go command, and must be run inside Verdict's source")
	}
	if strings.HasPrefix(t.GOROOT, t.GOMODCACHE) {
		// A toolchain that go downloaded by itself is in the module cache, where overlays do not apply.
		private := filepath.Join(dir, "go")
		t.GOROOT, err = private, os.CopyFS(private, os.DirFS(t.GOROOT))
	}
	return t, err
}

// changeRuntime refuses a release of another series even if the text fits, since a new
// source of chance in the runtime would break replay without a word.
func (s sources) changeRuntime(goroot, version string) error {
	if version != fits && !strings.HasPrefix(version, fits+".") {
		return unfit(version, errors.New("it is of another series"))
	}
	src := filepath.Join(goroot, "src")
	diff, err := plant.Parse("runtime", embedded("runtime.diff"))
	if err != nil {
		return err
	}
	if err := diff.Apply(src, s); err != nil {
		return unfit(version, err)
	}
	tables, _ := filepath.Glob(filepath.Join(src, "internal/runtime/maps/*.go"))
	for _, path := range tables {
		text, err := s.read(path)
		if err != nil {
			return err
		}
		s[path] = strings.ReplaceAll(text, " typ.Hasher(", " simHash(typ, ")
	}
	s[filepath.Join(src, "internal/runtime/maps/sim.go")] = embedded("maps.go.txt")
	s[filepath.Join(src, "runtime/sim.go")] = embedded("scheduler.go.txt")
	return nil
}

func unfit(version string, why error) error {
	return fmt.Errorf("%w, %s. Run it with GOTOOLCHAIN=%s.8, or refit internal/lab/sim/overlay/runtime.diff. The reason: %w", ErrUnfit, version, fits, why)
}

func embedded(name string) string {
	text, _ := files.ReadFile(name) // the compiler has seen to it
	return string(text)
}

// read returns a file as it stands after the changes so far.
func (s sources) read(path string) (string, error) {
	if text, changed := s[path]; changed {
		return text, nil
	}
	text, err := os.ReadFile(path)
	return string(text), err
}

// write puts the files into dir, and returns the path to pass to the go command's -overlay flag.
func (s sources) write(dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range s {
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s.txt", len(replace), filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	index, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o644)
}
