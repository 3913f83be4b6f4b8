package socket

import "errors"

// Windows has no such calls, so Wrap leaves its connections as they are.

func read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func write(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func shutdown(uintptr) error { return errors.ErrUnsupported }

// MakeRoom returns how many connections to use at most. Windows sets no limit.
func MakeRoom() int { return 1 << 16 }
