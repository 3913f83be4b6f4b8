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

func (t tree) members() []process {
	switch {
	case t.command == 0:
		return nil
	case t.ownGroup:
		return []process{{pid: -t.command}}
	}
	return []process{{pid: t.command}}
}
