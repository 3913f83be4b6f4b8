package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// started is a runner in a process group of its own. Its job says "begun" on standard error, which all the job's processes hold open.
type started struct {
	*exec.Cmd
	t      *testing.T
	stdout io.Reader
	stderr *bufio.Reader
}

// runners returns a way to start "verdict ARG... -- sh -c JOB" against a new cluster.
func runners(t *testing.T) (start func(t *testing.T, job string, args ...string) *started) {
	c := localtest.Start(t, local.Config{Nodes: 3})
	return func(t *testing.T, job string, args ...string) *started {
		s := &started{Cmd: exec.Command(localtest.Binary(t), append(args, "--", "sh", "-c", job)...), t: t}
		s.Dir, s.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
		s.Env = append(os.Environ(), "XDG_STATE_HOME="+s.Dir, "VERDICT_ENDPOINTS="+c.Nodes[0].Addr, "VERDICT_CLUSTER="+c.ID())
		pipe := func(to *io.Writer) *os.File {
			r, w, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { r.Close() })
			_, *to = r.SetReadDeadline(time.Now().Add(patience)), w
			return r
		}
		s.stdout, s.stderr = pipe(&s.Stdout), bufio.NewReader(pipe(&s.Stderr))
		if err := s.Start(); err != nil {
			t.Fatal(err)
		}
		_, _ = s.Stdout.(*os.File).Close(), s.Stderr.(*os.File).Close()
		t.Cleanup(func() { _ = s.Process.Kill() })
		return s
	}
}

func (s *started) hear(want string) *started {
	s.t.Helper()
	if line, err := s.stderr.ReadString('\n'); line != want+"\n" {
		s.t.Fatalf("got %q, %v; want %q", line, err, want)
	}
	return s
}

// end waits until neither the runner nor any process of its job is left.
func (s *started) end() (code int, stdout, stderr string) {
	s.t.Helper()
	out, outErr := io.ReadAll(s.stdout)
	said, saidErr := io.ReadAll(s.stderr)
	if outErr != nil || saidErr != nil {
		s.t.Fatalf("a process is still there: %v, %v, after %q", outErr, saidErr, said)
	}
	_ = s.Wait()
	return s.ProcessState.ExitCode(), string(out), string(said)
}

