package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/process"
)

type exportOptions struct {
	endpoints
	prefix, output      string
	resume, skipStopped bool
}

func newExportCommand() *cobra.Command {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export [--prefix P] [--output FILE [--resume]] [--skip-stopped]",
		Short: "Write out every decision, as lines of JSON",
		Long: `Write out every decision, as lines of JSON with the slot, the value, the
winner's key and owner, and the time. A header comes first and a trailer last, by
which an import knows that it is whole. The cluster goes on deciding meanwhile.

An export holds every decision that a client was told before it began, and some
later ones. If a group stays unavailable it stops there, rather than leave a gap.
With --output, FILE appears only once it is complete. A link is followed, and a
named pipe or a device is written to like standard output.

Lines without a slot name the retired spans, the sealed prefixes and the
retention rules.

Exit codes:
  0  complete
  3  complete, but some slots were decided more than once: their lines hold every
     decision, and cannot be imported as they are
  4  incomplete, for a group or the cluster is unavailable`,
		Example: `  verdict export --prefix payment/ | jq -r 'select(.slot) | [.slot, .value] | @csv'
  verdict export --output decisions.jsonl`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	cmd.Flags().StringVar(&o.prefix, "prefix", "", "only the slots whose names begin with `P`")
	cmd.Flags().StringVarP(&o.output, "output", "o", "", "write to `FILE` instead of standard output")
	// --resume saves reading again what FILE already has. It is off since the result is then only as recent as the first start.
	// Give it after a long export was interrupted (journal/a-complete-export.md).
	cmd.Flags().BoolVar(&o.resume, "resume", false, "go on with an interrupted export to FILE; it is then complete as of the first start")
	// This saves the sound groups' decisions during an outage, and gains no speed. It is off because an export with gaps
	// is no backup. Give it when a group will stay stopped for long (journal/closing-the-books.md).
	cmd.Flags().BoolVar(&o.skipStopped, "skip-stopped", false, "go on past groups that are unavailable; it names them, marks the gaps in the export, and exits 4")
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

// resolveOutput leaves in o.output only a name that the finished export may be renamed to: a new one, or that of a
// regular file itself. Anything else is returned as a stream, which stays open until the process ends.
func (o *exportOptions) resolveOutput(cmd *cobra.Command) (stream io.Writer, err error) {
	if o.output == "" && o.resume {
		return nil, usagef("--resume needs the --output of the interrupted export")
	} else if o.output == "" {
		return cmd.OutOrStdout(), nil
	}
	if entry, err := os.Lstat(o.output); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || entry.Mode().IsRegular() {
		return nil, err
	}
	target, err := os.Stat(o.output)
	if err != nil {
		return nil, fmt.Errorf("%s is a link that leads to no file (%w): is its volume mounted? For the first export, give the file's own path", o.output, err)
	}
	stdout, _ := os.Stdout.Stat() // if that fails, no file is the same
	isStdout := os.SameFile(target, stdout)
	if target.Mode().IsRegular() && !isStdout {
		o.output, err = filepath.EvalSymlinks(o.output)
		return nil, err
	}
	path := o.output
	switch o.output = ""; {
	case o.resume:
		return nil, usagef("--resume needs a regular file, and %s is none", path)
	case isStdout:
		return cmd.OutOrStdout(), nil
	}
	return os.OpenFile(path, os.O_WRONLY, 0)
}

func (o *exportOptions) run(cmd *cobra.Command) error {
	stream, err := o.resolveOutput(cmd)
	if err != nil {
		return err
	}
	if o.output != "" && !o.resume {
		if err := admin.DiscardPartial(o.output); err != nil {
			return err
		}
	}
	cluster, err := o.admin()
	if err != nil {
		return err
	}
	layout, err := cluster.Map(cmd.Context())
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(process.Ballast())
	groups, meter := len(layout.Groups), newMeter(cmd)
	exporter := admin.Exporter{Map: layout, Prefix: o.prefix, Fetch: cluster.Export, Books: cluster.Books, Ahead: 4, Progress: func(at admin.Position) {
		meter.set(int64(at.Group), int64(groups), fmt.Sprintf("%d of %d groups, %d decisions", at.Group, groups, at.Written))
	}}
	var skipped []string
	if o.skipStopped {
		if exporter.Fetch, err = cluster.SparingStopped(cmd.Context()); err != nil {
			return err
		}
		exporter.Skip = func(group uint32, why error) {
			meter.clear()
			cmd.PrintErrf("Skipping group %d: %v\n", group, why)
			skipped = append(skipped, fmt.Sprint(group))
		}
	}
	var at admin.Position
	if o.output == "" {
		at, err = exporter.Export(cmd.Context(), at, stream)
	} else {
		at, err = exporter.ToFile(cmd.Context(), o.output, o.resume)
	}
	meter.clear()
	if err != nil {
		cmd.PrintErrf("The export is INCOMPLETE: it stopped in group %d of %d, after %d decisions.\n", at.Group, groups, at.Written)
		if o.output != "" {
			cmd.PrintErrln("Run the same command with --resume to go on from there.")
		}
		return err
	}
	cmd.PrintErrf("Exported %d decisions.\n", at.Written)
	if at.Beside != "" {
		cmd.PrintErrf("They are in %s. %s is unchanged, since it may hold what they lack.\n", at.Beside, o.output)
	}
	if at.Skipped > 0 {
		return exit(exitUnknown, fmt.Errorf("the export is INCOMPLETE: it lacks decisions of the groups %s", strings.Join(skipped, ", ")))
	} else if at.Conflicts > 0 {
		return exit(exitNo, fmt.Errorf("%d more slots have conflicting decisions; see 'verdict conflicts'", at.Conflicts))
	}
	return nil
}
