package deploy

import (
	"os"
	"regexp"
	"testing"
)

// A chart that kept the last release's number would start an image that lacks its commands.
func TestTheChartAsksForTheImageOfTheChangelogsNewestEntry(t *testing.T) {
	if image, entry := firstMatch(t, "helm/Chart.yaml", `(?m)^appVersion: (\S+)`), firstMatch(t, "../CHANGELOG.md", `(?m)^## (\S+)`); image != entry {
		t.Errorf("the chart asks for the image %s, and the newest changes are under %q", image, entry)
	}
}

func TestTheServerTheChartAndThePackagesHaveOneVersion(t *testing.T) {
	want := firstMatch(t, "../CHANGELOG.md", `(?m)^## (\S+)`)
	for path, pattern := range map[string]string{
		"../internal/process/version.go": `number = "(.+)"`,
		"helm/Chart.yaml":                `(?m)^version: (\S+)`,
		"../sdk/python/pyproject.toml":   `(?m)^version = "(.+)"`,
		"../sdk/node/package.json":       `"version": "(.+)"`,
		"../sdk/node/package-lock.json":  `"version": "(.+)"`,
		"../sdk/java/pom.xml":            `<version>(.+)</version>`,
		"../sdk/java/README.md":          `verdict-client:(\S+)`,
	} {
		if got := firstMatch(t, path, pattern); got != want {
			t.Errorf("%s has the version %s, and the changelog %s", path, got, want)
		}
	}
}

func firstMatch(t *testing.T, path, pattern string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s has no %s (%v)", path, pattern, err)
	}
	return string(match[1])
}
