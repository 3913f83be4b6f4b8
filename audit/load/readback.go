package load

import (
	"maps"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/audit/door"
	"github.com/verdict-project/verdict/audit/record"
)

const batchSize = 1000

// ReadBack reads every decision that Run was told from every node, and then has each winner ask once more.
// A node that is not there is left out: the judge knows from the timeline whether it should have been.
func (r *Recorder) ReadBack() {
	var reads, retries []record.Call
	for _, slot := range slices.Sorted(maps.Keys(r.told)) {
		reads = append(reads, record.Call{Op: record.Read, Slot: slot})
		if winner := r.told[slot]; winner.Key != "" {
			retries = append(retries, winner)
		}
	}
	present := slices.DeleteFunc(slices.Clone(r.Nodes), func(node *door.Node) bool {
		status := node.HTTP(record.Call{Op: record.Ready}).Status
		return !status.Answers() && !status.Refuses()
	})
	var running sync.WaitGroup
	for _, node := range present {
		running.Go(func() { r.sendAll(node, reads) })
	}
	running.Wait()
	for i, node := range present {
		running.Go(func() { r.sendAll(node, retries[len(retries)*i/len(present):len(retries)*(i+1)/len(present)]) })
	}
	running.Wait()
}

func (r *Recorder) sendAll(node *door.Node, calls []record.Call) {
	for batch := range slices.Chunk(calls, batchSize) {
		start := now()
		answers := node.Batch(batch)
		end := now()
		for i, answer := range answers {
			r.Out.Add(record.Entry{Start: start, End: end, Door: record.ReadBack, Node: node.Name, Call: batch[i], Answer: answer})
		}
	}
}
