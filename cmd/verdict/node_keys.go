package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// newCopyKeysCommand is for the Helm chart, whose image has no shell. A subPath would also show a container only
// its own keys, but never a renewal or a revocation.
func newCopyKeysCommand() *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use:    "copy-keys FROM TO",
		Short:  "Copy one node's certificate and rights to where its container can see them",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			for said := ""; ; {
				err := copyKeys(args[0], args[1])
				if !follow {
					return err
				}
				if err == nil {
					said = ""
				} else if said != err.Error() {
					said = err.Error()
					cmd.PrintErrln("Cannot copy, and will try again:", said)
				}
				select {
				case <-cmd.Context().Done():
					return nil
				case <-time.After(500 * time.Millisecond):
				}
			}
		},
	}
	cmd.Flags().BoolVar(&follow, "follow", false, "go on, and copy each change")
	return cmd
}

// copyKeys replaces the files that differ, each at once. A node takes up a change only if its key and certificate
// fit, so it does not matter that they are replaced one by one.
func copyKeys(from, to string) (failures error) {
	for _, name := range []string{access.AccessFile, "ca.crt", "tls.key", "tls.crt"} {
		path := filepath.Join(to, name)
		content, err := os.ReadFile(filepath.Join(from, name))
		if old, missing := os.ReadFile(path); err == nil && (missing != nil || !bytes.Equal(old, content)) {
			draft := path + "." + rand.Text() // another container may be copying too
			if err = os.WriteFile(draft, content, 0o600); err == nil {
				err = os.Rename(draft, path)
			}
			if err != nil {
				_ = os.Remove(draft) // if there is one
			}
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
