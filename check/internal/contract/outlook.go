package contract

import (
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/table"
)

// outlook is a contract as one node sees it, with the stages in an order of its own.
// Those in which it has itself sent the same leads have places next to each other.
// Each of its states goes with just a few such runs of places, so labels are short.
type outlook struct {
	// stageAt has the stage at each place, and place is the reverse.
	stageAt []Stage
	place   []uint32
	// others has, for each place, those to which another node can move on.
	others [][]uint32
	// These hold places. Enables goes by the node's triggers, and the rest by message.
	enables, allows, led []table.Bits
}

func (c *Contract) outlook(node int) *outlook {
	messages := c.Graph.OutputCount()
	o := &outlook{stageAt: c.order(node), place: make([]uint32, c.Stages()), others: make([][]uint32, c.Stages()),
		enables: make([]table.Bits, int(machine.FirstMessage)+c.Graph.Inputs(node)),
		allows:  make([]table.Bits, messages), led: make([]table.Bits, messages)}
	for place, id := range o.stageAt {
		o.place[id] = uint32(place)
	}
	for place := range uint32(len(o.stageAt)) {
		s := c.stages.At(o.stageAt[place])
		for _, move := range s.moves {
			if move.Node != node {
				o.others[place] = append(o.others[place], o.place[move.To])
			}
		}
		for b := range local.Free + 1 {
			if (s.spent + b.One()).Within(c.Graph.Limit) {
				o.enables[b].Add(place)
			}
		}
		for message := range s.messages.All() {
			o.allows[message].Add(place)
		}
		for _, lead := range s.leads {
			o.led[lead].Add(place)
		}
	}
	for message := range local.Output(messages) {
		if trigger, ok := machine.TriggerOf(c.Graph.Output(message), node); ok {
			o.enables[trigger] = o.allows[message]
		}
	}
	return o
}

// order sorts the stages by the leads of one node, and then by those of each other.
func (c *Contract) order(node int) []Stage {
	order, keys := make([]Stage, c.Stages()), make([]string, c.Stages())
	for id := range Stage(len(order)) {
		leads := make([][]local.Output, len(c.Graph.System.Nodes))
		for _, lead := range c.stages.At(id).leads {
			from := c.Graph.Output(lead).Message.From
			leads[from] = append(leads[from], lead)
		}
		leads[0], leads[node] = leads[node], leads[0]
		var key []byte
		for _, ofNode := range leads {
			key = local.AppendKey(key, ofNode)
		}
		order[id], keys[id] = id, string(key)
	}
	slices.SortFunc(order, func(a, b Stage) int { return strings.Compare(keys[a], keys[b]) })
	return order
}

// meanwhile returns the places to which the others can move on from the given ones,
// and those too.
func (o *outlook) meanwhile(places []uint32) (seen table.Bits) {
	for len(places) > 0 {
		place := places[len(places)-1]
		if places = places[:len(places)-1]; !seen.Has(place) {
			seen.Add(place)
			places = append(places, o.others[place]...)
		}
	}
	return seen
}

// at returns row i, which is empty for a message that is newer than the outlook.
func at(rows []table.Bits, i local.Output) table.Bits {
	if int(i) >= len(rows) {
		return nil
	}
	return rows[i]
}
