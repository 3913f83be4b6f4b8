package codec

import "github.com/verdict-project/verdict/internal/core/wire"

// Sorted reads slots with their encoded records, as [AppendEntry] wrote them. Its fields point into those bytes.
type Sorted struct {
	Slot   string
	Record []byte
	rest   wire.Reader
}

// ReadSorted returns a reader that is before the first entry.
func ReadSorted(entries []byte) Sorted { return Sorted{rest: wire.NewReader(entries)} }

// Next moves to the next entry. At the end, or at a malformed entry, it returns false and leaves Record nil.
func (s *Sorted) Next() bool {
	if s.Slot, s.Record = "", nil; s.rest.Len() == 0 {
		return false
	}
	slot, record := s.rest.Bytes(), s.rest.Bytes()
	if len(record) == 0 {
		s.rest.Fail()
		return false
	}
	s.Slot, s.Record = TextOf(slot), record
	return true
}

// Finish returns an error unless all entries were read, and were well formed.
func (s *Sorted) Finish() error { return s.rest.Finish() }

// AppendEntry appends a slot with its encoded record.
func AppendEntry(to []byte, slot string, record []byte) []byte {
	return AppendBytes(wire.AppendString(to, slot), record)
}
