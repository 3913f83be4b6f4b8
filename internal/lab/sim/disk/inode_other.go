//go:build !linux

package disk

func (i info) Sys() any { return nil }
