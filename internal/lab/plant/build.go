package plant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const module = "github.com/verdict-project/verdict"

// Build compiles the verdict command with the bug in it, and returns the path
// of the binary, which it puts in dir. It needs the go command, and a working
// directory inside Verdict's source, which it leaves untouched.
func (b Bug) Build(ctx context.Context, dir string) (string, error) {
	return b.build(ctx, dir, "cmd/verdict")
}

func (b Bug) build(ctx context.Context, dir, command string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	overlay, err := b.Overlay(ctx, dir)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, filepath.Base(command)+"-"+b.Name)
	// Leaving out the debugging tables halves the time to link.
	build := exec.CommandContext(ctx, "go", "build", "-tags=baddisk", "-overlay", overlay, "-ldflags=-s -w", "-o", binary, module+"/"+command)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("bug %s does not compile: %w\n%s", b.Name, err, output)
	}
	return binary, nil
}

// Overlay writes the files that the bug changes into dir, and returns the path
// to pass to the go command's -overlay flag.
func (b Bug) Overlay(ctx context.Context, dir string) (string, error) {
	sources, err := b.changedSources(ctx)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, fmt.Sprintf("%s-%d-%s", b.Name, len(replace), filepath.Base(file)))
		if err := os.WriteFile(replace[file], []byte(source), 0o644); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, b.Name+".json")
	return overlay, os.WriteFile(overlay, index, 0o644)
}

// changedSources returns the new text of each file that the bug changes.
func (b Bug) changedSources(ctx context.Context) (map[string]string, error) {
	root, err := sourceRoot(ctx)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	if err := b.Apply(root, sources); err != nil {
		return nil, b.stale(err)
	}
	return sources, nil
}

// Apply makes the bug's changes to the files under root, and puts their new text into
// sources, by path. A file that is there already is changed further.
func (b Bug) Apply(root string, sources map[string]string) (err error) {
	for _, h := range b.hunks {
		file := filepath.Join(root, h.file)
		if _, read := sources[file]; !read {
			source, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			sources[file] = string(source)
		}
		if sources[file], err = h.apply(sources[file]); err != nil {
			return err
		}
	}
	return nil
}

func (b Bug) stale(err error) error {
	return fmt.Errorf("the source has moved; make internal/lab/plant/bugs/%s.diff match it: %w", b.Name, err)
}

func sourceRoot(ctx context.Context) (string, error) {
	out, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", errors.New("planting a bug needs the go command, and must be run inside Verdict's source")
	}
	return strings.TrimSpace(string(out)), nil
}
