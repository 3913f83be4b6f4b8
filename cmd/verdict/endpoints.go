package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

const defaultTimeout = 5 * time.Second

// endpoints holds the flags by which a command finds a running cluster.
type endpoints struct {
	flag           string
	timeout        time.Duration
	ca, credential string
	cluster        string
}

func (e *endpoints) addFlags(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&e.timeout, "timeout", cmp.Or(e.timeout, defaultTimeout), "how long to keep trying")
	e.addClusterFlags(cmd)
}

// addClusterFlags is for a command that has no --timeout.
func (e *endpoints) addClusterFlags(cmd *cobra.Command) {
	e.timeout = cmp.Or(e.timeout, defaultTimeout)
	cmd.Flags().StringVar(&e.flag, "endpoints", "", "some of the cluster's nodes, as `HOST:PORT,...` (default $VERDICT_ENDPOINTS, or those of 'verdict dev')")
	cmd.Flags().StringVar(&e.cluster, "cluster-id", "", "the cluster's `ID`, from its cluster file; needed with --endpoints unless the credential names it (default $VERDICT_CLUSTER)")
	e.addCredentialFlags(cmd)
}

// addCredentialFlags adds those of TLS. access.Settings says why that is off by default, and when to turn it on.
func (e *endpoints) addCredentialFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.ca, "ca", "", "speak TLS, and trust the authority in `FILE` (default $VERDICT_CA)")
	cmd.Flags().StringVar(&e.credential, "credential", "", "the `FILE` with your certificate and key, or your token (default $VERDICT_CREDENTIAL)")
}

// admin returns a client for an operator's requests.
func (e *endpoints) admin() (*admin.Client, error) {
	c, err := e.anyCluster()
	if err == nil && c.Cluster == "" && e.given() != "" {
		return nil, usagef("%v, or give that id as --cluster-id", access.ErrNoCluster)
	}
	return c, err
}

// anyCluster returns a client that keeps to the first cluster that answers, unless a setting or the credential names one.
func (e *endpoints) anyCluster() (*admin.Client, error) {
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
	id, err := credentials.BoundCluster()
	if errors.Is(err, access.ErrBadClusterID) {
		return nil, exit(exitUsage, err)
	} else if err != nil && !errors.Is(err, access.ErrNoCluster) {
		return nil, err
	}
	return &admin.Client{Addresses: addresses, Cluster: id, Access: credentials, Timeout: e.timeout, Hint: e.hint()}, nil
}

// client returns a client for proposals and reads.
func (e *endpoints) client() (*client.Client, error) {
	if _, err := e.admin(); err != nil { // whose errors name the flags
		return nil, err
	}
	return client.FromSettings(client.Settings(e.settings()))
}

func (e *endpoints) settings() access.Settings {
	return access.Settings{Endpoints: e.flag, CA: e.ca, Credential: e.credential, Cluster: e.cluster}.OrEnvironment()
}

func (e *endpoints) credentials() (access.Client, error) { return e.settings().Client() }

func (e *endpoints) given() string { return e.settings().Endpoints }

func (e *endpoints) addresses() ([]string, error) {
	addresses, err := e.settings().Addresses()
	if err != nil {
		return nil, usagef("%v", err)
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
