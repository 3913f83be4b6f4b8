package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/archive"
)

// A table, and the body of an encrypted segment, is a series of pieces. Each is compressed and encrypted by itself, and comes
// after its length and a checksum. So it can be used as soon as it is read, and be checked or copied without the private key.

const (
	pieceHeadBytes = 4 + 8
	// maxPieceBytes is above any piece, and keeps a damaged length from taking the machine's memory.
	maxPieceBytes = 4 * maxPending
)

var errBadPiece = errors.New("a piece does not match its checksum")

// appendPiece appends a piece whose checksum also covers where it belongs.
func appendPiece(to []byte, keys archive.Keys, where string, packed []byte) ([]byte, error) {
	sealed, err := encrypt(keys, packed)
	to = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(to, uint32(len(sealed))), pieceSum(where, sealed))
	return append(to, sealed...), err
}

func pieceSum(where string, sealed []byte) uint64 {
	return xxhash.Sum64(sealed) ^ xxhash.Sum64String(where)
}

// readPiece returns the next piece as it is stored, in the memory of buffer if it fits, or io.EOF.
func readPiece(from io.Reader, where string, buffer []byte) ([]byte, error) {
	var head [pieceHeadBytes]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(head[:]))
	if size > maxPieceBytes {
		return nil, errChecksum
	} else if cap(buffer) < size {
		buffer = make([]byte, size+size/4)
	}
	if _, err := io.ReadFull(from, buffer[:size]); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	} else if pieceSum(where, buffer[:size]) != binary.LittleEndian.Uint64(head[4:]) {
		return nil, errBadPiece
	}
	return buffer[:size], nil
}

// encrypt and decrypt change nothing in a backup that is not encrypted.
func encrypt(keys archive.Keys, text []byte) ([]byte, error) {
	if !keys.Encrypts() {
		return text, nil
	}
	sealed := bytes.NewBuffer(make([]byte, 0, len(text)+len(text)/1024+1024))
	w, err := keys.Encrypt(sealed)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(text)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

func (f Folder) decrypt(encrypted bool, sealed []byte) ([]byte, error) {
	if !encrypted {
		return sealed, nil
	}
	r, err := f.Keys.Decrypt(bytes.NewReader(sealed))
	if err != nil {
		return nil, err
	}
	text := bytes.NewBuffer(make([]byte, 0, len(sealed)+bytes.MinRead))
	_, err = text.ReadFrom(r)
	return text.Bytes(), err
}
