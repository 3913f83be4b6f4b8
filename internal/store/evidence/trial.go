package evidence

import "os"

// Trial says when the lasting counter is synced: never, "background" or "parallel".
var Trial = os.Getenv("VERDICT_TRIAL")

func (c *lastingCounter) sync() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.eachFile(func(f *openFile) error {
		if f.File == nil {
			return nil
		}
		return f.SyncData()
	})
}

// Beside syncs the lasting counter while a commit is written. It can name only the commit before, since this one may be torn.
func (c *Counters) Beside(commit func() error) error {
	if Trial != "parallel" {
		return commit()
	}
	synced := make(chan error, 1)
	go func() {
		_ = c.lasting.follow(c.committed.Load())
		synced <- c.lasting.sync()
	}()
	err := commit()
	if failure := <-synced; err == nil {
		return failure
	}
	return err
}
