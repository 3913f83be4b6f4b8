package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/vfs"
)

type watchOptions struct {
	endpoints
	query          client.WatchQuery
	cursorFile     string
	progress, once bool
}

func newWatchCommand() *cobra.Command {
	var o watchOptions
	cmd := &cobra.Command{
		Use:   "watch [--cursor-file FILE] PREFIX",
		Short: "Print every decision under a prefix, old and new, until stopped",
		Long: `Print a line of JSON with "slot" for each decision whose slot begins with PREFIX,
old and new, at least once and in no order. It needs only the right to read that
prefix. It goes on at another node when one fails, and waits out any outage.

It may be killed at any moment. With the same --cursor-file it goes on, and may
repeat a decision but skips none. For that it must print to a file or a pipe.

A line with "retired" names slots whose decisions are no longer known, and one
with "conflict" a slot that was decided twice.

Exit codes:
  0  stopped, or with --until-complete up to date
  1  the right to read is lacking, the cursor is of another prefix or cluster,
     or --from-now finds the cursor file empty`,
		Example: `  verdict watch --cursor-file payments.cursor payment/ >> payments.jsonl
  verdict watch --from-now shard/ | jq -r .slot`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	cmd.Flags().StringVar(&o.cursorFile, "cursor-file", "", "keep the place in `FILE`, and go on from there if it exists")
	// --from-now saves reading the whole prefix. It is off since the consumer then never gets the old decisions. Give it if only
	// new ones matter (journal/the-feed.md).
	cmd.Flags().BoolVar(&o.query.FromNow, "from-now", false, "with no cursor, leave out the decisions that were made earlier")
	cmd.Flags().BoolVar(&o.once, "until-complete", false, "exit once every decision from before the start has been printed")
	cmd.Flags().BoolVar(&o.progress, "progress", false, `also print lines with "cursor", and with the time up to which the output is "complete"`)
	// --whole gives all that a copy of a decision needs. It is off since whoever has a winner's key is told that they won.
	// Give it only if the output is guarded as the cluster is (journal/continuous-backup.md).
	cmd.Flags().BoolVar(&o.query.Whole, "whole", false, "print every winner's key, which takes an administrator")
	o.addClusterFlags(cmd)
	return cmd
}

func (o *watchOptions) run(cmd *cobra.Command, prefix string) error {
	resumed := false
	if o.query.Prefix = prefix; o.cursorFile != "" {
		if process.HidesBacklog(cmd.OutOrStdout()) {
			return errors.New("nothing shows which lines have been read from this output, such as a terminal or a network connection, so --cursor-file could skip some; " +
				"print to a file, or let the reader keep the cursor that --progress prints")
		}
		saved, err := textfile.Read(o.cursorFile)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		_, err = os.Lstat(o.cursorFile) // which also finds a link whose target is gone
		if resumed, o.query.Cursor = err == nil, string(bytes.TrimSpace(saved)); resumed && o.query.Cursor == "" && o.query.FromNow {
			return fmt.Errorf("%s exists but holds no cursor, so --from-now would skip what was decided since the last run; "+
				"leave out --from-now to get every decision, or delete the file to begin from now", o.cursorFile)
		}
	} else if cmd.Flags().Changed("cursor-file") {
		return usagef("--cursor-file is empty, so the place would not be kept")
	}
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	// Cursors are saved in the background, so that no decision waits for the disk.
	both, ctx := errgroup.WithContext(cmd.Context())
	out, printed := newWatchOutput(cmd.OutOrStdout(), resumed), make(chan printedCursor, 1)
	both.Go(func() error {
		defer close(printed)
		return o.print(ctx, cmd, c, out, printed)
	})
	both.Go(func() error { return o.saveEach(ctx, out, printed) })
	return both.Wait()
}

// printedCursor holds for whoever has read the output up to an offset.
type printedCursor struct {
	cursor string
	offset int64
}

// wholeWrite is how much a pipe takes in one piece, even from a process that is killed.
const wholeWrite = 4096

// print passes on the latest cursor whose events it has printed.
func (o *watchOptions) print(ctx context.Context, cmd *cobra.Command, c *client.Client, out *watchOutput, printed chan printedCursor) error {
	lines, warned := []byte(nil), time.Time{}
	// The first cursor comes before any decision, and is saved at once. Without it the next run would begin from a later
	// "now", and would not expect a torn line.
	placeless := o.query.Cursor == "" && o.cursorFile != ""
	begun := !o.query.FromNow || o.query.Cursor != ""
	for events, err := range c.WatchBatches(ctx, o.query) {
		if ctx.Err() != nil {
			break
		} else if errors.Is(err, client.ErrInvalid) && o.query.Cursor != "" {
			return fmt.Errorf("with the cursor in %s: %w", o.cursorFile, err)
		}
		var progress client.Event
		for i := 0; i < len(events) && err == nil; i++ {
			e, earlier := &events[i], len(lines)
			if e.Kind == client.ProgressEvent {
				progress = *e
			}
			if placeless && progress.Cursor != "" {
				if placeless, err = false, o.save(out.to, progress.Cursor); err != nil {
					return err
				}
			}
			if e.Kind != client.ProgressEvent || o.progress {
				lines = append(e.AppendJSON(lines), '\n')
			}
			if len(lines) > wholeWrite && earlier > 0 {
				err = out.print(lines[:earlier])
				lines = append(lines[:0], lines[earlier:]...)
			}
		}
		if err == nil && len(lines) > 0 {
			err = out.print(lines)
		}
		if lines = lines[:0]; err != nil {
			return err
		}
		if begun = begun || progress.Cursor != ""; progress.Waiting != "" && time.Since(warned) > 10*time.Second {
			state := "Waiting, and nothing is skipped"
			if !begun {
				state = "Waiting to begin, and --from-now leaves out what is decided until then"
			}
			cmd.PrintErrf("%s: %s%s\n", state, progress.Waiting, o.hint())
			warned = time.Now()
		}
		if progress.Cursor != "" {
			select {
			case <-printed:
			default:
			}
			printed <- printedCursor{progress.Cursor, out.written.Load()}
		}
		if o.once && !progress.Complete.IsZero() {
			return nil
		}
	}
	if o.once {
		return exit(exitUnknown, errors.New("stopped before the output was complete"))
	}
	return nil
}

func (o *watchOptions) saveEach(ctx context.Context, out *watchOutput, printed <-chan printedCursor) error {
	saved := o.query.Cursor
	for next := range printed {
		if o.cursorFile == "" || next.cursor == saved {
			continue
		}
		if read, err := out.awaitReader(ctx, next.offset); !read {
			return err
		} else if err := o.save(out.to, next.cursor); err != nil {
			return err
		}
		saved = next.cursor
	}
	return nil
}

// save syncs the output first, so that after a loss of power the cursor is not ahead of it.
func (o *watchOptions) save(out io.Writer, cursor string) error {
	path := endOfLinks(o.cursorFile)
	draft, err := os.Create(path + ".new")
	if err != nil {
		return fmt.Errorf("save the cursor: %w", err)
	}
	_, err = fmt.Fprintln(draft, cursor)
	if file, _ := regularFile(out); file != nil {
		err = errors.Join(err, file.Sync())
	}
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("save the cursor: %w", err)
	}
	folder, _ := filepath.Split(path)
	_ = vfs.SyncDir(vfs.Default, cmp.Or(folder, ".")) // which not every system can do
	return nil
}

// endOfLinks returns where a path leads. Unlike filepath.EvalSymlinks, it needs no file there.
func endOfLinks(path string) string {
	const maxLinks = 40
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		} else if dir, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = dir + target // not cleaned, since dir may be a link too
		}
		path = target
	}
	return path
}
