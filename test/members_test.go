package test

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// operator runs `verdict node` against the nodes that it knew at first.
type operator struct {
	*testing.T
	cluster   *local.Cluster
	endpoints []string
}

func (o operator) command(args ...string) *exec.Cmd {
	args = slices.Concat([]string{"node"}, args, []string{"--cluster-id", o.cluster.ID(), "--endpoints", strings.Join(o.endpoints, ","), "--timeout", "1m"})
	return exec.CommandContext(o.Context(), localtest.Binary(o), args...)
}

func (o operator) check(err error) {
	o.Helper()
	if failed, ok := err.(*exec.ExitError); ok {
		o.Fatalf("%v: %s", err, failed.Stderr)
	} else if err != nil {
		o.Fatal(err)
	}
}

func (o operator) run(args ...string) []byte {
	o.Helper()
	out, err := o.command(args...).Output()
	o.check(err)
	return out
}

// bringIn runs a command that ends in a new node, interrupts it when it asks
// for that node, and then does as it asked.
func (o operator) bringIn(args ...string) (repeat []string) {
	o.Helper()
	n, err := o.cluster.Add()
	o.check(err)
	args = append(args, n.Name+"="+n.Addr)
	cmd := o.command(args...)
	hints, _ := cmd.StderrPipe()
	o.check(cmd.Start())
	hint, _ := bufio.NewReader(hints).ReadString('\n')
	cmd.Process.Kill()
	cmd.Wait()
	if !strings.HasPrefix(hint, "Waiting for node "+n.Name) {
		o.Fatalf("it said %q", hint)
	}
	file := n.Data + ".yaml"
	o.check(os.WriteFile(file, o.run("map"), 0o644))
	n.Command[slices.Index(n.Command, o.cluster.File)] = file
	o.check(n.Start())
	return args
}

func TestMembersChangeUnderLoadAndNoAnswerDoes(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	o := operator{t, c.Cluster, c.Endpoints()}
	goClient, err := client.New(o.endpoints, client.WithCluster(c.ID()))
	o.check(err)
	defer goClient.Close()
	payments, err := workload.Parse([]byte(`{"nodes": 5, "phases": [{"seconds": 15, "rate": 200,
		"racers": {"1": 0.8, "3": 0.2}, "reads_per_slot": 2, "zipf": 1.2, "reproposals_per_slot": 0.2, "undecided_reads_per_slot": 0.1}]}`))
	o.check(err)
	reports := make(chan *load.Report, 1)
	go func() {
		targets := []load.Target{load.Client(goClient), persistent{c.targets[0]}, persistent{c.targets[1]}}
		policy := load.Policy{Patience: refusedWithin, Timeout: answeredWithin}
		report, _ := load.Run(t.Context(), load.Config{Workload: payments, Targets: targets, Policy: policy, ReadBack: true})
		reports <- report
	}()

	add := o.bringIn("add")
	c.do("kill", 5)
	c.do("start", 5)
	o.run(add...)

	c.do("kill", 4)
	o.run(o.bringIn("replace", "n4")...)
	c.do("start", 4)

	twin := o.command("remove", "n3")
	o.check(twin.Start())
	o.run("remove", "n3")
	o.check(twin.Wait())
	c.do("kill", 3, 2)

	report := <-reports
	if report == nil || report.Wrong.Count+report.Missed.Count > 0 || report.ReadBack.Slots == 0 || report.ReadBack.Unchanged != report.ReadBack.Slots {
		t.Fatal(report)
	}
	file := string(o.run("map"))
	terms := slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`/\d+"`).FindAllString(file, -1)))) // one for each change
	if len(terms) != 3 || strings.Contains(file, "learners:") || !strings.Contains(file, `removed: ["n4", "n3"]`) {
		t.Errorf("the map is\n%s", file)
	}
}

func TestNoVoterGivesUpItsSeatForNodesThatHaveJustFrozen(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startCluster(t)
	o := operator{t, c.Cluster, c.Endpoints()[:3]}
	absent, err := c.Add()
	o.check(err)
	o.run("add", absent.Name+"="+absent.Addr, "--detach")

	// The seats stay with their holders, whose links to these two still look well.
	c.do("pause", 3, 4)
	o.run("remove", absent.Name, "--detach")
	for i := range 200 {
		c.expect(0, proposal("slot/"+strconv.Itoa(i), "value"), http.StatusCreated, "value")
	}
}
