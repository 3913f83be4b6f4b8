package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
)

type importOptions struct {
	endpoints
	skip int
	keys admin.Keys
}

func newImportCommand() *cobra.Command {
	var o importOptions
	cmd := &cobra.Command{
		Use:   "import [--identity NAME] [--skip LINES] FILE",
		Short: "Load an export into a cluster, overwriting nothing",
		Long: `Load an export into a cluster, from FILE or, for -, from standard input.

Each line is proposed with its key and time, so a winner's retry wins here too.
A slot that has decided something else keeps that, and its name is printed.
It is safe to run again.

With TLS a win belongs to an identity, and a key is stored as IDENTITY:KEY. A line
whose key does not begin with one of the cluster's identities is refused. For lines
from another system, or from a cluster without TLS, name their owner with --identity.

An export lacks what was decided after it began. A cluster restored from one
will decide those slots a second time: see docs/backup.md before letting clients in.

Exit codes:
  0  every slot is decided as in FILE
  3  but for the conflicts that were printed
  4  incomplete, for a group or the cluster is unavailable`,
		Example: `  verdict import decisions.jsonl > conflicts.txt`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	cmd.Flags().IntVar(&o.skip, "skip", 0, "leave out this many `LINES`, as an interrupted import advises; they are not checked")
	cmd.Flags().StringVar(&o.keys.Identity, "identity", "", "with TLS, the `NAME` of the identity that will retry these keys, which do not yet begin with it")
	// --verbatim-keys lets in the wins of identities that are gone for good, and is only for those. It is off since a key
	// without its identity tells the winner's retry that it lost. There is no gain to measure, and no journal entry on the flag;
	// journal/who-may-decide.md explains the keys.
	cmd.Flags().BoolVar(&o.keys.Verbatim, "verbatim-keys", false, "with TLS, accept keys that begin with no identity of this cluster")
	cmd.MarkFlagsMutuallyExclusive("identity", "verbatim-keys")
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

func (o *importOptions) run(cmd *cobra.Command, path string) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	cluster, err := o.admin()
	if err != nil {
		return err
	}
	conflicts, meter, hadMajority := 0, newMeter(cmd), false
	send := func(ctx context.Context, batch []byte) (admin.Imported, error) {
		if !hadMajority { // a node that is left over from the exported cluster would confirm every line by itself
			layout, err := cluster.CurrentMap(ctx)
			if err != nil {
				return admin.Imported{}, err
			}
			cluster.Cluster, hadMajority = layout.Cluster.String(), true
		}
		return cluster.Import(ctx, batch, o.keys)
	}
	clean := o.skip // lines before the first batch with a conflict: a run that skipped more could exit 0
	importer := admin.Importer{Send: send, Progress: func(line int, result admin.Imported) {
		for _, slot := range result.Conflicts {
			meter.clear()
			fmt.Fprintln(cmd.OutOrStdout(), slot)
			conflicts++
		}
		if conflicts == 0 {
			clean = line
		}
		read, size := extent(file)
		meter.set(read, size, fmt.Sprintf("%d lines, %d conflicts", line, conflicts))
	}}
	done, err := importer.Import(cmd.Context(), file, o.skip)
	meter.clear()
	if err != nil {
		cmd.PrintErrf("The import is INCOMPLETE, with %d conflicts so far. To go on, run it again with --skip %d.\n", conflicts, min(done, clean))
		return err
	}
	cmd.PrintErrf("Imported %d decisions.\n", max(0, done-o.skip)-conflicts)
	if conflicts > 0 {
		return exit(exitNo, fmt.Errorf("%d slots had decided something else, and keep it; 'verdict inspect SLOT' shows what", conflicts))
	}
	return nil
}

// extent returns how much of a file has been read, and its size. A pipe has neither.
func extent(file *os.File) (read, size int64) {
	read, _ = file.Seek(0, io.SeekCurrent)
	if info, err := file.Stat(); err == nil {
		size = info.Size()
	}
	return read, max(size, read, 1)
}
