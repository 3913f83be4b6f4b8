//go:build !unix

package process

import "time"

// CPUTime is not measured on this system, where no node runs.
func CPUTime() time.Duration { return 0 }
