//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func lines(at unsafe.Pointer, bytes uintptr)

//go:noescape
func linesToWrite(at unsafe.Pointer, bytes uintptr)
