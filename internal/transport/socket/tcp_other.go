//go:build !linux

package socket

func inspect(uintptr) State { return State{} }

func setBacklog(uintptr, int) {}
