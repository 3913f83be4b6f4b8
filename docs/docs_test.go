// Package docs tests that the repository's Markdown names only things that exist.
package docs

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	tree := readTree(t)
	for name, page := range tree.pages {
		for _, link := range page.links {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if !slices.Contains(tree.paths, target) {
				t.Errorf("%s links to %s, which does not exist", name, link)
			} else if anchor != "" && !slices.Contains(tree.pages[target].anchors, anchor) {
				t.Errorf("%s links to %s, and there is no such heading", name, link)
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	tree := readTree(t)
	for name := range tree.pages {
		dir, file := path.Split(name)
		if (dir == "docs/" || strings.HasPrefix(dir, "journal/")) && file != "README.md" && !slices.Contains(tree.pages[dir+"README.md"].links, file) {
			t.Errorf("%sREADME.md does not link to %s", dir, file)
		}
	}
}

var (
	testName   = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w+`)
	sourcePath = regexp.MustCompile(`^(?:[\w./-]+\.(?:go|txtar)|(?:internal|check|cmd)/[\w/-]+)$`)
)

func TestEveryTestAndSourceFileThatIsNamedExists(t *testing.T) {
	tree := readTree(t)
	for name, code := range tree.currentCode() {
		for _, test := range testName.FindAllString(code, -1) {
			if !strings.Contains(tree.source, "func "+test) {
				t.Errorf("%s names %s, and there is no such test", name, test)
			}
		}
		// A page may leave out the folders that its reader is already in.
		ending := "/" + path.Clean(code)
		if sourcePath.MatchString(code) && !slices.ContainsFunc(tree.paths, func(p string) bool { return strings.HasSuffix("/"+p, ending) }) {
			t.Errorf("%s names %s, and there is no such file", name, code)
		}
	}
}

func TestTheKnownIssuesAndTheirTestsNameEachOther(t *testing.T) {
	named := regexp.MustCompile(`TestKnownIssue\w*`).FindAllString(read(t, "known-issues.md"), -1)
	var written []string
	for _, name := range readTree(t).paths {
		if !strings.HasSuffix(name, "_test.go") {
			continue
		}
		source := read(t, "../"+name)
		for _, match := range regexp.MustCompile(`(?m)^func (Test\w*)\(\w+ \*testing\.T\)`).FindAllStringSubmatch(source, -1) {
			test, tagged := match[1], regexp.MustCompile(`(?m)^//go:build .*\bknown\b`).MatchString(source)
			if tagged != strings.HasPrefix(test, "TestKnownIssue") {
				t.Errorf(`%s has %s: the tests behind the tag "known", and no others, are named TestKnownIssue...`, name, test)
			} else if tagged {
				written = append(written, test)
			}
		}
	}
	for _, test := range written {
		if !slices.Contains(named, test) {
			t.Errorf("known-issues.md does not name %s", test)
		}
	}
	for _, test := range named {
		if !slices.Contains(written, test) {
			t.Errorf("known-issues.md names %s, and there is no such test", test)
		}
	}
}

var (
	goFile   = regexp.MustCompile("`([\\w/]+\\.go)`")
	function = regexp.MustCompile("`(?:(\\w+)\\.)?(\\w+)\\(\\)`")
)

func TestEachFunctionOnAProposalsWayIsInAFileThatItsRowNames(t *testing.T) {
	found := 0
	for row := range strings.Lines(read(t, "architecture.md")) {
		var source string
		for _, file := range goFile.FindAllStringSubmatch(row, -1) {
			paths, _ := filepath.Glob("../internal/" + file[1]) // only a bad pattern is an error
			nested, _ := filepath.Glob("../internal/*/" + file[1])
			source += read(t, append(paths, nested...)...)
		}
		for _, name := range function.FindAllStringSubmatch(row, -1) {
			declaration := `\nfunc ` + name[2] + `\(`
			if receiver := name[1]; receiver != "" {
				declaration = `\nfunc \(\w+ \*?` + receiver + `\) ` + name[2] + `\(`
			}
			if found++; !regexp.MustCompile(declaration).MatchString(source) {
				t.Errorf("architecture.md names %s, and the files of its row have no such function", name[0])
			}
		}
	}
	if found == 0 {
		t.Error("architecture.md names no function")
	}
}

func read(t *testing.T, paths ...string) (text string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text += string(content)
	}
	return text
}

var (
	commandLine = regexp.MustCompile(`(?:^|until |&& |\| |go run \./cmd/)(?:\./)?verdict ((?:[a-z][a-z-]* ?){0,2})([^|&;#]*)`)
	flagName    = regexp.MustCompile(`(?:^|[\s\[])--([a-z][a-z-]*)`)
)

func TestEveryCommandAndFlagThatIsShownExists(t *testing.T) {
	tree, helps := readTree(t), map[string]string{}
	for name, code := range tree.currentCode() {
		for _, match := range commandLine.FindAllStringSubmatch(code, -1) {
			command := commandOf(strings.Fields(match[1]))
			if _, known := helps[command]; !known {
				helps[command] = help(t, command)
			}
			if !strings.Contains(helps[command], "Usage:\n  verdict "+command) {
				t.Errorf("%s shows %q, and there is no such command", name, match[0])
			}
			for _, flag := range flagName.FindAllStringSubmatch(match[2], -1) {
				if !strings.Contains(helps[command], " --"+flag[1]+" ") {
					t.Errorf("%s shows %q, and that command has no --%s", name, match[0], flag[1])
				}
			}
		}
		// Of a flag that stands alone, only the source can say whether something has it.
		if strings.HasPrefix(code, "--") {
			for _, flag := range flagName.FindAllStringSubmatch(code, -1) {
				if !strings.Contains(tree.source, `"`+flag[1]+`"`) {
					t.Errorf("%s names --%s, and nothing has that flag", name, flag[1])
				}
			}
		}
	}
}

// commandOf picks the command from the first words of a line. Only these have subcommands.
func commandOf(words []string) string {
	if len(words) > 1 && !slices.Contains([]string{"node", "home", "once", "chain", "leader"}, words[0]) && words[0]+" "+words[1] != "chaos judge" {
		words = words[:1]
	}
	if slices.Equal(words, []string{"help"}) {
		return ""
	}
	return strings.Join(words, " ")
}

func help(t *testing.T, command string) string {
	text, _ := exec.Command(localtest.Binary(t), append(strings.Fields(command), "--help")...).Output()
	return string(text)
}
