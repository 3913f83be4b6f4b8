package local

import (
	"path/filepath"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

const credentialLife = 365 * 24 * time.Hour

// secure makes the cluster's authority, and a credential that may do anything.
func (c *Cluster) secure() error {
	m, err := new(topology.Map), error(nil)
	if c.cfg.Binary != "" { // another system has no cluster file
		if m, err = topology.Load(c.File); err != nil {
			return err
		}
	}
	if c.authority, err = access.OpenAuthority(c.certs(), m.Cluster); err != nil {
		return err
	}
	issue := c.authority.IssueToken
	if c.cfg.Mutual {
		issue = c.authority.IssueClient
	}
	credential, err := issue("lab", access.Rights{Admin: true, Propose: []string{""}}, time.Now().Add(credentialLife))
	if err != nil {
		return err
	}
	ca := filepath.Join(c.certs(), access.CAFile)
	c.Flags = []string{"--ca", ca, "--credential", credential.Path}
	if c.Client, err = access.LoadClient(ca, credential.Path); err != nil {
		return err
	}
	return each(c.Nodes, c.certify)
}

// certify makes a node serve TLS, if the cluster does.
func (c *Cluster) certify(n *Node) error {
	if c.authority == nil {
		return nil
	}
	n.Command, n.client = append(n.Command, "--tls", c.certs()), c.Client
	_, err := c.authority.IssueNode(n.Name, []string{"127.0.0.1"}, time.Now().Add(credentialLife))
	return err
}

func (c *Cluster) certs() string { return filepath.Join(c.cfg.Dir, "certs") }
