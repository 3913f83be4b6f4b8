//go:build !linux

package main

func (i info) Sys() any { return nil }
