package client_test

import (
	"testing"

	"github.com/verdict-project/verdict/client"
)

func BenchmarkOnce(b *testing.B) {
	c, err := client.New(endpoints, client.WithCluster(clusterID))
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	call := func(b *testing.B, name string) {
		if _, err := c.Once(b.Context(), name, request, numbered); err != nil {
			b.Error(err)
		}
	}
	done := freshSlot()
	call(b, done)
	b.Run("first call", func(b *testing.B) {
		for b.Loop() {
			call(b, freshSlot())
		}
	})
	b.Run("replay", func(b *testing.B) {
		for b.Loop() {
			call(b, done)
		}
	})
	b.Run("many first calls", func(b *testing.B) {
		b.SetParallelism(16)
		b.RunParallel(func(calls *testing.PB) {
			for calls.Next() {
				call(b, freshSlot())
			}
		})
	})
	b.Run("listing of a name", func(b *testing.B) { // what reading ahead saves
		for b.Loop() {
			for _, err := range c.List(b.Context(), client.ListQuery{Prefix: done + "/once/"}) {
				if err != nil {
					b.Fatal(err)
				}
			}
		}
	})
}
