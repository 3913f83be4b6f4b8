package local

import "github.com/verdict-project/verdict/internal/cluster/topology"

// ID returns the cluster's id, which a client needs unless its credential names it. It is empty if there is no cluster file.
func (c *Cluster) ID() string {
	m, err := topology.Load(c.File)
	if err != nil {
		return ""
	}
	return m.Cluster.String()
}
