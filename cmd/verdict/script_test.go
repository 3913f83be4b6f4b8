package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// TestScripts runs the stories in testdata/script against the real binary.
// Besides testscript's own commands, they have:
//
//	exits CODE ARG...    run verdict, and require that exit code
//	until CODE ARG...    run verdict again and again, until it has that exit code
//	cluster N [tls]      start N nodes in place of any others, and set VERDICT_ENDPOINTS, VERDICT_CLUSTER and ADDR0, ADDR1...
//	                     with for-restore, as by that flag of init
//	fault VERB NODE...   do to numbered nodes what local.Cluster.Apply does
//	ready NODE...        wait until those nodes are ready
//	partial OUTPUT FILE  make it seem that the interrupted export to OUTPUT had written FILE
//	expand FILE...       replace the variables in some files
//	recovered FILE       give the nodes and the commands the new cluster file
func TestScripts(t *testing.T) {
	binary := localtest.Binary(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("XDG_STATE_HOME", t.TempDir())
			env.Values[storyKey{}] = &story{binary: binary}
			return nil
		},
		Condition: func(name string) (bool, error) {
			if name != "heavy" {
				return false, fmt.Errorf("there is no condition %q", name)
			}
			return heavy.On, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":     command((*story).exits),
			"until":     command((*story).until),
			"cluster":   command((*story).startCluster),
			"fault":     command((*story).fault),
			"ready":     command((*story).ready),
			"recovered": command((*story).recovered),
			"expand":    command((*story).expand),
			"unversion": command((*story).unversion),
			"partial":   command((*story).partial),
		},
	})
}

// story is the state of one script.
type story struct {
	binary  string
	cluster *local.Cluster
}

type storyKey struct{}

func command(run func(*story, *testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, negated bool, args []string) {
		if negated || len(args) == 0 {
			ts.Fatalf("this command takes arguments, and no !")
		}
		run(ts.Value(storyKey{}).(*story), ts, args)
	}
}

func (*story) expand(ts *testscript.TestScript, files []string) {
	for _, file := range files {
		ts.Check(os.WriteFile(ts.MkAbs(file), []byte(os.Expand(ts.ReadFile(file), ts.Getenv)), 0o600))
	}
}

func (s *story) exits(ts *testscript.TestScript, args []string) { s.run(ts, args, time.Now()) }

func (s *story) until(ts *testscript.TestScript, args []string) {
	s.run(ts, args, time.Now().Add(patience))
}

func (s *story) run(ts *testscript.TestScript, args []string, retryUntil time.Time) {
	// Each try starts a process, which takes 20 ms of processor, so the pauses grow.
	for pause := 50 * time.Millisecond; ; pause = min(pause*3/2, 400*time.Millisecond) {
		code := 0
		switch err := ts.Exec(s.binary, args[1:]...).(type) {
		case interface{ ExitCode() int }:
			code = err.ExitCode()
		default:
			ts.Check(err)
		}
		if strconv.Itoa(code) == args[0] {
			return
		}
		if time.Now().After(retryUntil) {
			ts.Fatalf("exit code %d, want %s", code, args[0])
		}
		time.Sleep(pause)
	}
}

func (s *story) startCluster(ts *testscript.TestScript, args []string) {
	dir := ts.MkAbs("cluster")
	if s.cluster != nil {
		s.cluster.Close()
		ts.Check(os.RemoveAll(dir))
	}
	cluster, err := local.New(local.Config{Binary: s.binary, Dir: dir, Nodes: numbers(ts, args[:1])[0], Groups: 8, TLS: slices.Contains(args, "tls"), ForRestore: slices.Contains(args, "for-restore")})
	ts.Check(err)
	ts.Defer(cluster.Close)
	s.cluster = cluster
	ts.Check(patiently(cluster.Start))
	ts.Setenv("VERDICT_ENDPOINTS", strings.Join(cluster.Endpoints(), ","))
	ts.Setenv("VERDICT_CLUSTER", cluster.ID())
	for i, address := range cluster.Endpoints() {
		ts.Setenv("ADDR"+strconv.Itoa(i), address)
	}
}

func (s *story) fault(ts *testscript.TestScript, args []string) {
	ts.Check(s.cluster.Apply(args[0], numbers(ts, args[1:])...))
}

func (s *story) ready(ts *testscript.TestScript, args []string) {
	for _, i := range numbers(ts, args) {
		ts.Check(patiently(s.cluster.Nodes[i].WaitReady))
	}
}

func (*story) recovered(ts *testscript.TestScript, args []string) {
	layout, err := topology.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs("cluster/cluster.yaml"), layout.Marshal(), 0o600))
	ts.Setenv("VERDICT_CLUSTER", layout.Cluster.String())
}

func numbers(ts *testscript.TestScript, args []string) (all []int) {
	for _, arg := range args {
		n, err := strconv.Atoi(arg)
		ts.Check(err)
		all = append(all, n)
	}
	return all
}

// patience bounds what should be quick, on a machine that may be very busy.
const patience = time.Minute

func patiently(wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return wait(ctx)
}

func (*story) partial(ts *testscript.TestScript, args []string) {
	found, err := filepath.Glob(ts.MkAbs(args[0] + ".*.partial"))
	if err != nil || len(found) != 1 {
		ts.Fatalf("want one partial file, got %v, %v", found, err)
	}
	ts.Check(os.WriteFile(found[0], []byte(ts.ReadFile(args[1])), 0o600))
}

// unversion takes the version and the checksum out of cluster files.
func (*story) unversion(ts *testscript.TestScript, files []string) {
	for _, file := range files {
		rest := regexp.MustCompile(`(?m)^(version|checksum): .*$`).ReplaceAllString(ts.ReadFile(file), "")
		ts.Check(os.WriteFile(ts.MkAbs(file), []byte(rest), 0o600))
	}
}
