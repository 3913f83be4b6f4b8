//go:build !darwin

package evidence

import "os"

// BootID names this boot of the machine, or is empty if that cannot be known.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
