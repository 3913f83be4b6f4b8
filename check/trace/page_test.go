package trace_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
)

func TestAReaderWalksThroughThePageInABrowser(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock.trace")
	if err := lockTrace(t).Save(toy.Locks(false), path); err != nil {
		t.Fatal(err)
	}
	page := open(t, path+".html")

	page.shows("h1", "Broken promise: exclusion")
	page.shows("#explanation", "two clients hold the lock")
	page.shows("#lanes span", "server|ann|bob")
	page.shows("#position", "After step 7 of 7")
	page.shows("#diagram text", "ask|lock|crash|granted|ask|lock|granted")
	page.evaluates(`String(document.querySelectorAll("#diagram .arrow").length)`, "4")
	page.evaluates(`String(performance.getEntriesByType("resource").length)`, "0")

	page.do(chromedp.Click("#first"))
	page.shows("#position", "Before the first of 7 steps")
	page.shows("#states ins", "")

	page.do(chromedp.Click("#next"), chromedp.KeyEvent(kb.ArrowRight))
	page.shows("#steps .current div", "server gets from ann: lock </script>|sends to ann: granted")
	page.shows("#states .current > *", "role: server|holder: 0|holder: 1")

	page.do(chromedp.Click("#steps li:nth-child(3)"))
	page.shows("#position", "After step 3 of 7")
	page.shows("#states del", "holder: 1")
	page.shows("#states ins", "holder: 0")
}

func TestThePageExplainsNotationWhereItAppears(t *testing.T) {
	system := toy.Locks(false)
	system.Glossary = []check.Term{{Pattern: `holder: (\d)`, Meaning: "client $1 has the lock"}, {Pattern: `holder`, Meaning: "hidden"}}
	path := filepath.Join(t.TempDir(), "lock.trace")
	if err := lockTrace(t).Save(system, path); err != nil {
		t.Fatal(err)
	}
	page := open(t, path+".html")
	page.do(chromedp.Click("#steps li:nth-child(2)"))
	page.evaluates(`document.querySelector("#states ins abbr").title`, "client 1 has the lock")
	page.shows("#states dl > *", "holder: 0|client 0 has the lock|holder: 1|client 1 has the lock")
}

func TestThePageOfFixedCodeSaysSo(t *testing.T) {
	result, err := lockTrace(t).Replay(toy.Locks(true))
	path := filepath.Join(t.TempDir(), "fixed.html")
	if err != nil || result.SavePage(path) != nil {
		t.Fatal("no page:", err)
	}
	page := open(t, path)
	page.shows("h1", "No promise is broken")
	page.shows("#position", "After step 6 of 6")
	page.shows("#steps .violation", "")
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, path string) browser {
	chromium, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on the PATH, and is not short")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromium), chromedp.NoSandbox, chromedp.WindowSize(1280, 800), chromedp.WSURLReadTimeout(2*time.Minute))
	ctx, stop := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := browser{t, ctx}
	b.do(chromedp.Navigate("file://" + path))
	return b
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) evaluates(script, want string) {
	b.t.Helper()
	if got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script)); err != nil || got != want {
		b.t.Errorf("%s\n got %q, %v\nwant %q", script, got, err, want)
	}
}

// shows compares the texts of all the elements that the selector picks.
func (b browser) shows(selector, want string) {
	b.t.Helper()
	b.evaluates(`[...document.querySelectorAll("`+selector+`")].map(e => e.textContent).join("|")`, want)
}
