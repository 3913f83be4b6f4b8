//go:build !linux

package load

import "time"

// alarm is time.Sleep where there is no timerfd. A report says how late it was.
type alarm struct{}

func newAlarm() (*alarm, error) { return &alarm{}, nil }

func (*alarm) sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

func (*alarm) close() {}
