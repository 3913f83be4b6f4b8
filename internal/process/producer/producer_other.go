//go:build !linux

package producer

// Watch needs Linux.
func Watch() (failure func() error) { return func() error { return nil } }
