//go:build unix

package job

import (
	"io"
	"os"
	"os/exec"
	"syscall"
)

// Go does not say whether a signal was sent to one process or to many. A witness shows that: it is a process that nobody would single out,
// and that dies of any signal which reaches the command by way of its group or its service. Once the signal is pending, it cannot answer.
//
// It is a subshell, since a script may signal the runner with its children, and not the command. The shell above it says what the signal was.
// Without a shell there is no witness, and the command is passed every signal.
type witness struct {
	shell    *exec.Cmd
	question io.WriteCloser
	answer   io.Reader
}

// startWitness keeps it out of the runner's process group if the command is.
func startWitness(ownGroup bool) *witness {
	w := &witness{shell: exec.Command("/bin/sh", "-c", "ulimit -c 0; (while read -r _; do echo; done); exit")}
	w.shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup}
	var err error
	if w.question, err = w.shell.StdinPipe(); err == nil {
		w.answer, err = w.shell.StdoutPipe()
	}
	if err != nil || w.shell.Start() != nil {
		return nil
	}
	w.hasDied() // which waits until there is a subshell
	return w
}

func (w *witness) hasDied() bool {
	if w == nil {
		return false
	}
	line := []byte{'\n'}
	_, _ = w.question.Write(line) // the read fails too
	_, err := w.answer.Read(line)
	return err != nil
}

// dismiss returns the signal of which it has died, or nil.
func (w *witness) dismiss() os.Signal {
	if w == nil {
		return nil
	}
	_, _ = w.question.Close(), w.shell.Wait() // its state says how it has ended
	if status := w.shell.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return status.Signal()
	}
	return nil
}
