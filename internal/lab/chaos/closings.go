package chaos

import (
	"slices"
	"strings"
	"sync"
)

// Closings has the prefixes that an operator has sealed or retired, so that a record knows which refusals are true. The zero value has none.
type Closings struct {
	mu  sync.Mutex
	all []closing
}

type closing struct {
	prefix             string
	retires, confirmed bool
}

// Order must precede the order. Its result is to be called once that has ended.
func (c *Closings) Order(prefix string, retires bool) (confirmed func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.all)
	c.all = append(c.all, closing{prefix: prefix, retires: retires})
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.all[i].confirmed = true
	}
}

func (c *Closings) cover(names []string, counts func(closing) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.all, func(o closing) bool {
		return counts(o) && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, o.prefix) })
	})
}

// mayBeSealed counts a retirement too, which begins with a seal.
func (c *Closings) mayBeSealed(names ...string) bool {
	return c.cover(names, func(closing) bool { return true })
}

func (c *Closings) mayBeRetired(names ...string) bool {
	return c.cover(names, func(o closing) bool { return o.retires })
}

func (c *Closings) haveClosed(names ...string) bool {
	return c.cover(names, func(o closing) bool { return o.confirmed })
}
