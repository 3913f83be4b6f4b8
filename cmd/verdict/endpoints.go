package main

import (
	"cmp"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/admin"
)

// endpoints holds the flags by which a command finds a running cluster.
type endpoints struct {
	flag           string
	timeout        time.Duration
	ca, credential string
}

func (e *endpoints) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.flag, "endpoints", "", "some of the cluster's nodes, as `HOST:PORT,...` (default $VERDICT_ENDPOINTS, or those of 'verdict dev')")
	cmd.Flags().DurationVar(&e.timeout, "timeout", cmp.Or(e.timeout, 5*time.Second), "how long to keep trying")
	e.addCredentialFlags(cmd)
}

func (e *endpoints) addCredentialFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.ca, "ca", "", "speak TLS, and trust the authority in `FILE` (default $VERDICT_CA)")
	cmd.Flags().StringVar(&e.credential, "credential", "", "the `FILE` with your certificate and key, or your token (default $VERDICT_CREDENTIAL)")
}

// admin returns a client for an operator's requests.
func (e *endpoints) admin() (*admin.Client, error) {
	if e.timeout <= 0 {
		return nil, usagef("--timeout must be more than zero")
	}
	credentials, err := e.credentials()
	if err != nil {
		return nil, err
	}
	addresses, err := e.addresses()
	if err != nil {
		return nil, err
	}
	return &admin.Client{Addresses: addresses, Access: credentials, Timeout: e.timeout, Hint: e.hint()}, nil
}

// client returns a client for proposals and reads.
func (e *endpoints) client() (*client.Client, error) {
	a, err := e.admin()
	if err != nil {
		return nil, err
	}
	return client.New(a.Addresses, client.WithTLS(a.Access.TLS), client.WithToken(a.Access.Token))
}

func (e *endpoints) credentials() (access.Client, error) {
	ca, credential := cmp.Or(e.ca, os.Getenv("VERDICT_CA")), cmp.Or(e.credential, os.Getenv("VERDICT_CREDENTIAL"))
	if ca == "" && credential == "" && !strings.Contains(e.given(), "https://") {
		return access.Client{}, nil
	}
	return access.LoadClient(ca, credential)
}

func (e *endpoints) given() string { return cmp.Or(e.flag, os.Getenv("VERDICT_ENDPOINTS")) }

// addresses returns the nodes to ask. A dev cluster has at least three, which
// is enough to find the others.
func (e *endpoints) addresses() ([]string, error) {
	if e.given() == "" {
		return []string{loopback(devPort), loopback(devPort + 2), loopback(devPort + 4)}, nil
	}
	addresses := strings.Fields(strings.ReplaceAll(e.given(), ",", " "))
	if len(addresses) == 0 {
		return nil, usagef("%q names no endpoint; write HOST:PORT,...", e.given())
	}
	for i, address := range addresses {
		addresses[i] = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://"), "/")
		if _, _, err := net.SplitHostPort(addresses[i]); err != nil {
			return nil, usagef("cannot read the endpoint %q; write HOST:PORT", address)
		}
	}
	return addresses, nil
}

// hint is the likely cure to add to an error in reaching the cluster, if any is known.
func (e *endpoints) hint() string {
	if e.given() != "" {
		return ""
	}
	return "\nIs 'verdict dev' running? Name any other cluster with --endpoints or VERDICT_ENDPOINTS"
}
