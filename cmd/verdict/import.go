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
Among lines for one slot, the first wins. It is safe to run again. It fails if
the export was cut short.

With TLS a win belongs to an identity, which an export gives as "owner". That is
never guessed. For lines without one, as from another system or a cluster without
TLS, give --identity or --plain-keys. For an older export, which has no header
and gives each key as IDENTITY:KEY, give --joined-keys.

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
	cmd.Flags().StringVar(&o.keys.Identity, "identity", "", "with TLS, the `NAME` of the identity that owns the keys of lines that name no owner")
	cmd.Flags().BoolVar(&o.keys.Plain, "plain-keys", false, "the keys of lines that name no owner have none, so any identity may retry them")
	cmd.Flags().BoolVar(&o.keys.Joined, "joined-keys", false, "the keys of lines that name no owner are IDENTITY:KEY, as in an export without a header")
	// These three say what only the operator knows, and gain no speed. Each is off because a wrong owner tells the
	// winner's retry that it lost. Give one when the import asks for it (journal/an-import-guesses-nothing.md).
	cmd.Flags().BoolVar(&o.keys.Verbatim, "verbatim-keys", false, "with TLS, accept owners that are no identity of this cluster")
	cmd.MarkFlagsMutuallyExclusive("identity", "plain-keys", "joined-keys")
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
	proposed := 0
	importer := admin.Importer{Send: send, Progress: func(line, decisions int, result admin.Imported) {
		proposed += decisions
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
	cmd.PrintErrf("Imported %d decisions.\n", proposed-conflicts)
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
