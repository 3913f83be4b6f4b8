//go:build !unix

package process

import "time"

// cpuTime is not measured on this system, where no node runs.
func cpuTime() time.Duration { return 0 }
