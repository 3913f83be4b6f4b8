package deduce

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Magic begins a certificate. The rest is a Proof as JSON, in a gzip stream.
const Magic = "verdict proof by cases, version 1\n"

// Proof says how to refute each alarm of a system. It holds no state, only the
// hashes of outputs, so whoever checks it has to run their own handlers.
type Proof struct {
	System string `json:"system"`
	// Alarms are known by [Outline.AlarmName].
	Alarms map[string]*Split `json:"alarms"`
}

// Split refutes a case. A nil Split claims that the case has no run as it is.
type Split struct {
	// Message is the hash of a message.
	Message []byte `json:"message"`
	Having  *Split `json:"having,omitempty"`
	Lacking *Split `json:"lacking,omitempty"`
}

// ErrUnproved is wrapped by the error for a proof that does not hold.
var ErrUnproved = errors.New("a violation is not ruled out")

// Check returns nil only if no run of the survey's system breaks a promise.
func (p *Proof) Check(ctx context.Context, s *Survey) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	return s.Run(ctx, 0, func(o *Outline) {
		for node, name := range s.Graph.System.Nodes {
			alarms := o.Alarms(s.Graph, node)
			if alarms != nil && !p.Alarms[o.AlarmName(s.Graph, node)].refutes(ctx, o.Ending(ctx, s.Graph, node, alarms)) {
				fail(fmt.Errorf("%w at %s, %s", ErrUnproved, name, o.Describe(s.Graph)))
			}
		}
	})
}

func (s *Split) refutes(ctx context.Context, c *Case) bool {
	if c == nil {
		return true
	}
	if s == nil || len(s.Message) != len(snapshot.Hash{}) || ctx.Err() != nil {
		return false
	}
	message, known := c.Graph.FindOutput(snapshot.Hash(s.Message))
	return known && c.Graph.Output(message).Kind == local.Message &&
		s.Having.refutes(ctx, c.Having(message)) && s.Lacking.refutes(ctx, c.Lacking(message))
}

// Write writes the proof as a certificate.
func (p *Proof) Write(to io.Writer) error {
	if _, err := io.WriteString(to, Magic); err != nil {
		return err
	}
	zipped := gzip.NewWriter(to)
	return errors.Join(json.NewEncoder(zipped).Encode(p), zipped.Close())
}

// Read reads a certificate that is known to begin with Magic.
func Read(from *bufio.Reader) (*Proof, error) {
	if _, err := from.Discard(len(Magic)); err != nil {
		return nil, err
	}
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(zipped) // to its end, where the checksum is
	if err != nil {
		return nil, err
	}
	p := new(Proof)
	return p, json.Unmarshal(body, p)
}
