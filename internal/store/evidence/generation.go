package evidence

import (
	"encoding/binary"
	"errors"
	"os"
	"strconv"
)

// A machine that is resumed from a snapshot of its memory has its old boot id and rollback counter, and may have
// forgotten votes. Some hypervisors count such resumes, in a device that Linux shows (include/uapi/linux/vmclock-abi.h).
// Where the node can read that device, each resume counts as a reboot.

// vmClock is a variable so that tests can resume the machine.
var vmClock = "/dev/vmclock0"

var errResumed = errors.New("the machine has been resumed from a snapshot, which counts as a reboot")

// generation returns a name that changes with each resume. It is empty if there is no telling.
func generation() string {
	const (
		magic              = "VCLK"
		flagsAt, counterAt = 24, 104
		hasCounter         = 1 << 8
	)
	device, err := os.Open(vmClock)
	if err != nil {
		return ""
	}
	defer device.Close()
	var page [counterAt + 8]byte
	if _, err := device.ReadAt(page[:], 0); err != nil || string(page[:len(magic)]) != magic || binary.LittleEndian.Uint64(page[flagsAt:])&hasCounter == 0 {
		return ""
	}
	return strconv.FormatUint(binary.LittleEndian.Uint64(page[counterAt:]), 10)
}

// BootID names this boot of the machine, or is empty if that cannot be known.
func BootID() string {
	boot, resumed := kernelBootID(), generation()
	if boot == "" || resumed == "0" { // a machine that was never resumed keeps the counters of earlier releases
		return boot
	}
	return boot + resumed
}

// checkGeneration fails if the machine has been resumed since the counters were opened.
func (c *Counters) checkGeneration() error {
	if c.generation == "" {
		return nil
	}
	if now := generation(); now != "" && now != c.generation {
		return errResumed
	}
	return nil
}
