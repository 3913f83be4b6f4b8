package host

// Meta is [store.Store.Meta] on the node's store.
func (rs *Replicas) Meta(key string) ([]byte, error) {
	if h := rs.host.Load(); h != nil {
		return h.store.Meta(key)
	}
	return nil, errStoreClosed
}

// SetMeta is [store.Store.SetMeta] on the node's store.
func (rs *Replicas) SetMeta(key string, value []byte) error {
	if h := rs.host.Load(); h != nil {
		return h.store.SetMeta(key, value)
	}
	return errStoreClosed
}
