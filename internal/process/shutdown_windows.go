package process

import "context"

// UntilShutdown returns a context that no signal ends, since no node runs on Windows.
func UntilShutdown() (context.Context, context.CancelFunc) {
	return context.WithCancel(context.Background())
}
