package runs

// memory holds a filter or an index. Large ones lie outside Go's heap, because the garbage collector lets the heap
// grow to a multiple of what is live. Nothing may use the bytes after free.
type memory struct {
	bytes  []byte
	mapped bool
}

// leastMapped keeps small tables from taking a whole page each.
const leastMapped = 16 << 10

func allocate(size int64) memory {
	if size >= leastMapped {
		if b, err := mapMemory(int(size)); err == nil {
			return memory{b, true}
		}
	}
	return memory{bytes: make([]byte, size)}
}

// keep copies a block into memory of its own, and returns its content there.
func (m *memory) keep(block []byte) []byte {
	*m = allocate(int64(len(block)))
	copy(m.bytes, block)
	return m.bytes[headerBytes:]
}

func (m memory) free() {
	if m.mapped {
		unmapMemory(m.bytes)
	}
}
