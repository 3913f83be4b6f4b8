package main

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/proxy"
)

func newProxyCommand() *cobra.Command {
	var listen string
	var cluster endpoints
	cmd := &cobra.Command{
		Use:   "proxy [--listen unix:PATH | --listen HOST:PORT] [--endpoints HOST:PORT,...]",
		Short: "Give plain HTTP callers on this machine the Go client's routing, fail-over and TLS",
		Long: `Serve the slots' HTTP interface and /readyz in plain text, and pass each call
through the Go client. Callers need no TLS, no list of nodes and no timeout to
get past a failing node.

The proxy keeps no state, and may be killed at any time: callers then retry with
the same Idempotency-Key. Whoever reaches it acts with its credential, so it
listens on a Unix socket that only its own user can reach: verdict/proxy.sock in
$XDG_RUNTIME_DIR, or else in the user's cache directory. With --listen HOST:PORT,
which must be on loopback, every user of the machine can reach it.

The credential's and the authority's files may be renewed while it runs. To
change its identity or its cluster, restart it.`,
		Example: `  verdict proxy --endpoints a:7400,b:7400,c:7400 --ca ca.pem --credential client-billing.pem
  curl --unix-socket "$XDG_RUNTIME_DIR/verdict/proxy.sock" -X PUT -H 'Idempotency-Key: run-7' -d void localhost/v1/slots/payment/9`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			process.LimitMemory()
			process.OutliveLogReader()
			defer runtime.KeepAlive(process.Ballast())
			c, err := cluster.client()
			if err != nil {
				return err
			}
			defer c.Close()
			if listen == "" {
				if listen, err = proxy.PrivateAddress(); err != nil {
					return err
				}
			}
			listener, err := proxy.Listen(listen)
			if errors.Is(err, proxy.ErrAddress) {
				return exit(exitUsage, err)
			} else if err != nil {
				return err
			}
			cmd.PrintErrf("Serving slots on %s\n", listener.Addr())
			proxy.Serve(cmd.Context(), listener, c)
			return nil
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "a loopback `HOST:PORT`, or unix:PATH (default: a private socket)")
	cluster.addClusterFlags(cmd)
	return cmd
}
