package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/retention"
)

type importOptions struct {
	endpoints
	yes, dryRun, verbatimText bool
	count                     int
	keys                      admin.Keys
	wider                     admin.Wider
	undated                   admin.UndatedNames
}

func newImportCommand() *cobra.Command {
	var o importOptions
	cmd := &cobra.Command{
		Use:   "import [--dry-run] [--identity NAME] FILE...",
		Short: "Load an export into a cluster, overwriting nothing",
		Long: `Load an export into a cluster, from each FILE or, for -, from standard input.

All the input is checked before anything is changed. It is refused if a line is
bad, two lines give one slot different decisions, or an export was cut short.
A pipe must carry a whole export, or come with --count, since its writer may die.
Input of over 8 MiB is copied to TMPDIR meanwhile, and needs room there.

Each line is proposed with its key and time, so a winner's retry wins here too.
A slot that has decided something else keeps that, and its name is printed. So
are the later claims and releases in that slot's log of once, which are left out.
It is safe to run again.

With TLS a win belongs to an identity, which an export gives as "owner". That is
never guessed. For lines without one, as from another system or a cluster without
TLS, give --identity or --plain-keys. For an export of a cluster with TLS and disk
format 4, which gives each key as IDENTITY:KEY, give --joined-keys.

A slot that is retired here stays retired. What the export gives as retired is
retired here too; if this cluster holds slots there, that needs --yes. The export's
seals are applied last, and its retention rules are left paused. An export of a
prefix that ends inside a date, such as batch/2025-0, may hold a retirement that
reaches beyond that prefix. The import then asks for --wider-retirements.

An export lacks what was decided after it began. A cluster restored from one
will decide those slots a second time: see docs/backup.md before letting clients in.

Exit codes:
  0  every slot is decided as in FILE, or retired
  3  but for the conflicts that were printed, or decisions that an earlier import shut out
  4  incomplete, for a group or the cluster is unavailable`,
		Example: `  verdict import decisions.jsonl > conflicts.txt`,
		Args:    cobra.MinimumNArgs(1),
		RunE:    o.run,
	}
	// A count of lines cannot show that they are the lines of the earlier run, or that the cluster still holds them.
	cmd.Flags().Int("skip", 0, "")
	_ = cmd.Flags().MarkDeprecated("skip", "and has no effect: every line is checked against the cluster") // the flag exists
	cmd.Flags().BoolVar(&o.dryRun, "dry-run", false, "check the input, and change nothing; this does not look for conflicts with the cluster's decisions")
	// --count gains no speed, and has no default since only the source of the rows can count them. Give it when the import asks (journal/an-import-checks-first.md).
	cmd.Flags().IntVar(&o.count, "count", 0, "refuse the input unless it has `N` decisions in all; needed for a pipe that carries no export")
	// --verbatim-text accepts text that may have been changed by the database which printed it. It is off since such text would be
	// decided for ever. Give it if the import asks, and the text is right (journal/an-import-checks-first.md).
	cmd.Flags().BoolVar(&o.verbatimText, "verbatim-text", false, "accept text that COPY may have doubled, or that looks padded by char(n) or like bytea in hex")
	cmd.Flags().StringVar(&o.keys.Identity, "identity", "", "with TLS, the `NAME` of the identity that owns the keys of lines that name no owner")
	cmd.Flags().BoolVar(&o.keys.Plain, "plain-keys", false, "the keys of lines that name no owner have none, so any identity may retry them")
	cmd.Flags().BoolVar(&o.keys.Joined, "joined-keys", false, "the keys of lines that name no owner are IDENTITY:KEY, as in an export of disk format 4")
	// These three say what only the operator knows, and gain no speed. Each is off because a wrong owner tells the
	// winner's retry that it lost. Give one when the import asks for it (journal/an-import-guesses-nothing.md).
	cmd.Flags().BoolVar(&o.keys.Verbatim, "verbatim-keys", false, "with TLS, accept owners that are no identity of this cluster")
	// --yes lets an import go on past a retirement that covers slots here. It is off since the wrong file would delete them for
	// good. Give it once you have read what the import names (journal/closing-the-books.md).
	cmd.Flags().BoolVar(&o.yes, "yes", false, "retire what FILE gives as retired, even if that deletes slots of this cluster")
	// --wider-retirements lets an import pass a watermark that covers more than the export. It has no default since "apply"
	// deletes other slots, and "skip" lets retired ones be won again. Give it when asked (journal/a-second-reading-of-sealing.md).
	cmd.Flags().StringVar((*string)(&o.wider), "wider-retirements", "", "`apply|skip` a retirement that reaches beyond the exported prefix, or close one of release 0.2.0")
	addUndatedFlag(cmd, &o.undated)
	cmd.MarkFlagsMutuallyExclusive("identity", "plain-keys", "joined-keys")
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

// addUndatedFlag adds --undated-names. It has no default, since "keep" may bring deleted decisions back, and "retire" deletes live ones.
// Give it when the command asks (journal/half-done-steps-are-refused.md).
func addUndatedFlag(cmd *cobra.Command, choice *admin.UndatedNames) {
	cmd.Flags().Var(choice, "undated-names", "if the command asks: what to do with names such as 2027/01/ID under a retention step of release 0.2.0")
}

func (o *importOptions) run(cmd *cobra.Command, paths []string) error {
	if o.wider != "" && o.wider != admin.ApplyWider && o.wider != admin.SkipWider && o.wider != admin.CloseWider {
		return usagef("--wider-retirements is apply, skip or close, and not %q", o.wider)
	}
	meter := newMeter(cmd)
	var inputs []admin.Input
	for _, path := range paths {
		file, name := os.Stdin, "standard input"
		if path != "-" {
			var err error
			if file, err = os.Open(path); err != nil {
				return err
			}
			defer file.Close()
			name = path
		}
		info, err := file.Stat()
		if err != nil {
			return err
		}
		inputs = append(inputs, admin.Input{Name: name, Reader: &meteredFile{file: file, meter: meter, size: info.Size()}, Stream: !info.Mode().IsRegular()})
	}
	var count *int
	if cmd.Flags().Changed("count") {
		count = &o.count
	}
	cluster, err := o.admin()
	if err != nil {
		return err
	}
	var checked *admin.Checked
	var rules atomic.Int32
	proposed, conflicts, retired := 0, 0, 0
	shut := shutOut{cluster: cluster, keys: o.keys}
	checked, err = o.check(cmd.Context(), cluster, inputs, admin.Importer{
		Count: count,
		Send:  shut.send,
		Held:  cluster.Held,
		Apply: func(ctx context.Context, note admin.Note) error {
			if shut.note(note); note.Retention != nil {
				rules.Add(1)
			}
			return o.applyNote(ctx, cluster, note)
		},
		Progress: func(line, decisions int, result admin.Imported) {
			proposed, retired = proposed+decisions, retired+result.Retired
			for _, slot := range result.Conflicts {
				meter.clear()
				fmt.Fprintln(cmd.OutOrStdout(), slot)
				conflicts++
			}
			meter.set(int64(line), int64(checked.Lines), fmt.Sprintf("%d lines, %d conflicts", line, conflicts))
		},
	})
	if meter.clear(); err != nil {
		cmd.PrintErrln("The import is INCOMPLETE: nothing was changed. Put right what follows, and run it again with the whole file.")
		return err
	}
	defer checked.Close()
	if o.dryRun {
		cmd.PrintErrf("The input has %d decisions, and passes the checks. Nothing was changed.\n", checked.Decisions)
		return nil
	}
	_, err = checked.Load(cmd.Context())
	if meter.clear(); err != nil {
		cmd.PrintErrf("The import is INCOMPLETE, with %d conflicts so far. Put right what follows, and run it again with the whole file.\n", conflicts)
		return err
	}
	cmd.PrintErrf("Imported %d decisions.\n%v", proposed-conflicts-retired, checked.Late)
	lost := shut.count()
	if o.undated == admin.RetireUndated {
		lost = 0
	}
	if retired -= lost; retired > 0 {
		cmd.PrintErrf("%d more are of retired slots, which stay retired.\n", retired)
	}
	if checked.LeftOut > 0 {
		cmd.PrintErrf("%d of the printed slots were left out, since they follow a conflict in a log of once.\n", checked.LeftOut)
	}
	if rules.Load() > 0 {
		cmd.PrintErrln("Retention rules that this cluster lacked are PAUSED: 'verdict books' lists them, and 'verdict retention set' starts one.")
	}
	if lost > 0 {
		return exit(exitNo, fmt.Errorf("%d decisions were NOT imported, apart from %d conflicts: their names have no date, and an earlier import of a retention step "+
			"of release 0.2.0 has closed them here. To keep them, import one export of the rule's whole prefix into a new cluster", lost, conflicts))
	}
	if conflicts > 0 {
		return exit(exitNo, fmt.Errorf("%d slots had decided something else or were sealed, and stay so; 'verdict inspect SLOT' shows what", conflicts-checked.LeftOut))
	}
	return nil
}

// check adds to an importer what depends on the cluster and the flags, and has it check the inputs.
func (o *importOptions) check(ctx context.Context, cluster *admin.Client, inputs []admin.Input, importer admin.Importer) (*admin.Checked, error) {
	var layout *topology.Map
	var checkKey func(context.Context, admin.Decision) error
	connect := sync.OnceValue(func() (err error) {
		if layout, err = cluster.CurrentMap(ctx); err == nil { // a node that is left over from the exported cluster would confirm every line by itself
			cluster.Cluster = layout.Cluster.String()
			checkKey, err = cluster.KeyCheck(ctx, o.keys)
		}
		return err
	})
	readBooks := sync.OnceValues(func() (admin.Books, error) { return cluster.Books(ctx) })
	importer.Wider, importer.Undated, importer.VerbatimText = o.wider, o.undated, o.verbatimText
	importer.CheckDecision = func(ctx context.Context, d admin.Decision) error {
		if err := connect(); err != nil {
			return err
		}
		return cmp.Or(d.CheckFor(layout), checkKey(ctx, d))
	}
	importer.CheckNote = func(ctx context.Context, note admin.Note) error {
		if err := connect(); err != nil {
			return err
		} else if err := note.CheckFor(layout, !o.yes); err != nil {
			return err
		} else if note.Sealed == nil {
			return cluster.CheckSpares(ctx, note, o.yes)
		}
		read, err := readBooks()
		return cmp.Or(err, retention.Contents(read).CheckSeal(*note.Sealed))
	}
	checked, err := importer.Check(ctx, inputs...)
	if err != nil {
		return nil, err
	} else if err := connect(); err != nil {
		checked.Close()
		return nil, err
	} else if layout.FillsGapsAtOpening() {
		checked.NameLogs = cluster.NameLogs
	}
	if delete(checked.Exporters, layout.Cluster.String()); len(checked.Exporters) > 0 {
		checked.Before = func(ctx context.Context) error { return cluster.NoteImport(ctx, layout) }
	}
	if layout.Restore.HasLosses() { // the cluster may hold the rest of such a claim, and lack this part
		checked.Late = admin.LateClaims{}
	}
	return checked, nil
}

// applyNote deletes nothing unless the user has confirmed that.
func (o *importOptions) applyNote(ctx context.Context, cluster *admin.Client, note admin.Note) error {
	if !o.yes {
		return cluster.ApplyNoteSparingly(ctx, note)
	}
	return cluster.ApplyNote(ctx, note)
}

// meteredFile shows how much of a file has been read.
type meteredFile struct {
	file       *os.File
	meter      *meter
	read, size int64 // a pipe has no size
}

func (f *meteredFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.read += int64(n)
	f.meter.set(f.read, max(f.size, f.read+1), fmt.Sprintf("%d MiB checked", f.read>>20))
	return n, err
}
