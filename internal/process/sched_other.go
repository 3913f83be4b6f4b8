//go:build !linux

package process

func runToCompletion() {}
