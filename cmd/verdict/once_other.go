//go:build !linux

package main

import "syscall"

func endingWithItsParent() *syscall.SysProcAttr { return nil }
