package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// newMark is a file that exists from just before the cluster file is written until the cluster has been founded. So a
// first start that was interrupted is finished by the next, and a cluster file that has outlived its data founds nothing.
func (c *Cluster) newMark() string { return c.File + ".unfounded" }

// HasLostAllData reports whether the cluster was founded, and no node's data directory is left. Its nodes would wait for ever.
func (c *Cluster) HasLostAllData() bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	return !exists(c.newMark()) && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return exists(n.Data) })
}

// OperatorState is the state directory of whoever founds the cluster. It is deleted with the cluster.
func (c *Cluster) OperatorState() string { return filepath.Join(filepath.Dir(c.File), "operator") }

// exitUsage is how a binary ends that lacks a command.
const exitUsage = 2

// Bootstrap runs "verdict bootstrap", if the cluster was laid out here and has not been founded yet.
func (c *Cluster) Bootstrap(ctx context.Context) error {
	if _, err := os.Stat(c.newMark()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, c.cfg.Binary, append([]string{"bootstrap", "--cluster", c.File}, c.Flags...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "VERDICT_CA=", "VERDICT_CREDENTIAL=", "VERDICT_CLUSTER="), &stderr // those are another cluster's
	cmd.Env = append(cmd.Env, "XDG_STATE_HOME="+c.OperatorState())
	err := spawn(cmd, nil)
	if err == nil {
		err = cmd.Wait()
	}
	// Comparisons and tests of upgrades start earlier releases, whose nodes form their groups unasked.
	if err != nil && cmd.ProcessState.ExitCode() != exitUsage {
		return fmt.Errorf("%s bootstrap: %w: %s", c.cfg.Binary, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return os.RemoveAll(c.newMark())
}
