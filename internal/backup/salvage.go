package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/archive"
)

// What is sound in a damaged table can be used without its index, and without the pieces before it. So can the sound members of a segment.

const zstdMagic, gzipMagic, ageMagic = "\x28\xb5\x2f\xfd", "\x1f\x8b\x08", "age-"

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
	magic := zstdMagic
	if r.table.Encrypted {
		magic = ageMagic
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

// salvageSegments adds the unsound segments that are of the cluster and have no sound parts. They follow the unbroken ones,
// so no time, seal or place of progress rests on them.
func (r *Report) salvageSegments(ctx context.Context, f Folder) error {
	defer r.findConflicts()
	for _, u := range r.unsound {
		s := u.segment
		if s.End == "" {
			s.header = r.standIn(&s)
		}
		soundKin := func(other segment) bool { return !other.salvaged && (s.covers(&other) || other.covers(&s)) }
		if !r.broken || s.Cluster != r.Cluster || slices.ContainsFunc(r.sound, soundKin) {
			continue
		}
		lines, err := f.soundLines(ctx, &s)
		if err != nil {
			return err
		}
		s.salvaged, s.checked, s.Decisions = true, false, 0
		for text := range lines {
			s.Decisions += bytes.Count(text, []byte("\n"))
		}
		r.sound, r.Decisions = slices.Insert(r.sound, r.unbroken, s), r.Decisions+s.Decisions
	}
	return nil
}

// standIn returns a header for a segment whose own is lost, or else none. Only that header named its cluster. So the segment is taken
// for this backup's only if no file shows another backup, and no other file has its numbers.
func (r *Report) standIn(s *segment) header {
	rival := func(other segment) bool {
		foreign := other.Cluster != "" && other.Cluster != r.Cluster
		return foreign || other.name() != s.name() && other.first <= s.last && s.first <= other.last && !s.covers(&other) && !other.covers(s)
	}
	if r.mixed || slices.ContainsFunc(r.sound, rival) || slices.ContainsFunc(r.unsound, func(u unsound) bool { return rival(u.segment) }) {
		return header{}
	}
	last := r.sound[len(r.sound)-1]
	return header{Format: last.Format, Cluster: last.Cluster, Backup: last.Backup, place: last.place}
}

// soundLines yields the text of each member of a damaged segment that passes its own checksum, and has only valid decisions.
func (f Folder) soundLines(ctx context.Context, s *segment) (iter.Seq[[]byte], error) {
	var content []byte
	file, err := f.open(ctx, s.name())
	if err == nil {
		content, err = io.ReadAll(file)
		file.Close()
	}
	if err != nil && !isDamage(err) {
		return nil, err
	}
	return func(yield func([]byte) bool) {
		for rest := content; len(rest) > 0; {
			text, size := f.memberAt(rest, s.Encrypted)
			if rest = rest[max(size, 1):]; len(text) > 0 && areDecisions(text) && !yield(text) {
				return
			}
		}
	}, nil
}

// memberAt returns the text and the size of the sound member or piece with which some bytes begin, if they do.
func (f Folder) memberAt(start []byte, encrypted bool) (text []byte, size int) {
	in := bytes.NewReader(start)
	packed := in
	if encrypted {
		if !bytes.HasPrefix(start[min(pieceHeadBytes, len(start)):], []byte(ageMagic)) {
			return nil, 0
		}
		piece, err := readPiece(in, "", nil)
		if err == nil {
			piece, err = f.decrypt(true, piece)
		}
		if packed = bytes.NewReader(piece); err != nil {
			return nil, 0
		}
	} else if !bytes.HasPrefix(start, []byte(gzipMagic)) {
		return nil, 0
	}
	z, err := gzip.NewReader(packed)
	if err != nil {
		return nil, 0
	}
	z.Multistream(false)
	if text, err = io.ReadAll(z); err != nil {
		return nil, 0
	}
	return text, len(start) - in.Len()
}

func areDecisions(text []byte) bool {
	for _, err := range admin.ReadLines(bytes.NewReader(text), 0) {
		if err != nil {
			return false
		}
	}
	return true
}

// readSalvaged is readLines for such a segment.
func (f Folder) readSalvaged(ctx context.Context, s *segment, use func(lines io.Reader) error) error {
	lines, err := f.soundLines(ctx, s)
	if err != nil || s.Decisions == 0 {
		return err
	}
	out, in := io.Pipe()
	defer func() { _ = out.Close() }() // a pipe always closes
	go func() {
		defer func() { _ = in.Close() }()
		for text := range lines {
			if _, err := in.Write(text); err != nil {
				return
			}
		}
	}()
	return use(out)
}
