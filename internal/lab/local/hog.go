package local

import (
	"context"
	"fmt"
	"os/exec"
	"time"
)

// hogs is how many busy loops share a node's cores, for each of them.
const hogs = 3

// Hog has busy loops share the node's cores for a while, as a noisy neighbour would. It returns once they run.
func (n *Node) Hog(while time.Duration) error {
	for range hogs * len(n.cores) {
		ctx, cancel := context.WithTimeout(context.Background(), while)
		loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		if err := spawn(loop, n.cores); err != nil {
			cancel()
			return fmt.Errorf("start a busy loop beside node %s: %w", n.Name, err)
		}
		go func() {
			defer cancel()
			_ = loop.Wait() // it ends by being killed
		}()
	}
	return nil
}
