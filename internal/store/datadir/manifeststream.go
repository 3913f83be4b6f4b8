package datadir

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Manifest encodes a manifest as it is read, and ends it with its checksum. That of 10,000 groups takes 140 MB.
type Manifest struct {
	Size int // of what has been encoded

	unread       bytes.Buffer
	piece        []byte // scratch
	checksum     *xxhash.Digest
	next, groups int
	appendGroup  func(b []byte, i int) []byte
	pause        func()
	paused       int // the Size at the last pause
}

// pauseBytes take about a fifth of a millisecond to encode and write.
const pauseBytes = 128 << 10

// NewManifest returns the manifest in which some groups follow a head. Reading it calls pause now and then.
func NewManifest(head []byte, groups int, appendGroup func(b []byte, i int) []byte, pause func()) *Manifest {
	m := &Manifest{checksum: xxhash.New(), groups: groups, appendGroup: appendGroup, pause: pause}
	m.add(head)
	return m
}

func (m *Manifest) add(piece []byte) {
	_, _ = m.checksum.Write(piece) // which never fails
	m.unread.Write(piece)
	m.Size += len(piece)
}

func (m *Manifest) Read(p []byte) (int, error) {
	if m.Size-m.paused >= pauseBytes {
		m.paused = m.Size
		m.pause()
	}
	for ; m.unread.Len() < len(p) && m.next <= m.groups; m.next++ {
		if m.next < m.groups {
			m.piece = m.appendGroup(m.piece[:0], m.next)
			m.add(m.piece)
		} else {
			m.add(wire.AppendWord(nil, m.checksum.Sum64()))
		}
	}
	return m.unread.Read(p)
}
