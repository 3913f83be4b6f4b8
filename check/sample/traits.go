package sample

import (
	"fmt"
	"hash/fnv"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// traits boils steps and states down to hashes of what they are like. It knows
// them only as a person would, by how they print. It never uses their numbers
// in the graph, which depend on which core came first.
type traits struct {
	graph                   *local.Graph
	inputs, effects, states lazy[uint64]
}

// input identifies an action by its name, and a message by its kind.
func (t *traits) input(node int, in local.Input) uint64 {
	return t.inputs.get(uint32(in)*uint32(len(t.graph.System.Nodes))+uint32(node), func() uint64 {
		action, message := t.graph.Input(node, in)
		if action != "" {
			return hashOf(action)
		}
		return t.kind(message)
	})
}

var word = regexp.MustCompile(`\pL[\pL-]{2,}`)

// kind identifies a message by its type and its first word.
func (t *traits) kind(message local.Output) uint64 {
	body := t.graph.Output(message).Message.Body
	return hashOf(fmt.Sprintf("%T %s", body, word.FindString(fmt.Sprint(body))))
}

// effect identifies the kinds of message that a step sends, and the goals it reaches.
func (t *traits) effect(e local.Effect) uint64 {
	return t.effects.get(uint32(e), func() (kinds uint64) {
		for _, o := range t.graph.Outputs(e) {
			kind := hashOf(t.graph.Output(o).Goal)
			if t.graph.Output(o).Kind == local.Message {
				kind = t.kind(o)
			}
			kinds |= 1 << (kind % 63)
		}
		return kinds | 1<<63
	})
}

// state identifies a node by the words in which it prints, leaving out numbers.
func (t *traits) state(s local.State) uint64 {
	return t.states.get(uint32(s), func() uint64 {
		text := t.graph.Describe(s, func(node check.Node) any { return snapshot.Text(node) }).(string)
		return hashOf(strings.Join(word.FindAllString(text, -1), " "))
	})
}

// lazy is an array of values, each worked out when first asked for.
type lazy[T any] [1 << 16]atomic.Pointer[[1 << 12]atomic.Pointer[T]]

func (l *lazy[T]) get(i uint32, compute func() T) T {
	chunk := &l[i>>12]
	if chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([1 << 12]atomic.Pointer[T]))
	}
	slot := &chunk.Load()[i%(1<<12)]
	if slot.Load() == nil {
		value := compute()
		slot.Store(&value)
	}
	return *slot.Load()
}

func hashOf(text string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(text))
	return mix(h.Sum64(), 0)
}

// mix returns a hash of two numbers (the end of SplitMix64).
func mix(a, b uint64) uint64 {
	x := a + (b+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// drawn is a coin that falls the same way each time for one salt and one key.
func drawn(chance float64, salt, key uint64) bool {
	return float64(mix(salt, key)>>11) < chance*(1<<53)
}
