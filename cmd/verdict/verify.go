package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/internal/model"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

func newVerifyCommand() *cobra.Command {
	var memoryGiB float64
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Confirm a certificate from 'verdict check' against this binary's handlers",
		Long: `Verify confirms, without searching, that the certificate's set of states holds the
start, is closed under every step of this binary's handlers, and has no step that
breaks a promise. It also finds a run that reaches each bound. It exits 0 if so,
and 3 if not.`,
		Example: `  verdict check --replicas 3 --proposers 2 --certificate safe.cert
  verdict verify safe.cert`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			ladder.TuneForSearch(memoryGiB)
			v, err := certificate.Verify(cmd.Context(), file, model.Open)
			if errors.Is(err, certificate.ErrRejected) {
				return exit(exitNo, fmt.Errorf("%s: %w. Make a new one with 'verdict check --certificate'", args[0], err))
			} else if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			scenario, _ := model.Parse(v.System.Name) // it is the name that a scenario gave itself
			if _, missed := scenario.Witness(); len(missed) > 0 {
				return exit(exitNo, fmt.Errorf("%s claims bounds that no run was found to reach: %s", args[0], strings.Join(missed, ", ")))
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "%s: the certificate holds, so no run within these bounds breaks a promise\n", v.System.Name)
			for _, bound := range v.System.Bounds {
				fmt.Fprintf(out, "  %s\n", bound)
			}
			fmt.Fprintf(out, "  checked %d states, %d local states, %d handler calls, %v\n",
				v.States, v.LocalStates, v.HandlerCalls, v.Elapsed.Round(time.Millisecond))
			return nil
		},
	}
	cmd.Flags().Float64Var(&memoryGiB, "memory", ladder.DefaultSearchGiB(), "try to stay within this many `GiB`, at the cost of time")
	return cmd
}