func TestRunners(t *testing.T) {
	t.Parallel()
	start := runners(t)
	// worker leaves its group and its session, outlives its parent, and ignores SIGTERM.
	const worker = `(setsid sh -c 'trap "" TERM; : > there; exec sleep 600' >/dev/null &); until test -e there; do sleep 0.02; done; echo begun >&2; `
	// The keeper of "once run" can leave the runner's group only after the command has started.
	const keeperHasLeft = `until test "$(cut -d' ' -f5 /proc/$PPID/stat)" = $PPID; do sleep 0.02; done; `
	const idle = "while :; do sleep 0.02; done"
	run := func(name string, story func(t *testing.T)) {
		t.Run(name, func(t *testing.T) { t.Parallel(); story(t) })
	}
	for _, kind := range []string{"once", "leader"} {
		run(kind+" leaves nothing when it is killed, alone or with its group", func(t *testing.T) {
			for _, sign := range []int{1, -1} {
				s := start(t, map[string]string{"once": keeperHasLeft}[kind]+worker+idle, kind, "run", fmt.Sprint("killed", sign)).hear("begun")
				_ = syscall.Kill(sign*s.Process.Pid, syscall.SIGKILL)
				s.end()
			}
		})
		run(kind+" leaves nothing when its keeper is killed", func(t *testing.T) {
			if code, _, said := start(t, worker+"kill -9 $PPID; "+idle, kind, "run", "keeper").end(); code != 137 {
				t.Error(code, said)
			}
		})
		run(kind+" leaves nothing when its command fails", func(t *testing.T) {
			if code, _, said := start(t, worker+"exit 7", kind, "run", "failed").end(); code != 7 {
				t.Error(code, said)
			}
		})
		run(kind+" passes each signal on once", func(t *testing.T) {
			job := `for s in INT HUP USR1 USR2; do trap "echo $s >&3" $s; done; trap "exit 0" TERM; exec 3>&2 2>/dev/null; echo begun >&3; ` + idle
			s := start(t, job, kind, "run", "signals").hear("begun")
			for name, signal := range map[string]syscall.Signal{"INT": syscall.SIGINT, "HUP": syscall.SIGHUP, "USR1": syscall.SIGUSR1, "USR2": syscall.SIGUSR2} {
				for _, sign := range []int{1, -1} {
					_ = syscall.Kill(sign*s.Process.Pid, signal)
					s.hear(name)
					time.Sleep(300 * time.Millisecond) // for a second copy, and so that the next is not taken for one
				}
			}
			_ = s.Process.Signal(syscall.SIGTERM)
			if code, _, said := s.end(); code != 0 || said != "" {
				t.Errorf("exit %d, after %q", code, said)
			}
		})
		run(kind+" passes on a signal for it and its children", func(t *testing.T) {
			s := start(t, "echo begun >&2; "+idle, kind, "run", "children").hear("begun")
			all, _ := procfs.AllProcs()
			children := slices.DeleteFunc(all, func(p procfs.Proc) bool { stat, _ := p.Stat(); return stat.PPID != s.Process.Pid })
			for _, p := range children { // all are listed first, as by pkill, since the runner adopts the orphans of each
				_ = syscall.Kill(p.PID, syscall.SIGTERM)
			}
			_ = s.Process.Signal(syscall.SIGTERM)
			s.end()
		})
		run(kind+" lets a signal stay ignored", func(t *testing.T) {
			inner := fmt.Sprintf(`trap "" INT; exec %s %s run inner -- sh -c 'kill -INT $$; echo alive'`, localtest.Binary(t), kind)
			if code, out, said := start(t, inner, kind, "run", "ignored").end(); code != 0 || out != "alive\n" {
				t.Error(code, out, said)
			}
		})
	}
	run("a job that is stopped with its runner has not failed for good", func(t *testing.T) {
		for i := range 10 {
			s := start(t, `trap "exit 1" TERM; echo begun >&2; sleep 600 & wait`, "once", "run", fmt.Sprint("stopped", i)).hear("begun")
			_ = syscall.Kill(-s.Process.Pid, syscall.SIGTERM)
			if _, _, said := s.end(); !strings.Contains(said, "Nothing is recorded") {
				t.Fatalf("try %d: %q", i, said)
			}
		}
	})
	run("a signal for the group reaches a command that has left it", func(t *testing.T) {
		s := start(t, `exec setsid sh -c "echo begun >&2; `+idle+`"`, "once", "run", "left").hear("begun")
		_ = syscall.Kill(-s.Process.Pid, syscall.SIGTERM)
		s.end()
	})
	run("a stopped process of the runner's group is left alone", func(t *testing.T) {
		inner := `sleep 600 & kill -STOP $!; ` + localtest.Binary(t) + ` once run beside -- sleep 0.2; kill -9 $!; echo alive`
		if code, out, said := start(t, "setsid -w sh -c '"+inner+"'", "once", "run", "session").end(); code != 0 || out != "alive\n" {
			t.Error(code, out, said)
		}
	})
	run("a job that succeeds may leave a process", func(t *testing.T) {
		s := start(t, `(until test -e go; do sleep 0.02; done; echo alive >&2) >/dev/null &`, "once", "run", "daemon")
		if err := s.Wait(); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(s.Dir+"/go", nil, 0o600); err != nil {
			t.Fatal(err)
		}
		s.hear("alive")
	})
	run("a slow reader gets all the output, and does not hold up the record", func(t *testing.T) {
		s := start(t, "seq 100000; echo begun >&2; exit 9", "once", "run", "slow").hear("begun")
		if code, _, said := start(t, "true", "once", "run", "slow").end(); code != 9 {
			t.Error(code, said)
		}
		if code, out, _ := s.end(); code != 9 || strings.Count(out, "\n") != 100000 {
			t.Errorf("exit %d, with %d lines", code, strings.Count(out, "\n"))
		}
	})
	run("a runner whose reader stalls can be stopped", func(t *testing.T) {
		s := start(t, "echo begun >&2; exec yes", "once", "run", "stalled").hear("begun")
		ended := make(chan struct{})
		go func() { _ = s.Wait(); close(ended) }()
		for giveUp := time.After(patience); ; {
			select {
			case <-ended:
				return
			case <-giveUp:
				t.Fatal("it still runs")
			case <-time.After(300 * time.Millisecond):
				_ = s.Process.Signal(syscall.SIGTERM)
			}
		}
	})
	run("a leader that waits for the terminal gives up its term", func(t *testing.T) {
		if code, _, said := start(t, "kill -TTIN $$", "leader", "run", "terminal").end(); code != exitError || !strings.Contains(said, "terminal") {
			t.Error(code, said)
		}
	})
}

func TestAStoredMessageCannotDriveATerminal(t *testing.T) {
	for text, want := range map[string]string{"declined: 5 €": "declined: 5 €", "no\x1b[2J\npaid": `"no\x1b[2J\npaid"`} {
		if got := printable(text); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
