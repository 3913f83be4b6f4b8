package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin/admintest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/server/statuspage"
)

func TestAnOperatorWatchesANodeDie(t *testing.T) {
	heavy.Skip(t)
	page := newBrowser(t)
	cluster := localtest.Start(t, local.Config{Groups: 20})
	c, err := client.New(cluster.Endpoints(), client.WithCluster(cluster.ID()))
	mustSucceed(t, err)
	defer c.Close()
	_, err = c.Propose(t.Context(), "batch/42 #?", []byte("<img src=x>"), client.WithKey("worker-7"))
	mustSucceed(t, err)
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			_, _ = c.Propose(t.Context(), fmt.Sprint("traffic/", i), nil)
			time.Sleep(10 * time.Millisecond)
		}
	}()

	page.do(chromedp.Navigate("http://" + cluster.Nodes[0].Addr + "/status"))
	page.shows("#summary", "^All is well")
	page.shows("#rate", "^[1-9]")
	page.shows("#wait", " ms$")

	localtest.Apply(t, cluster, "kill", 3)
	page.shows("#nodes-up, #groups-note", `^4 of 5\|20 short$`)
	page.shows("#nodes td:nth-child(3)", `^up\|up\|up\|down\|up$`)
	page.shows("#summary", " Node n3 is down.$")
	page.paints("down", 20)

	page.do(chromedp.SendKeys("#slot", "batch/42 #?"+kb.Enter))
	page.shows("#decision dd", `^<img src=x>\|worker-7\|20\d\d-`)
	page.shows("#holdings td:last-child", "unknown: it does not answer")
	page.awaits(`String(performance.getEntriesByType("resource").filter(r => !r.name.startsWith(location.origin + "/v1/")).length)`, "^0$")
	page.photograph()

	localtest.Apply(t, cluster, "kill", 0)
	page.shows("#summary", "gives no overview")
}

func TestAThousandNodesStayReadable(t *testing.T) {
	page := newBrowser(t)
	cluster := admintest.New(t, 1000, 200)
	for _, seat := range cluster.Map.Groups[130][:2] {
		delete(cluster.Reports, seat.Node)
	}
	cluster.Edit(cluster.Map.Groups[17][3].Node, func(s *diagnosis.ReplicaStatus) { s.State, s.Records = diagnosis.Behind, admintest.Records/2 })

	page.do(chromedp.Navigate(serve(t, cluster)))
	page.shows("#summary", "one more failure would stop 1 of 200 groups")
	page.shows("#nodes td:nth-child(3)", `^((down|catching up 50%)\|){3}up`)
	page.shows("#more", "^and 988 more")
	page.paints("voting", 997)
	page.paints("down", 2)
	page.awaits(`String(document.body.scrollHeight < 1200 && document.querySelector("path.fragile").getBBox().width >= 8)`, "true")
	page.photograph()

	page.click("path.fragile")
	page.shows("#pointed", "^Group 130, 3 voting")
	page.shows("#nodes td:nth-child(8)", `^((–|no)\|?){5}$`)
}

func TestOnlyAValidTokenOpensThePage(t *testing.T) {
	heavy.Skip(t)
	page := newBrowser(t)
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4, TLS: true})
	page.do(chromedp.Navigate("https://" + cluster.Nodes[0].Addr + "/status#slot=owner"))
	page.shows("#summary, #advice", `^Sign in.*\|$`)
	page.photograph()

	page.do(chromedp.SendKeys("#token", "a guess"+kb.Enter))
	page.shows("#advice", "^That one was refused")
	page.awaits(`String(document.getElementById("live").hidden)`, "true")

	page.do(chromedp.SendKeys("#token", cluster.Client.Token()+kb.Enter))
	page.shows("#summary", "^All is well")
	page.shows("#holdings td:last-child", `^no vote\|no vote\|no vote$`)
	page.do(chromedp.Reload())
	page.shows("#summary", "^All is well")
	page.awaits(`String(document.getElementById("login").hidden)`, "true")
}

// serve returns the address of the page of a made-up cluster.
func serve(t *testing.T, cluster *admintest.Cluster) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/status", statuspage.Serve)
	mux.HandleFunc("/v1/overview", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(cluster.Overview())
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/status"
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	chromium, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on the PATH, and is not short")
	}
	const patience = 3 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	ctx, stop := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium),
		chromedp.Flag("disable-component-update", true), chromedp.IgnoreCertErrors, chromedp.WindowSize(1200, 900), chromedp.WSURLReadTimeout(patience))...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	mustSucceed(b.t, chromedp.Do(b.ctx, actions...))
}

// awaits waits until a script's result matches a pattern.
func (b browser) awaits(script, pattern string) {
	b.t.Helper()
	for last := ""; !regexp.MustCompile(pattern).MatchString(last); time.Sleep(20 * time.Millisecond) {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
		if err != nil {
			b.t.Fatalf("%s\nwas %q, want %s: %v", script, last, pattern, err)
		}
		last = got
	}
}

// shows matches the texts of the elements that a selector picks, joined by "|".
func (b browser) shows(selector, pattern string) {
	b.t.Helper()
	b.awaits(fmt.Sprintf(`Array.from(document.querySelectorAll(%q), e => e.innerText).join("|")`, selector), pattern)
}

// paints counts the map's cells of one colour.
func (b browser) paints(colour string, cells int) {
	b.t.Helper()
	b.awaits(fmt.Sprintf(`String(document.querySelector("path.%s")?.getAttribute("d").match(/M/g).length)`, colour), fmt.Sprintf("^%d$", cells))
}

// click moves the mouse to the middle of an element, and clicks.
func (b browser) click(selector string) {
	b.t.Helper()
	box, err := chromedp.Run(b.ctx, chromedp.Evaluate[map[string]float64](fmt.Sprintf(`document.querySelector(%q).getBoundingClientRect().toJSON()`, selector)))
	mustSucceed(b.t, err)
	x, y := box["x"]+box["width"]/2, box["y"]+box["height"]/2
	b.do(chromedp.MouseEvent("mouseMoved", x, y), chromedp.MouseClickXY(x, y))
}

// photograph leaves a picture for whoever runs go test -artifacts.
func (b browser) photograph() {
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	mustSucceed(b.t, err)
	mustSucceed(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), "page.png"), picture, 0o644))
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
