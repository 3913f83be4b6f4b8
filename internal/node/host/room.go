package host

// Room returns the size of the store's tables, and what its disk has free. Both are zero while the store is closed.
func (rs *Replicas) Room() (used, free uint64) {
	h := rs.host.Load()
	if h == nil {
		return 0, 0
	}
	return uint64(h.store.TableStats().Bytes), h.store.FreeBytes()
}
