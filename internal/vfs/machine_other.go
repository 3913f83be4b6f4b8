//go:build !linux

package vfs

func (f file) SyncData() error              { return f.Sync() }
func (file) Preallocate(int64, int64) error { return nil }
func (file) Prefetch(int64, int64) error    { return nil }

func (f file) SyncTo(int64) (fullSync bool, err error) {
	err = f.Sync()
	return err == nil, err
}

// AdviseRandom has an effect only on Linux.
func AdviseRandom(File) {}

// AdviseSequential has an effect only on Linux.
func AdviseSequential(File) {}
