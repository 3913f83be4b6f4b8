//go:build !linux

package main

import "syscall"

func endingWithItsParent(syscall.Signal) *syscall.SysProcAttr { return new(syscall.SysProcAttr) }
