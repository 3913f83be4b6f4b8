package client

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// keptMaps is how many parsed maps a process keeps: two versions of each of two clusters. With more, some are parsed again.
const keptMaps = 4

// mapCache lets the clients of a process parse a map once. They all learn of a new version at the same moment, and hundreds that each
// took milliseconds over it would stall the process (journal/a-map-is-parsed-once.md).
//
// No client relies on another's nodes for that. A map is found only by the whole text that the client's own node has sent, not by its
// cluster or version, and is what parsing that text would give. Nothing changes a map once it is built.
type mapCache struct {
	mu   sync.Mutex
	kept []parsedMap // the last used first
}

type parsedMap struct {
	digest [sha256.Size]byte
	result func() (*topology.Map, error) // parses on its first call, so that a large map holds up only those who wait for it
}

var processMaps mapCache

func (c *mapCache) parse(text string) (*topology.Map, error) {
	data := []byte(text)
	digest := sha256.Sum256(data)
	c.mu.Lock()
	at := slices.IndexFunc(c.kept, func(m parsedMap) bool { return m.digest == digest })
	if at < 0 {
		at = min(len(c.kept), keptMaps-1)
		c.kept = append(c.kept[:at], parsedMap{digest, sync.OnceValues(func() (*topology.Map, error) { return topology.ParseForRouting(data) })})
	}
	found := c.kept[at]
	copy(c.kept[1:], c.kept[:at])
	c.kept[0] = found
	c.mu.Unlock()
	return found.result()
}
