package evidence

import "syscall"

// BootID names this boot of the machine, or is empty if that cannot be known.
func BootID() string {
	id, _ := syscall.Sysctl("kern.bootsessionuuid")
	return id
}
