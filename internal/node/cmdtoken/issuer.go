package cmdtoken

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
)

// lapse is how long a stamp is good.
const lapse = 5 * time.Second

// Stamp is a reading of one process's monotonic clock.
type Stamp struct {
	Node    uint32        `json:"node"`
	Process uint64        `json:"process"`
	At      time.Duration `json:"at"`
}

// ageAt returns the time from s to a later stamp, and false if s has lapsed by then.
func (s Stamp) ageAt(now Stamp) (age time.Duration, good bool) {
	age = now.At - s.At
	return age, s.Process == now.Process && 0 <= age && age < lapse
}

// Issuer makes one node's stamps, and judges those that it is shown.
type Issuer struct {
	mesh    *mesh.Mesh
	process uint64
	started time.Time
}

const topicStamp = "stamp"

// NewIssuer returns an Issuer, which answers the other nodes from now on.
func NewIssuer(m *mesh.Mesh) *Issuer {
	d := &Issuer{m, rand.Uint64() | 1, time.Now()}
	m.RPC.Handle(topicStamp, func([]byte) ([]byte, error) { return json.Marshal(d.stamp()) })
	return d
}

func (d *Issuer) stamp() Stamp { return Stamp{d.mesh.ID, d.process, time.Since(d.started)} }

// Age returns how long ago this process made a stamp, and false if it has lapsed or is another's.
func (d *Issuer) Age(s Stamp) (age time.Duration, good bool) { return s.ageAt(d.stamp()) }

// StampOf asks a node for a new stamp.
func StampOf(ctx context.Context, m *mesh.Mesh, node uint32) (s Stamp, _ error) {
	text, err := m.RPC.Ask(ctx, node, topicStamp, nil)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// Admit returns the context of a request with a token, or a Renewal if its stamp has lapsed. Behind a load balancer the stamp is
// often another node's, which is then asked.
func (d *Issuer) Admit(ctx context.Context, given Token) (context.Context, error) {
	t := &admitted{Token: given, issuer: d, stamped: time.Now()}
	if t.Follows {
		t.Stamp = Stamp{}
	}
	if t.Stamp != (Stamp{}) {
		now := d.stamp()
		if t.Stamp.Node != now.Node {
			now, _ = StampOf(ctx, d.mesh, t.Stamp.Node) // the stamp of a silent node has lapsed
		}
		age, good := t.Stamp.ageAt(now)
		if t.stamped = time.Now().Add(-age); !good {
			return ctx, t.renewal(t.Version)
		}
	}
	return context.WithValue(ctx, key{}, t), nil
}
