package main

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// consume has a consumer follow the feed through the faults, in one seed of four. The result judges it, and is for when
// the cluster is whole and every caller has ended.
func (w *world) consume() (judge func()) {
	r := hook.Random("feed")
	if r.IntN(4) > 0 {
		return func() {}
	}
	w.result.Faults["watch"]++
	started := make(chan *chaos.Consumer, 1)
	w.clients.spawn(func() {
		started <- w.record.Watch(context.Background(), pick(r, "", "", "", prefixes[0]), pick(r, time.Second, 4*time.Second, 15*time.Second), w.mostSkew, r.IntN(2) == 0)
	})
	return func() {
		consumer := <-started
		consumer.AwaitComplete()
		consumer.Judge(w.findings)
	}
}
