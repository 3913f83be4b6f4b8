package runs

import "math/bits"

// hash has a secret seed, so it is unrelated to the hash that chose the group, and no client can aim at a filter.
// Stored filters depend on it.
func (s *Set) hash(group uint32, slot []byte) uint64 {
	return xxh64(s.seed+uint64(group)*0x9e3779b97f4a7c15, slot)
}

const (
	prime1 uint64 = 11400714785074694791
	prime2 uint64 = 14029467366897019727
	prime3 uint64 = 1609587929392839161
	prime4 uint64 = 9650029242287828579
	prime5 uint64 = 2870177450012600261
)

// xxh64 is xxHash. The library takes a seed only for a stream, whose buffering costs a name more than the hash itself.
func xxh64(seed uint64, b []byte) uint64 {
	h, length := seed+prime5, uint64(len(b))
	if len(b) >= 32 {
		v1, v2, v3, v4 := seed+prime1+prime2, seed+prime2, seed, seed-prime1
		for ; len(b) >= 32; b = b[32:] {
			v1, v2 = round(v1, order.Uint64(b)), round(v2, order.Uint64(b[8:]))
			v3, v4 = round(v3, order.Uint64(b[16:])), round(v4, order.Uint64(b[24:]))
		}
		h = bits.RotateLeft64(v1, 1) + bits.RotateLeft64(v2, 7) + bits.RotateLeft64(v3, 12) + bits.RotateLeft64(v4, 18)
		h = mergeRound(mergeRound(mergeRound(mergeRound(h, v1), v2), v3), v4)
	}
	for h += length; len(b) >= 8; b = b[8:] {
		h = bits.RotateLeft64(h^round(0, order.Uint64(b)), 27)*prime1 + prime4
	}
	if len(b) >= 4 {
		h, b = bits.RotateLeft64(h^uint64(order.Uint32(b))*prime1, 23)*prime2+prime3, b[4:]
	}
	for _, c := range b {
		h = bits.RotateLeft64(h^uint64(c)*prime5, 11) * prime1
	}
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return h ^ h>>32
}

func round(v, word uint64) uint64   { return bits.RotateLeft64(v+word*prime2, 31) * prime1 }
func mergeRound(h, v uint64) uint64 { return (h^round(0, v))*prime1 + prime4 }
