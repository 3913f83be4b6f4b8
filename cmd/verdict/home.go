package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func newHomeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "home",
		Short: "Say from which zone the slots under a prefix are decided",
		Long: `Say from which zone the slots under a prefix are decided.

Callers in that zone then wait for one round trip to their nearest majority. The
longest prefix counts, and the empty one covers every slot. A rule changes how
long calls take, never their answers, and may be changed under load.`,
		Example: `  verdict home set eu/=frankfurt
  verdict home set =virginia      # all other slots
  verdict home unset eu/`,
	}
	cmd.AddCommand(
		newChangeCommand("set PREFIX=ZONE", "Add or change a rule, and give the zone a seat in any group where it has none", "",
			func(args []string) (topology.ChangeRequest, error) {
				rule, err := topology.ParseHomeRule(args[0])
				return topology.ChangeRequest{Home: &rule}, err
			}),
		newChangeCommand("unset PREFIX", "Remove the rule for a prefix, if it has one", "",
			func(args []string) (topology.ChangeRequest, error) {
				return topology.ChangeRequest{Home: &topology.HomeRule{Prefix: args[0]}}, nil
			}),
		newMapCommand("list", "Print the rules, as PREFIX=ZONE", func(layout *topology.Map) (text []byte) {
			for _, rule := range layout.HomeRules {
				text = fmt.Appendf(text, "%s=%s\n", rule.Prefix, rule.Zone)
			}
			return text
		}),
	)
	return cmd
}
