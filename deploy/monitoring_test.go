// Package deploy tests the files for operators against real nodes.
package deploy

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

var (
	selector = regexp.MustCompile(`\b((?:verdict|process)_\w+)(?:\{(\w+)=~?"([^"]*)"\})?`)
	unquoted = strings.NewReplacer(`\"`, `"`)
)

// A query for a name or a label that does not exist is not an error to
// Prometheus: the alert would just never fire.
func TestEverySeriesThatIsAskedForExists(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	metrics := fetch(t, http.MethodGet, "http://"+cluster.Nodes[0].Addr+"/metrics")
	for _, file := range []string{"alerts.yaml", "dashboard.json"} {
		for _, m := range selector.FindAllStringSubmatch(unquoted.Replace(read(t, file)), -1) {
			name, label := m[1], m[2]
			for value := range strings.SplitSeq(m[3], "|") {
				series := `(?m)^` + name + `[ {]`
				if label != "" && label != "job" {
					series += `.*\b` + label + `="` + value + `"`
				}
				if !regexp.MustCompile(series).MatchString(metrics) {
					t.Errorf("%s asks for %s, and a node has nothing like %s", file, m[0], series)
				}
			}
		}
	}
}

func TestPrometheusFillsTheDashboardAndRaisesAlertsAsNodesDie(t *testing.T) {
	heavy.Skip(t)
	if _, err := exec.LookPath("prometheus"); err != nil || testing.Short() {
		t.Skip("needs prometheus on the PATH, and is not short")
	}
	cluster := localtest.Start(t, local.Config{Groups: 4})
	p := startPrometheus(t, cluster)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(read(t, "dashboard.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("no panels:", err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			p.await(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"), func(found []series) bool {
				return slices.ContainsFunc(found, func(s series) bool { return s.Value[1] != "NaN" })
			})
		}
	}

	p.awaitAlerts()
	localtest.Apply(t, cluster, "kill", 4)
	p.awaitAlerts("VerdictGroupsShort", "VerdictNodeDown")
	localtest.Apply(t, cluster, "kill", 3)
	p.awaitAlerts("VerdictGroupsShort", "VerdictNodeDown", "VerdictOneFailureFromStopping")
	for _, fault := range []string{"kill", "wipe", "start"} {
		localtest.Apply(t, cluster, fault, 2)
	}
	p.awaitAlerts("VerdictCatchUpStuck", "VerdictGroupsShort", "VerdictGroupsStopped", "VerdictNodeDown", "VerdictRefusing")
}

func TestTheOtherAlertsFireOnMadeUpSeries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool on the PATH")
	}
	const cases = "testdata/alerts_test.yaml"
	if out, err := exec.Command("promtool", "test", "rules", cases).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	tests := read(t, cases) + read(t, "monitoring_test.go")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, "alerts.yaml"), -1) {
		if !strings.Contains(tests, alert[1]) {
			t.Errorf("no test raises %s; add a case to %s", alert[1], cases)
		}
	}
}

type prometheus struct {
	t       *testing.T
	addr    string
	node    string // where to send requests meanwhile
	counter int
}

type series struct {
	Metric map[string]string
	Value  [2]any
}

// startPrometheus runs prometheus.yaml with the cluster's addresses, and faster.
func startPrometheus(t *testing.T, cluster *local.Cluster) *prometheus {
	port, err := local.Reserve(1)
	must(t, err)
	t.Cleanup(port.Release)
	rules, err := filepath.Abs("alerts.yaml")
	must(t, err)
	config := strings.NewReplacer("5s", "500ms", "alerts.yaml", rules,
		"a:7400, b:7400, c:7400, d:7400, e:7400", strings.Join(cluster.Endpoints(), ", ")).Replace(read(t, "prometheus.yaml"))
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=config", "--storage.tsdb.path=data", "--web.listen-address="+port.Addr(), "--log.level=error")
	cmd.Dir, cmd.Stderr = t.TempDir(), t.Output()
	must(t, os.WriteFile(filepath.Join(cmd.Dir, "config"), []byte(config), 0o644))
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return &prometheus{t: t, addr: port.Addr(), node: cluster.Nodes[0].Addr}
}

// await repeats a query, and keeps some traffic going, until the result is as wanted.
func (p *prometheus) await(query string, wanted func([]series) bool) {
	p.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var answer struct {
			Status string
			Data   struct{ Result []series }
		}
		text := fetch(p.t, http.MethodGet, "http://"+p.addr+"/api/v1/query?query="+url.QueryEscape(query))
		if json.Unmarshal([]byte(text), &answer) == nil && answer.Status == "success" && wanted(answer.Data.Result) {
			return
		}
		if time.Now().After(end) {
			p.t.Fatalf("%s gives %s", query, text)
		}
		p.counter++
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			fetch(p.t, method, fmt.Sprintf("http://%s/v1/slots/%d", p.node, p.counter))
		}
	}
}

// awaitAlerts waits until just these are pending or firing. Those about speed
// are left out, since they depend on the machine.
func (p *prometheus) awaitAlerts(want ...string) {
	p.t.Helper()
	p.await(`count by (alertname) (ALERTS{alertname!~"VerdictSlow.*"})`, func(found []series) bool {
		var got []string
		for _, s := range found {
			got = append(got, s.Metric["alertname"])
		}
		slices.Sort(got)
		return slices.Equal(got, want)
	})
}

// fetch returns the body of an answer, or why there is none.
func fetch(t *testing.T, method, target string) string {
	req, err := http.NewRequestWithContext(t.Context(), method, target, nil)
	must(t, err)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
