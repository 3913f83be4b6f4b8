package main

import (
	"archive/zip"
	"debug/elf"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"golang.org/x/mod/module"
	modzip "golang.org/x/mod/zip"
	"helm.sh/helm/v4/pkg/chart/v2/loader"
)

const modulePath = "github.com/verdict-project/verdict"

var dist, version string // what ./build made, and the chart's appVersion

func TestMain(m *testing.M) {
	log.SetFlags(0)
	dist, version = must(os.MkdirTemp("", "verdict-release")), must(loader.Load("../helm")).Metadata.AppVersion
	defer os.RemoveAll(dist)
	if out, err := exec.Command("./build", dist).CombinedOutput(); err != nil {
		log.Panicf("./build: %v\n%s", err, out)
	}
	m.Run()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func artifact(suffix string) string { return filepath.Join(dist, "verdict_"+version+"_"+suffix) }

// profileFlag lets a build use the packages that ./build has compiled.
func profileFlag() string { return "-pgo=" + must(filepath.Abs("verdict.pgo")) }

func native() string { return artifact(runtime.GOOS + "_" + runtime.GOARCH) }

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd.Args, err, out, &complaints)
	}
	return string(out)
}

func expectVersion(t *testing.T, binary string) {
	t.Helper()
	want := version + "+" + head(t)
	if got := output(t, exec.Command(binary, "--version")); !strings.HasPrefix(got, "verdict version "+want) {
		t.Errorf("%q is not version %s", got, want)
	}
}

func head(t *testing.T) string { return output(t, exec.Command("git", "rev-parse", "HEAD"))[:12] }

// The files' names come from CHANGELOG.md, the version from the chart, and --version from the source.
func TestTheReleaseIsWholeStaticAndKnowsItsVersion(t *testing.T) {
	t.Parallel()
	expectVersion(t, native())
	sums := exec.Command("sha256sum", "--check", "SHA256SUMS")
	if sums.Dir = dist; strings.Count(output(t, sums), ": OK") != 9 {
		t.Error("there should be five binaries, two packages and two images")
	}
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		binary := must(elf.Open(artifact("linux_" + arch)))
		defer func() { _ = binary.Close() }()
		if binary.Machine != machine || binary.Section(".interp") != nil {
			t.Errorf("the binary for %s is for %v, or is not static", arch, binary.Machine)
		}
		image := must(tarball.ImageFromPath(artifact("image_"+arch+".tar"), nil))
		if err := validate.Image(image); err != nil || must(image.ConfigFile()).Architecture != arch {
			t.Errorf("the image for %s is for another, or invalid: %v", arch, err)
		}
	}
}

func TestThePackageHoldsAUnitThatRunsItsBinary(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip(err)
	}
	root := t.TempDir()
	output(t, exec.Command("dpkg-deb", "--extract", artifact(runtime.GOARCH+".deb"), root))
	_, start, _ := strings.Cut(string(must(os.ReadFile(root+"/usr/lib/systemd/system/verdict.service"))), "\nExecStart=")
	expectVersion(t, root+strings.Fields(start)[0])
}

// The last commit is served as a module proxy would serve it, without a tag.
func TestGoInstallWorksAndKnowsTheCommit(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	m := module.Version{Path: modulePath, Version: "v0.0.0-20270101000000-" + head(t)}
	output(t, exec.Command("git", "-C", "../..", "archive", "-o", dir+"/tree.zip", "HEAD"))
	tree := must(zip.OpenReader(dir + "/tree.zip"))
	defer func() { _ = tree.Close() }()
	check(os.CopyFS(dir+"/tree", tree))
	served := filepath.Join(dir, "proxy", m.Path, "@v", m.Version)
	write(served+".info", []byte(`{"Version": "`+m.Version+`"}`))
	write(served+".mod", must(os.ReadFile(dir+"/tree/go.mod")))
	write(filepath.Dir(served)+"/list", []byte(m.Version))
	archive := must(os.Create(served + ".zip"))
	defer archive.Close()
	check(modzip.CreateFromDir(archive, m, dir+"/tree"))

	output(t, exec.Command("go", "-C", "../..", "mod", "download"))
	cache := strings.TrimSpace(output(t, exec.Command("go", "env", "GOMODCACHE")))
	install := exec.Command("go", "install", "-trimpath", profileFlag(), "-modcacherw", m.Path+"/cmd/verdict@"+m.Version)
	install.Env = append(os.Environ(), "GOPROXY=file://"+dir+"/proxy,file://"+cache+"/cache/download", "GOSUMDB=off",
		"GOMODCACHE="+dir+"/modules", "GOBIN="+dir, "CGO_ENABLED=0")
	output(t, install)
	expectVersion(t, dir+"/verdict")
}

func write(path string, content []byte) {
	check(os.MkdirAll(filepath.Dir(path), 0o755))
	check(os.WriteFile(path, content, 0o644))
}
