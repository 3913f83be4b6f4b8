package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

type certsCommand struct {
	*cobra.Command
	clusterFile, dir, client string
	like                     string
	hosts                    []string
	renew, token             bool
	rights                   access.Rights
	days                     int
}

func newCertsCommand() *cobra.Command {
	c := &certsCommand{}
	c.Command = &cobra.Command{
		Use:   "certs [--client NAME]",
		Short: "Make the certificates and tokens of a cluster",
		Long: `Make what is missing of a cluster's credentials: an authority, a certificate for
each node, and at first one for the identity "admin". With --client, make a new
credential for that identity instead, and add to its rights in access.yaml.

A node needs ca.pem, access.yaml and its own node-NAME.pem, and reads them again
when they change. A client needs ca.pem and its own file. Keep authority.key off
the nodes: whoever has it can be anyone.`,
		Example: `  verdict certs
  verdict certs --client settlement --propose batch/ --read payment/ --rate 500
  verdict certs --client prometheus --token --observe`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(*cobra.Command, []string) error { return c.run() },
	}
	flags := c.Flags()
	flags.SortFlags = false
	flags.StringVar(&c.clusterFile, "cluster", "cluster.yaml", "the cluster `FILE`")
	flags.StringVar(&c.dir, "dir", "certs", "the `DIR` that holds the credentials")
	flags.IntVar(&c.days, "days", 365, "how long the new credentials are valid")
	flags.BoolVar(&c.renew, "renew", false, "replace the certificates that nodes already have")
	flags.StringArrayVar(&c.hosts, "host", nil, "another `HOST` by which clients reach the nodes, such as a load balancer's; later certificates keep it")
	flags.StringVar(&c.like, "like", "", "after a recovery, make credentials for all identities of the old cluster's `DIR`, with the same rights")
	flags.StringVar(&c.client, "client", "", "make a credential for the identity `NAME`")
	// --token serves callers that cannot show a certificate, as behind a balancer that ends TLS. It is off since a token, unlike
	// a key, is sent to whoever answers. The two were not timed against each other (journal/who-may-decide.md).
	flags.BoolVar(&c.token, "token", false, "make that a bearer token, and not a certificate")
	flags.StringArrayVar(&c.rights.Read, "read", nil, "let it read the slots that start with `PREFIX`; '' is all")
	flags.StringArrayVar(&c.rights.Propose, "propose", nil, "let it propose for, and read, the slots that start with `PREFIX`")
	// access.Rights says what --rate gains, why it is off, and when to give it (journal/sharing-a-cluster.md).
	flags.UintVar(&c.rights.Rate, "rate", 0, "limit it to `N` calls a second at each node")
	flags.BoolVar(&c.rights.Observe, "observe", false, "let it see the cluster's status and all identities' metrics, but no slot")
	flags.BoolVar(&c.rights.Admin, "admin", false, "let it administer the cluster, which includes export and import")
	c.MarkFlagsMutuallyExclusive("client", "renew")
	c.MarkFlagsMutuallyExclusive("client", "host")
	return c.Command
}

func (c *certsCommand) run() error {
	if c.client == "" && (c.token || c.rights.MayObserve() || c.rights.Rate != 0 || c.rights.Read != nil || c.rights.Propose != nil) {
		return usagef("--token, --read, --propose, --rate, --observe and --admin need a --client")
	}
	if c.days < 1 {
		return usagef("--days must be at least 1")
	}
	m, err := topology.Load(c.clusterFile)
	if err != nil {
		return err
	}
	unlock, err := c.lock()
	if err != nil {
		return err
	}
	defer unlock()
	authority, err := access.OpenAuthority(c.dir, m.Cluster)
	if err != nil {
		return err
	}
	if err := authority.CheckCluster(); err != nil {
		return err
	}
	expires := time.Now().AddDate(0, 0, c.days)
	if c.like != "" {
		if err := authority.Reissue(c.like, expires, c.report); err != nil {
			return err
		}
	}
	if _, err := os.Stat(filepath.Join(c.dir, access.AccessFile)); errors.Is(err, fs.ErrNotExist) {
		if err := c.report(authority.IssueClient("admin", access.Rights{Admin: true}, expires)); err != nil {
			return err
		}
	}
	if c.client == "" {
		return c.issueNodes(authority, m, expires)
	}
	issue := authority.IssueClient
	if c.token {
		issue = authority.IssueToken
	}
	if err := c.report(issue(c.client, c.rights, expires)); err != nil {
		return err
	}
	c.PrintErrf("Copy %s to every node.\n", filepath.Join(c.dir, access.AccessFile))
	return nil
}

// lock waits for other runs in the same directory. Two at once would found two authorities, or each write the
// rights without the other's change.
func (c *certsCommand) lock() (unlock func(), err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return nil, err
	}
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		unlock, err = admin.Lock(filepath.Join(c.dir, ".lock"))
		if !errors.Is(err, admin.ErrLocked) || c.Context().Err() != nil || time.Now().After(end) {
			return unlock, err
		}
	}
}

func (c *certsCommand) issueNodes(authority *access.Authority, m *topology.Map, expires time.Time) error {
	var names []string
	for _, n := range m.Nodes {
		names = append(names, n.Name)
	}
	earlier, err := access.ReadHosts(names, c.dir, cmp.Or(c.like, c.dir))
	if err != nil {
		return err
	}
	for _, n := range m.Nodes {
		if authority.HasNode(n.Name) && !c.renew {
			continue
		}
		host, _, _ := net.SplitHostPort(n.Address)
		if err := c.report(authority.IssueNode(n.Name, slices.Concat([]string{host}, c.hosts, earlier.Of(n.Name)), expires)); err != nil {
			return err
		}
	}
	c.warnOfStrays(m)
	c.PrintErrf("Give each node %s, %s and its own node-NAME.pem, in the directory of 'serve --tls'.\n", access.CAFile, access.AccessFile)
	return nil
}

// warnOfStrays warns of certificates for nodes that are not in the cluster file. The file may be from before they
// were added, and a renewal by it would let their certificates expire.
func (c *certsCommand) warnOfStrays(m *topology.Map) {
	files, _ := fs.Glob(os.DirFS(c.dir), "node-*.pem") // only a bad pattern is an error
	for _, file := range files {
		name := strings.TrimSuffix(strings.TrimPrefix(file, "node-"), ".pem")
		if _, known := m.NodeNamed(name); !known && !slices.Contains(m.Removed, name) {
			c.PrintErrf("warning: %s is left as it is, for %s has no such node; 'verdict node map' prints the present file\n", file, c.clusterFile)
		}
	}
}

func (c *certsCommand) report(issued access.Issued, err error) error {
	if err != nil {
		return err
	}
	line := issued.Path
	if issued.Serial != "" {
		line += "  serial " + issued.Serial
	}
	_, err = fmt.Fprintln(c.OutOrStdout(), line)
	return err
}
