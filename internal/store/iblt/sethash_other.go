//go:build !amd64

package iblt

func (s *SetHash) addInRegisters(Digest, uint16) bool { return false }

func hashTogether(_, _ *Digest, _, _ []byte) bool { return false }
