//go:build !linux

package client

import "time"

var processBegan = time.Now()

// timeSuspended goes by the wall clock. If that is put forward, a term ends early, which is safe.
func timeSuspended() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(processBegan.Round(0)) - now.Sub(processBegan)
}
