package deploy

import (
	"os"
	"regexp"
	"testing"
)

// A chart that kept the last release's number would start an image that lacks its commands.
func TestTheChartAsksForTheImageOfTheChangelogsNewestEntry(t *testing.T) {
	first := func(path, pattern string) string {
		text, err := os.ReadFile(path)
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		if match == nil {
			t.Fatalf("%s has no %s (%v)", path, pattern, err)
		}
		return string(match[1])
	}
	if image, entry := first("helm/Chart.yaml", `(?m)^appVersion: (\S+)`), first("../CHANGELOG.md", `(?m)^## (\S+)`); image != entry {
		t.Errorf("the chart asks for the image %s, and the newest changes are under %q", image, entry)
	}
}
