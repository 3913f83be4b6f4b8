package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// stopPatience is how long a node may take to obey SIGTERM.
const stopPatience = 15 * time.Second

// Node is one node of a local cluster, across all its restarts. Its methods are
// safe for concurrent use, and do nothing if the node is already as asked.
type Node struct {
	Name       string
	Addr       string // where clients reach it
	PeerAddr   string // where other nodes reach it
	Data       string // its data directory
	CounterDir string // where it keeps the rollback counter that shows Data to be current; only a reboot removes it
	Log        string // the file to which each of its processes appends its output

	// These are read at each Start, and may be changed before it.
	Command []string
	Env     []string // adds to this process's environment
	Dir     string   // the working directory, if not this process's

	cores  []int // to which it is confined; nil for any
	ports  *Ports
	client access.Client

	mu      sync.Mutex
	process *process // the latest one; nil before the first Start
	paused  bool
}

type process struct {
	*os.Process
	exited chan struct{}
	err    error // how it ended; set before exited is closed
}

// StateVariable keeps the node's lasting counter out of the user's home. It goes with the rollback counter, so that a
// reboot here leaves a node as little to go by as a new machine has.
func (n *Node) StateVariable() string { return "XDG_STATE_HOME=" + n.stateDir() }

func (n *Node) stateDir() string {
	dir, _ := filepath.Abs(filepath.Join(n.CounterDir, "state")) // fails only without a working directory
	return dir
}

// Start starts the node's process and does not wait for it to be ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Env = slices.Concat(os.Environ(), []string{n.StateVariable()}, n.Env)
	cmd.Dir, cmd.Stdout, cmd.Stderr = n.Dir, log, log
	if err := spawn(cmd, n.cores); err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	p := &process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	n.process, n.paused = p, false
	return nil
}

// Stop sends SIGTERM and waits for the exit. It fails if that was not clean.
func (n *Node) Stop() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.running() {
		return nil
	}
	if err := errors.Join(n.signal(syscall.SIGTERM), n.signal(sigcont)); err != nil {
		return err
	}
	overdue := time.AfterFunc(stopPatience, func() { _ = n.signal(syscall.SIGKILL) })
	defer overdue.Stop()
	<-n.process.exited
	if n.process.err != nil {
		return fmt.Errorf("node %s did not stop cleanly: %w%s", n.Name, n.process.err, n.LogTail())
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit.
func (n *Node) Kill() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.running() {
		return nil
	}
	if err := n.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-n.process.exited
	return nil
}

// Wait waits until the node ends by itself, and returns its exit code. If patience runs out, it kills the node and returns -1.
func (n *Node) Wait(patience time.Duration) int {
	defer time.AfterFunc(patience, func() { _ = n.Kill() }).Stop()
	<-n.Exited()
	n.mu.Lock()
	defer n.mu.Unlock()
	if exit, ok := errors.AsType[*exec.ExitError](n.process.err); ok {
		return exit.ExitCode()
	}
	return 0
}

// Pause freezes the node. Its connections stay open and say nothing.
func (n *Node) Pause() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused = true
	err := n.signal(sigstop)
	if err == nil && n.running() {
		awaitStop(n.process.Pid)
	}
	return err
}

// Resume wakes a paused node.
func (n *Node) Resume() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused = false
	return n.signal(sigcont)
}

// Signal sends a signal, and does not wait for its effect.
func (n *Node) Signal(s syscall.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.signal(s)
}

func (n *Node) signal(s syscall.Signal) error {
	if !n.running() {
		return nil
	}
	if err := n.process.Signal(s); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal node %s: %w", n.Name, err)
	}
	return nil
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running()
}

func (n *Node) running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// PID returns the id of the node's process, or 0 if it has none.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.running() {
		return 0
	}
	return n.process.Pid
}

// Exited is closed once the node's present process has ended, and at once if
// it has none.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		none := make(chan struct{})
		close(none)
		return none
	}
	return n.process.exited
}

// Ready asks the node once whether it is ready, and returns why it is not.
func (n *Node) Ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	resp, err := n.client.Do(ctx, http.MethodGet, n.Addr, "/readyz", nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(reason))
	}
	return nil
}

// WaitReady waits until the node is ready, has exited, or ctx ends.
func (n *Node) WaitReady(ctx context.Context) error {
	exited := n.Exited()
	var why error
	for pause := 10 * time.Millisecond; ; pause = min(pause*5/4, time.Second) {
		err := n.Ready(ctx)
		if err == nil {
			return nil
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		select {
		case <-exited:
			return fmt.Errorf("node %s is not running%s", n.Name, n.LogTail())
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w%s", n.Name, why, n.LogTail())
		case <-time.After(pause):
		}
	}
}

// LogTail returns the end of the node's log, worded to end an error message.
func (n *Node) LogTail() string {
	const lines = 30
	log, _ := os.ReadFile(n.Log)
	all := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	tail := bytes.Join(all[max(0, len(all)-lines):], []byte("\n  "))
	return fmt.Sprintf("; %s ends:\n  %s", n.Log, tail)
}
