package peer

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Each end of a connection opens with a hello, the dialler first:
//
//	8  magic
//	2  protocol version
//	2  length of the body
//	   body
//	4  CRC-32C of all the above
//
// Only the body may differ in later versions, so that any two releases can
// tell each other why they will not talk.
const (
	magic    = "VERDICT\x00"
	preamble = len(magic) + 4
)

// Protocol is the version of all that nodes say to each other: see docs/upgrading.md.
const Protocol = 4

var errGarbage = &refusal{"garbage", "the other end does not speak Verdict's peer protocol; clients use a node's PORT, and only other nodes PORT+1"}

type hello struct {
	Cluster     [16]byte
	Fingerprint uint64
	From, To    uint32
	Lane        Lane
	Address     string // where From listens
}

func (h hello) encode() []byte {
	body := wire.AppendString(nil, string(h.Cluster[:]))
	body = wire.AppendWord(body, h.Fingerprint)
	body = wire.AppendUint(body, uint64(h.From))
	body = wire.AppendUint(body, uint64(h.To))
	body = wire.AppendUint(body, uint64(h.Lane))
	return envelope(Protocol, wire.AppendString(body, h.Address))
}

func envelope(version uint16, body []byte) []byte {
	b := little.AppendUint16([]byte(magic), version)
	b = append(little.AppendUint16(b, uint16(len(body))), body...)
	return little.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readHello reads a hello and not a byte more.
func readHello(in io.Reader) (hello, error) {
	b := make([]byte, preamble)
	if n, err := io.ReadFull(in, b); b[0] == handshakeRecord {
		return hello{}, errMixed
	} else if !bytes.HasPrefix([]byte(magic), b[:min(n, len(magic))]) {
		return hello{}, errGarbage
	} else if err != nil {
		return hello{}, err
	}
	version, end := little.Uint16(b[len(magic):]), preamble+int(little.Uint16(b[len(magic)+2:]))
	b = append(b, make([]byte, end+4-preamble)...)
	if _, err := io.ReadFull(in, b[preamble:]); err != nil {
		return hello{}, err
	}
	if little.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return hello{}, errGarbage
	}
	if version != Protocol {
		return hello{}, &refusal{"version", fmt.Sprintf("the other node speaks peer protocol %d and this one %d; upgrade the older of the two", version, Protocol)}
	}
	return decodeHello(b[preamble:end])
}

func decodeHello(body []byte) (hello, error) {
	r := wire.NewReader(body)
	cluster := r.Text()
	h := hello{Fingerprint: r.Word(), From: r.Uint32(), To: r.Uint32(), Lane: Lane(r.UpTo(uint64(lanes - 1))), Address: r.Text()}
	if r.Finish() != nil || len(cluster) != len(h.Cluster) || h.From == 0 {
		return hello{}, errGarbage
	}
	copy(h.Cluster[:], cluster)
	return h, nil
}

// agree says why the sender of ours must not talk to the sender of theirs.
func agree(ours, theirs hello) error {
	const addresses = "; check the addresses in both nodes' cluster files"
	switch {
	case theirs.Cluster != ours.Cluster:
		return &refusal{"cluster", fmt.Sprintf("the other node belongs to another cluster, %x, and this one to %x; give every node the file from one run of `verdict init`", theirs.Cluster, ours.Cluster)}
	case theirs.Fingerprint != ours.Fingerprint:
		return &refusal{"placement", fmt.Sprintf("node %d has another placement of groups; one of the two cluster files was edited, so restore it from a third node", theirs.From)}
	case theirs.From == ours.From:
		return &refusal{"node", fmt.Sprintf("the other end is node %d too; run each node once, under its own --node", ours.From)}
	case theirs.From != ours.To:
		return &refusal{"node", fmt.Sprintf("wrong node: dialled node %d and reached node %d", ours.To, theirs.From) + addresses}
	case theirs.To != ours.From:
		return &refusal{"node", fmt.Sprintf("wrong node: node %d dialled node %d and reached this one, node %d", theirs.From, theirs.To, ours.From) + addresses}
	}
	return nil
}
