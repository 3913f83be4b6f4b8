package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/archive"
)

// What is sound in a damaged table can be used without its index, and without the pieces before it.

// salvage finds the data of each table whose index is lost, and sums up what can be read of each damaged table.
func (f Folder) salvage(ctx context.Context, tables []table, encrypted bool) (err error) {
	var listed []archive.Object
	for i := range tables {
		t := &tables[i]
		if t.fault == nil {
			continue
		} else if !t.indexed && listed == nil {
			if listed, err = f.List(ctx, t.Tables.prefix()); err != nil {
				return err
			}
		}
		for _, file := range listed { // if a run was killed there are several, and any of them was read after the first cursor
			if !t.indexed && file.Size > t.Bytes && strings.HasPrefix(file.Name, t.Tables.stem(t.Group)+"-") && strings.HasSuffix(file.Name, dataSuffix) {
				t.Data, t.Bytes, t.Encrypted = file.Name, file.Size, encrypted
			}
		}
		if err := f.sumUp(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

func (f Folder) sumUp(ctx context.Context, t *table) error {
	r, found, slots := f.openTable(ctx, t), newSummarizer(), xxhash.New()
	for r.next() && found.add(&r.Sorted) == nil {
		_, _ = slots.WriteString(r.Slot + "\n") // a hash takes everything
	}
	if t.salvaged = slots.Sum64(); !t.indexed {
		t.summary = found.finish()
	}
	if err := r.close(); !isDamage(err) {
		return err
	}
	return nil
}

// maxLostPieces is how many pieces in a row one damaged stretch may take.
const maxLostPieces = 1 << 12

// nextSoundPiece returns the next piece that matches its checksum, or io.EOF. A length may be damaged too, so it tries each
// place that looks like the start of a piece. The checksum covers the piece's number, so no value in one can pass for another.
func (r *tableReader) nextSoundPiece() ([]byte, error) {
	magic := "\x28\xb5\x2f\xfd" // of zstd
	if r.table.Encrypted {
		magic = "age-"
	}
	for ; ; r.ahead = r.ahead[1:] {
		if enough, err := r.readAhead(pieceHeadBytes + len(magic)); err != nil {
			return nil, err
		} else if !enough {
			return nil, io.EOF
		}
		end := pieceHeadBytes + int(binary.LittleEndian.Uint32(r.ahead))
		if end > maxPieceBytes || !bytes.HasPrefix(r.ahead[pieceHeadBytes:], []byte(magic)) {
			continue
		} else if enough, err := r.readAhead(end); err != nil {
			return nil, err
		} else if !enough {
			continue
		}
		piece := r.ahead[pieceHeadBytes:end]
		where := binary.LittleEndian.Uint64(r.ahead[4:]) ^ xxhash.Sum64(piece)
		for number := r.pieces; number < r.pieces+maxLostPieces; number++ {
			if where == xxhash.Sum64String(fmt.Sprint(r.table.Data, number)) {
				r.pieces, r.ahead = number, r.ahead[end:]
				return piece, nil
			}
		}
	}
}

// readAhead reports whether the file has so many more bytes.
func (r *tableReader) readAhead(size int) (enough bool, err error) {
	if len(r.ahead) < size {
		more := bytes.NewBuffer(r.ahead)
		_, err = more.ReadFrom(io.LimitReader(r.in, int64(max(size-len(r.ahead), 64<<10))))
		r.ahead = more.Bytes()
	}
	if len(r.ahead) >= size { // a failure comes again when more is needed
		return true, nil
	}
	return false, err
}
