package edge

import (
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/process"
)

// Requests reserve what they and their answers hold from a budget, and get 429 when it is spent. Nothing waits for the
// budget, so there is no deadlock, and it treats callers fairly.
//
// It has no lock, which every request on every core would take twice. So threads that reserve at the same moment can
// pass a limit by one reservation each.

// The budget's limits. Those for the whole node shrink with its memory.
const (
	maxNodeBytes = 384 << 20
	maxConnBytes = 128 << 20 // room for a batch of the largest answers
	// A caller may hold callerShare times what is left free. One alone gets three quarters of
	// the budget, and however many are greedy, there is room for one that holds little.
	callerShare = 3
	// A read may begin to wait only while its connection and its caller have this much room
	// left. Waits can last for hours, and would otherwise keep out the proposals that end them.
	spareBytes = 16 << 20
	// Callers without a credential have room of their own, beside maxNodeBytes: enough for some 4,000 health checks. A
	// connection that has shown no credential may take half of it. They can ask only for small things.
	maxAnonymousBytes        = 64 << 20
	maxAnonymousRequestBytes = 128 << 10
)

// budget counts the bytes that are reserved on a node.
type budget struct {
	held      atomic.Int64
	anonymous atomic.Int64 // not part of held
	accounts  sync.Map     // by identity. Without TLS everybody is one caller
}

// account counts the bytes of one caller.
type account struct {
	name    string
	held    atomic.Int64
	waiting atomic.Int64 // the part of that which is for reads that wait
}

func (b *budget) total() int { return int(b.held.Load() + b.anonymous.Load()) }

// share returns how much one caller may hold once n more bytes are reserved.
func (b *budget) share(n int64) int64 {
	return callerShare * (process.Fit(maxNodeBytes) - b.held.Load() - n)
}

func (c *Conn) accountOf(name string) *account {
	a := c.account.Load()
	if a == nil || a.name != name {
		stored, known := c.set.budget.accounts.Load(name)
		if !known {
			stored, _ = c.set.budget.accounts.LoadOrStore(name, &account{name: name})
		}
		a = stored.(*account)
		c.account.Store(a)
	}
	return a
}

// Reservation is the bytes that one request holds. They count for its connection, its caller and the node.
type Reservation struct {
	conn   *Conn
	caller *account // nil for an anonymous caller
	bytes  atomic.Int64
}

// released is a Reservation's bytes once it has ended.
const released = -1

// Open readies an empty reservation for a request on c. The identity is nil without TLS, and for an anonymous caller.
func (r *Reservation) Open(c *Conn, id *access.Identity) {
	if r.conn = c; id != nil {
		r.caller = c.accountOf(id.Name)
	} else if !c.set.guarded {
		r.caller = c.accountOf("")
	}
}

// Sibling returns an empty reservation for the same connection and caller.
func (r *Reservation) Sibling() *Reservation { return &Reservation{conn: r.conn, caller: r.caller} }

// Bytes returns how much is reserved.
func (r *Reservation) Bytes() int { return int(max(r.bytes.Load(), 0)) }

// Grow reserves n more bytes, and reports whether there was room for them.
func (r *Reservation) Grow(n int) bool {
	for more := int64(n); more > 0; {
		own := r.bytes.Load()
		if own == released || !r.fits(more) {
			return false
		}
		if r.bytes.CompareAndSwap(own, own+more) {
			r.count(more)
			break
		}
	}
	return true
}

// Shrink gives back n bytes, or all if it has fewer.
func (r *Reservation) Shrink(n int) {
	for own := r.bytes.Load(); own > 0; own = r.bytes.Load() {
		if less := min(int64(n), own); r.bytes.CompareAndSwap(own, own-less) {
			r.count(-less)
			return
		}
	}
}

// Release gives back everything. Calls that end later find no room.
func (r *Reservation) Release() {
	if own := r.bytes.Swap(released); own > 0 {
		r.count(-own)
	}
}

// BeginWait reports whether there is room for one more waiting read, which has reserved n bytes. If so, call EndWait.
func (r *Reservation) BeginWait(n int) bool {
	if r.caller == nil || r.bytes.Load() == released || !r.fits(spareBytes) ||
		r.caller.held.Load()+spareBytes > r.conn.set.budget.share(spareBytes) {
		return false
	}
	r.caller.waiting.Add(int64(n))
	return true
}

// EndWait ends what BeginWait began.
func (r *Reservation) EndWait(n int) { r.caller.waiting.Add(-int64(n)) }

func (r *Reservation) fits(n int64) bool {
	b, onConn := &r.conn.set.budget, r.conn.reserved.Load()+n
	switch {
	case onConn > maxConnBytes && !r.conn.backpressure.shared.Load(): // or one caller could fill a load balancer's
		return false
	case r.caller == nil:
		return r.bytes.Load()+n <= maxAnonymousRequestBytes && b.anonymous.Load()+n <= process.Fit(maxAnonymousBytes) &&
			(onConn <= process.Fit(maxAnonymousBytes)/2 || r.conn.identified.Load())
	}
	// A caller's share shrinks as others reserve, and its waits cannot. They must not keep out its other calls.
	own, share := r.caller.held.Load()+n, b.share(n)
	return own <= share || own-r.caller.waiting.Load() <= min(spareBytes, share)
}

func (r *Reservation) count(n int64) {
	b := &r.conn.set.budget
	r.conn.reserved.Add(n)
	if r.caller == nil {
		b.anonymous.Add(n)
		return
	}
	r.caller.held.Add(n)
	b.held.Add(n)
}
