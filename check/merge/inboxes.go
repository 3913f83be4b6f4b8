package merge

import (
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// A core forgets the messages that it sets aside, which is what lets boxes merge.
// The verifier may not. So each core also has a full inbox: all that was sent to
// it, or to any core that leads to it, in any box.

// flow adds to the full inbox of a core: a message, or else all that another has.
type flow struct {
	from, to uint32
	message  *local.OutputInfo
}

// link notes that whatever is in the full inbox of one core is in that of another.
func (s *search) link(from, to uint32) struct{} {
	if from != to {
		*s.flows.At(s.flows.Add(1)) = flow{from: from, to: to}
	}
	return struct{}{}
}

// post notes that a message is in the full inbox of a core.
func (s *search) post(message *local.OutputInfo, to uint32) {
	*s.flows.At(s.flows.Add(1)) = flow{to: to, message: message}
}

// spreadInboxes brings the full inboxes up to date. No worker may be running.
func (s *search) spreadInboxes() {
	var grown []*core
	pour := func(from, to *core) {
		if !from.full.Within(to.full) {
			to.full.AddAll(from.full)
			grown = append(grown, to)
		}
	}
	flows := s.flows
	s.flows = new(table.Rows[flow])
	for i := range uint32(flows.Len()) {
		f := flows.At(i)
		if to := s.cores.At(f.to); f.message == nil {
			from := s.cores.At(f.from)
			from.leadsTo = append(from.leadsTo, f.to)
			pour(from, to)
		} else if !to.full.Has(uint32(f.message.Input)) {
			to.full.Add(uint32(f.message.Input))
			grown = append(grown, to)
		}
	}
	for ; len(grown) > 0; grown = grown[1:] {
		for _, to := range grown[0].leadsTo {
			pour(grown[0], s.cores.At(to))
		}
	}
}
