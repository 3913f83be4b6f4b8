// Package prefetch asks the processor to bring memory into its cache, without waiting for it.
//
// A slot's way through a node is a chain of reads, each of which misses the cache, and takes as long as several hundred
// instructions. For a batch of slots those waits can overlap. A prefetch has no effect that a program can see, so it
// needs no lock, and any address will do.
package prefetch

import "unsafe"

// Start prefetches the first bytes of a value, and always at least one. It passes over nil, for which the processor would walk
// the page tables each time.
func Start[T any](value *T, bytes uintptr) {
	if value != nil {
		lines(unsafe.Pointer(value), bytes)
	}
}

// ToWrite is Start for memory that is about to be written, as a lock is. If another core has used it last, a write after Start
// would have to wait for that core a second time.
func ToWrite[T any](value *T, bytes uintptr) {
	if value != nil {
		linesToWrite(unsafe.Pointer(value), bytes)
	}
}
