package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/process/job"
)

func newLeaderCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "leader", Short: "Run a command as the one leader, or show who leads"}
	cmd.AddCommand(newLeaderRunCommand(), newLeaderShowCommand())
	return cmd
}

// withElection calls f with the election of a name, and gives its errors their exit codes.
func withElection(o *endpoints, name string, f func(client.Election) error) error {
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	return o.withExitCode(f(c.Election(name)))
}

func newLeaderShowCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "show [--follow] NAME",
		Short: "Print the latest term as a line of JSON",
		Long: `Print the latest term as a line of JSON, with "term", "held" and "holder".

Exit codes: 0 it is held, 3 nobody leads, 4 unavailable,
5 NAME is retired, or is followed and sealed.`,
		Example:           `  verdict leader show shard/412`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	follow := cmd.Flags().Bool("follow", false, "go on with a line for each change, and wait through outages")
	o.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		out := json.NewEncoder(cmd.OutOrStdout())
		return withElection(&o, args[0], func(e client.Election) error {
			if *follow {
				for leader, err := range e.Observe(cmd.Context()) {
					if err == nil {
						err = out.Encode(leader)
					}
					if err != nil && cmd.Context().Err() == nil {
						return err
					}
				}
				return nil
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
			defer cancel()
			leader, err := e.Leader(ctx)
			if err == nil {
				err = out.Encode(leader)
			}
			if err == nil && !leader.Held {
				return exit(exitNo, nil)
			}
			return err
		})
	}
	return cmd
}

func newLeaderRunCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "run [--holder TEXT] [--lease DURATION] NAME -- COMMAND...",
		Short: "Wait to become the leader, and then run a command for as long as the term lasts",
		Long: `Wait to become the leader of NAME, for ever or for --timeout if that is given.
Then run COMMAND with the term in VERDICT_FENCE, and resign when it exits.

COMMAND has a process group of its own, and is killed if it reads from a terminal.
That group is passed the runner's SIGINT, SIGTERM, SIGHUP and SIGQUIT, and COMMAND
its SIGUSR1 and SIGUSR2. All that COMMAND has started is killed when it or the
runner ends.
If the term cannot be renewed, all that gets SIGTERM, and SIGKILL a tenth of the
lease later, which is before a rival can win. A runner that is itself paused
cannot do that, so what COMMAND changes must refuse older terms.

It exits with the code of COMMAND, or with a message and:
  1    an error
  4    no term was won in time, or the term was lost
  5    NAME is sealed or retired
  127  COMMAND could not be started`,
		Example: `  verdict leader run --holder eu-west shard/412 -- ./serve-shard 412`,
		Args:    nameAndCommand,
	}
	host, _ := os.Hostname() // it is only a default
	holder := cmd.Flags().String("holder", "", "the `TEXT` that observers are told, such as an address (default: the host's name)")
	lease := cmd.Flags().Duration("lease", 10*time.Second, "how long rivals wait after this runner has fallen silent")
	o.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job.KeepIgnoring()
		if err := exec.Command(args[1]).Err; err != nil {
			return exit(exitNotStarted, err)
		} else if !cmd.Flags().Changed("holder") {
			*holder = host
		}
		return withElection(&o, args[0], func(e client.Election) error {
			waiting := cmd.Context()
			if cmd.Flags().Changed("timeout") {
				var cancel context.CancelFunc
				waiting, cancel = context.WithTimeout(waiting, o.timeout)
				defer cancel()
			}
			term, err := e.Campaign(waiting, *holder, *lease)
			if err != nil {
				return err
			}
			err = lead(cmd.Context(), term, args[1:], *lease/10)
			ctx, cancel := context.WithTimeout(context.Background(), min(*lease/5, o.timeout))
			defer cancel()
			_ = term.Resign(ctx) // or else rivals wait for the lease
			return err
		})
	}
	return cmd
}

// lead runs a command until it exits. Once the term is lost, it has some grace to do so. Nothing that it has started is left afterwards.
func lead(stopped context.Context, term *client.Term, command []string, grace time.Duration) error {
	if stopped.Err() != nil || !term.Held() {
		return exit(exitUnknown, fmt.Errorf("term %d has ended before the command began", term.Number))
	}
	running, err := job.Start(stopped, job.Spec{Args: command, Fence: term.Number, Stdout: os.Stdout, OwnGroup: true})
	if err != nil {
		return exit(exitNotStarted, err)
	}
	select {
	case <-term.Context().Done():
		running.End(grace)
		return exit(exitUnknown, fmt.Errorf("the command of term %d was stopped, since %w", term.Number, context.Cause(term.Context())))
	case end := <-running.Exited:
		if running.End(0); end.WantedTerminal {
			return exit(exitError, errors.New("the command was killed, since it waited for the terminal, which it cannot use; give it its input another way"))
		} else if end.Code != 0 {
			return exit(end.Code, nil)
		}
		return nil
	}
}
