package client

import (
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// HasMap reports whether the client has fetched the cluster's map.
func (c *Client) HasMap() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest != nil
}

// Adopt gives the client a map, as if a node had sent it.
func (c *Client) Adopt(m *topology.Map) { c.adopt(m) }

// MayCallOnceAt reports whether the map has given the client that address for the ends of runs.
func (c *Client) MayCallOnceAt(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lanes[endLane].links[address] != nil
}
