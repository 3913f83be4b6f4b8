package main

import (
	"fmt"
	"time"
)

// checkClock refuses a time that has no monotonic reading, which Go leaves out after the year 2157. The node's deadlines and the
// silences that it reports count from its start, and would all move when such a clock is corrected.
func checkClock(now time.Time) error {
	if now == now.Round(0) { // Equal would pass over the reading
		return fmt.Errorf("this machine's clock says %s, at which no length of time can be measured safely; correct it, and start again", now.Format(time.DateOnly))
	}
	return nil
}
