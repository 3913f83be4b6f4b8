package main

import "syscall"

// endingWithItsParent keeps a command from going on unseen after its runner was killed.
func endingWithItsParent(by syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: by}
}
