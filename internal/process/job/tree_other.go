//go:build unix && !linux

package job

import (
	"os"
	"syscall"
)

func adoptOrphans() error                  { return nil }
func ownProgram() (string, error)          { return os.Executable() }
func descendants(int, []process) []process { return nil }

func commandAttributes(ownGroup bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: ownGroup}
}
