package store

import "syscall"

// bootID names this boot of the machine, or is empty if that cannot be known.
func bootID() string {
	id, _ := syscall.Sysctl("kern.bootsessionuuid")
	return id
}
