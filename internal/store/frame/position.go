package frame

import (
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

// Position is stored with every commit.
type Position struct {
	evidence.Position
	Token uint64 // drawn at random for each commit
}

// Mark is that of each point that the commit makes.
func (p *Position) Mark() uint32 { return uint32(p.Token) }

// Append appends the position's encoding.
func (p *Position) Append(b []byte) []byte {
	for _, word := range p.Words() {
		b = wire.AppendUint(b, *word)
	}
	return wire.AppendUint(b, p.Token)
}

// Read decodes what Append wrote.
func (p *Position) Read(r *wire.Reader) {
	for _, word := range p.Words() {
		*word = r.Uint()
	}
	p.Token = r.Uint()
}

// Decode is Read for bytes that hold nothing else.
func (p *Position) Decode(b []byte) error {
	r := wire.NewReader(b)
	p.Read(&r)
	return r.Finish()
}
