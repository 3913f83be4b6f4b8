package test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// BenchmarkProposeMany times batches of the Go client, of which every proposal must win.
//
//	go test ./test -run - -bench ProposeMany
func BenchmarkProposeMany(b *testing.B) {
	c := localtest.Start(b, local.Config{})
	caller, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	if err != nil {
		b.Fatal(err)
	}
	defer caller.Close()
	for _, size := range []int{10, 1000, 300_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			proposals := make([]client.Proposal, size)
			for b.Loop() {
				for i := range proposals {
					proposals[i] = client.Proposal{Slot: rand.Text(), Value: []byte("capture")}
				}
				for _, answer := range caller.ProposeMany(b.Context(), proposals) {
					if !answer.Won {
						b.Fatal("a proposal did not win:", answer.Err)
					}
				}
			}
		})
	}
}
