package store

// Meta returns what SetMeta stored under key, or nil.
func (s *Store) Meta(key string) (value []byte, err error) {
	err = s.use(func() error {
		return s.get(metaKey(key), func(b []byte) error {
			value = append([]byte{}, b...)
			return nil
		})
	})
	return value, err
}

// SetMeta durably stores a small value that belongs to the node, not to a group.
func (s *Store) SetMeta(key string, value []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(len(value)); err != nil {
		return err
	}
	return s.write(func(st *stager) { set(st.batch, metaKey(key), value) })
}
