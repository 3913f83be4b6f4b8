package store

import (
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

// position is stored with every commit.
type position struct {
	evidence.Position
	token uint64 // drawn at random for each commit
}

// mark is that of each point that the commit makes.
func (p *position) mark() uint32 { return uint32(p.token) }

func (p *position) append(b []byte) []byte {
	for _, word := range p.Words() {
		b = wire.AppendUint(b, *word)
	}
	return wire.AppendUint(b, p.token)
}

func (p *position) read(r *wire.Reader) {
	for _, word := range p.Words() {
		*word = r.Uint()
	}
	p.token = r.Uint()
}

func (p *position) decode(b []byte) error {
	r := wire.NewReader(b)
	p.read(&r)
	return r.Finish()
}
