package client

// HasMap reports whether the client has fetched the cluster's map.
func (c *Client) HasMap() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.layout != nil
}
