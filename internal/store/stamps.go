package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/verdict-project/verdict/internal/core/stamps"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/datadir"
)

// stampsKey holds the cluster's id, the last flush at which the store had been found behind, and a stamps.Book.
const stampsKey = "stamps"

// Stamps returns the node's book. A store that has none for its cluster, as after an upgrade or a recovery, begins one under the given
// id of its disk. So a snapshot from before the first book is still taken for the same disk.
func (s *Store) Stamps(disk uint64) (stamps.Book, error) {
	behindAt := s.position.BehindAt()
	stored, ours := bytes.CutPrefix(s.value(metaKey(stampsKey)), s.dir.opts.Cluster[:])
	if !ours {
		return stamps.Book{}.Renewed(disk + behindAt), nil
	}
	r := wire.NewReader(stored)
	known, book := r.Uint(), stamps.ReadBook(&r)
	if err := r.Finish(); err != nil {
		return book, fmt.Errorf("read the stamps in %s: %w", s.dir.Path, err)
	}
	if known != behindAt {
		book = book.Renewed(rand.Uint64() | 1)
	}
	return book, nil
}

// SaveStamps commits the book alone. It may use the reserve of free space, since a node whose disk is too full to vote is still a witness.
func (s *Store) SaveStamps(book *stamps.Book) error {
	s.awaitCheckpoint()
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(datadir.StampReserveBytes, 0); err != nil {
		return err
	}
	return s.confirm(func(f *draft) { s.putStamps(f, book) })
}

func (s *Store) putStamps(f *draft, book *stamps.Book) {
	value := wire.AppendUint(bytes.Clone(s.dir.opts.Cluster[:]), s.position.BehindAt())
	f.Value(metaKey(stampsKey), book.Append(value))
}
