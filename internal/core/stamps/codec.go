package stamps

import "github.com/verdict-project/verdict/internal/core/wire"

func (s Stamp) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendWord(b, s.Disk), s.Number), uint64(s.Nonce))
}

func readStamp(r *wire.Reader) Stamp { return Stamp{r.Word(), r.Uint(), r.Uint32()} }

// Append appends the greeting's encoding.
func (g Greeting) Append(b []byte) []byte {
	held := g.Held[:]
	for len(held) > 0 && held[len(held)-1] == (Stamp{}) {
		held = held[:len(held)-1]
	}
	b = wire.AppendUint(g.Given.append(b), uint64(len(held)))
	for _, stamp := range held {
		b = stamp.append(b)
	}
	return b
}

// ReadGreeting decodes what Greeting.Append wrote.
func ReadGreeting(r *wire.Reader) Greeting {
	g := Greeting{Given: readStamp(r)}
	for i := range r.UpTo(uint64(len(g.Held))) {
		g.Held[i] = readStamp(r)
	}
	return g
}

// Append appends the book's encoding.
func (b Book) Append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendWord(to, b.disk), uint64(len(b.pages)))
	for _, p := range b.pages {
		to = p.Append(wire.AppendUint(to, uint64(p.peer)))
	}
	return to
}

// ReadBook decodes what Book.Append wrote.
func ReadBook(r *wire.Reader) Book {
	b := Book{disk: r.Word()}
	for range r.Count() {
		b.pages = append(b.pages, page{r.Uint32(), ReadGreeting(r)})
	}
	return b
}
