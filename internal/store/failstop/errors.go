package failstop

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// The kinds of failure that a caller tells apart. Package store says what to do after each.
var (
	ErrDamaged    = errors.New("the store is damaged")
	ErrUnreadable = errors.New("a read of the disk failed")
	ErrFull       = errors.New("the disk is full")
)

// ExplainFull adds ErrFull to an error that calls for it.
func ExplainFull(err error) error {
	if outOfRoom(err) && !errors.Is(err, ErrFull) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Classify wraps an error in ErrDamaged if it is about what the files hold, and not about a call that failed.
//
// Pebble often reports a failed read as corruption, or without its cause. That never counts, because the fuse has
// seen the failed read first, and keeps only the first failure.
func Classify(err error) error {
	var errno syscall.Errno
	if errors.Is(err, ErrDamaged) || errors.Is(err, wire.ErrTooNew) || errors.As(err, &errno) && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// ExplainUnreadable adds ErrUnreadable to the error of a read, if it is one that a bad sector or a file system's
// own checksum can cause.
func ExplainUnreadable(err error) error {
	if isUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}
