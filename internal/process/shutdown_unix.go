//go:build unix

package process

import (
	"context"
	"os/signal"
	"syscall"
)

// UntilShutdown returns a context that ends at SIGUSR1, by which a service manager says that the machine is going down.
func UntilShutdown() (context.Context, context.CancelFunc) {
	return signal.NotifyContext(context.Background(), syscall.SIGUSR1)
}
