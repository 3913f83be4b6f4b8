//go:build unix && !linux

package job

import "time"

// tripwires need Linux.
type tripwires struct{}

func (tripwires) update() time.Duration { return time.Hour }
func (tripwires) removeAll()            {}
