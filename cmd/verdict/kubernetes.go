package main

import (
	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin/kubernetes"
)

// newKubernetesCommand returns what the Helm chart's jobs run. The image has no other program.
func newKubernetesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "kubernetes", Short: "The steps of the Helm chart", Hidden: true}
	cmd.AddCommand(newKubernetesBootstrapCommand(), &cobra.Command{
		Use:   "evict SELECTOR",
		Short: "Evict the pods that a label selector matches, as their disruption budget allows",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[0] == "" {
				return usagef("an empty selector would match every pod of the namespace")
			}
			api, err := kubernetes.InPod()
			if err != nil {
				return err
			}
			return api.EvictAll(cmd.Context(), args[0], func(pod string) { cmd.PrintErrln("Evicted", pod) })
		},
	}, &cobra.Command{
		Use:   "idle",
		Short: "Keep a container running for 'kubectl exec'",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { <-cmd.Context().Done() },
	})
	return cmd
}

func newKubernetesBootstrapCommand() *cobra.Command {
	var o bootstrapOptions
	var recordOnly bool
	cmd := &cobra.Command{
		Use:   "bootstrap --cluster FILE CONFIGMAP",
		Short: "'verdict bootstrap', with the record in a ConfigMap",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := o.load()
			if err != nil {
				return err
			}
			api, err := kubernetes.InPod()
			if err != nil {
				return err
			}
			b.Record, b.RecordOnly = kubernetes.Record{Client: api, Name: args[0]}, recordOnly
			return o.run(cmd, b)
		},
	}
	o.addFlags(cmd)
	// --record-only keeps a cluster from being founded again after its volumes and its record are deleted. It is off since the
	// first install must found it. Turn it on after that, with the value "founded" (journal/founding.md).
	cmd.Flags().BoolVar(&recordOnly, "record-only", false, "the cluster has run: never found it, even if there is no record")
	return cmd
}
