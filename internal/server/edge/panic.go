package edge

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
)

// ContainPanic, when deferred, makes a panic cost only the connection that was being served.
//
// But a request's goroutine also runs replicas, under their group's lock. A panic there has left the
// lock held and the replica half changed, so it must stop the node, which net/http's recover would prevent.
func ContainPanic(log *slog.Logger, c io.Closer) {
	cause := recover()
	switch {
	case cause == nil:
		return
	case cause == http.ErrAbortHandler:
		panic(cause)
	case insideNode():
		fatal := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go panic(fatal) // on a goroutine where nothing recovers
		select {}
	}
	log.Error("closed a client's connection after a panic; please report this bug", "panic", cause, "stack", string(debug.Stack()))
	c.Close()
}

// insideNode reports whether the node or its store is on the calling goroutine's stack.
func insideNode() bool {
	callers := make([]uintptr, 1<<10)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.Contains(frame.Function, "/internal/node") || strings.Contains(frame.Function, "/internal/store") {
			return true
		}
	}
	return false
}
