package evidence

import "syscall"

func kernelBootID() string {
	id, _ := syscall.Sysctl("kern.bootsessionuuid")
	return id
}
