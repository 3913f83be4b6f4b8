package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/sleep"
)

const (
	storagePause = time.Second
	// storagePatience outlasts a restart of the storage.
	storagePatience = 2 * time.Minute
)

// patience waits out the passing errors of the storage. A nil one does not wait.
//
// A backup that runs until it is stopped waits for ever, unless its keys are refused: only a restart can give it others. That refusal,
// and any failure of a job that is to end, is final after storagePatience, or at once if the storage has never answered.
type patience struct {
	forEver  bool
	waiting  func(why string)
	answered atomic.Bool
}

// try repeats a call that is safe to repeat.
func (p *patience) try(ctx context.Context, call func() error) error {
	for since := time.Now(); ; {
		err := call()
		passing, is := errors.AsType[archive.PassingError](err)
		switch {
		case p == nil || ctx.Err() != nil:
			return err
		case !is:
			p.answered.Store(true)
			return err
		case p.forEver && !passing.Denied:
			since = time.Now()
		case !p.answered.Load() || time.Since(since) > storagePatience:
			return err
		}
		if p.waiting(fmt.Sprint("the backup lags, since the storage fails: ", err)); !sleep.For(ctx, storagePause) {
			return err
		}
	}
}
