//go:build !linux

package socket

import "time"

// An Alarm is time.Sleep where there is no timerfd.
type Alarm struct{}

// NewAlarm never fails.
func NewAlarm() (*Alarm, error) { return &Alarm{}, nil }

// Sleep may be a millisecond late.
func (*Alarm) Sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

// Close does nothing.
func (*Alarm) Close() {}
