package datadir

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// Free space that is reserved for checkpoints, and for the work that frees room. On a small disk the reserves are scaled down,
// so that ReserveBytes is at most a quarter of the disk.
const (
	ReserveBytes      = 256 << 20 // longer logs, checkpoints, markers, and a table that is written again
	OpenReserveBytes  = 32 << 20  // the table that the logs become
	StampReserveBytes = 8 << 20   // small commits that go on and on, with which the log may grow by its largest step
	LogReserveBytes   = 1 << 20   // one small commit, with which the log may grow
)

// ScaleReserve returns what a reserve comes to on a disk of some size.
func ScaleReserve(reserve, diskBytes uint64) uint64 {
	return min(reserve, diskBytes/(4*ReserveBytes/reserve))
}

// CheckRoom returns failstop.ErrFull unless size bytes are free beyond a reserve.
func (d *Dir) CheckRoom(reserve, size uint64) error {
	usage, err := d.FS.GetDiskUsage(d.Path)
	if err != nil || usage.TotalBytes == 0 {
		return nil // not every file system can tell, and the fuse is still there
	}
	if need := ScaleReserve(reserve, usage.TotalBytes) + size; usage.AvailBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free and needs %d MiB; make room, and writing resumes",
			failstop.ErrFull, d.Path, usage.AvailBytes>>20, need>>20+1)
	}
	return nil
}

// Plenty remembers that much room was free, and so spares most commits a system call. The zero value remembers nothing.
type Plenty struct {
	until time.Time
	found bool
}

// No disk takes plentyBytes within plentyLasts. A file that is allocated in one call can, and so it could between a check and its write.
const (
	plentyBytes = 1 << 30
	plentyLasts = 20 * time.Millisecond
)

// Has reports whether a write of some size surely leaves every reserve. If not, [Dir.CheckRoom] must decide.
func (p *Plenty) Has(dir *Dir, size int) bool {
	if now := time.Now(); now.After(p.until) {
		usage, err := dir.FS.GetDiskUsage(dir.Path)
		p.until, p.found = now.Add(plentyLasts), err == nil && usage.AvailBytes >= ReserveBytes+plentyBytes
	}
	return p.found && size <= plentyBytes/64
}

// shrinkReserve returns a reserve that leaves at least a quarter of what is free to be used, as far as OpenReserveBytes allows.
func (d *Dir) shrinkReserve(reserve uint64) uint64 {
	for reserve > OpenReserveBytes && d.CheckRoom(reserve*4/3, 0) != nil {
		reserve = reserve * 3 / 4
	}
	return max(reserve, OpenReserveBytes)
}

// Loan is a part of the reserve of free space.
type Loan uint64

// A rule borrows less, so that an operator can still retire more after its steps have freed too little.
const (
	LoanToRule  Loan = ReserveBytes / 4
	LoanToOrder Loan = ReserveBytes / 2

	loanLasts = 30 * time.Second
)

// Reserve is the free space that commits leave. The zero value is ReserveBytes.
type Reserve struct {
	running atomic.Pointer[lending]
	used    atomic.Bool // less than ReserveBytes was free at the last check during a loan
}

// Lend lets commits use a part of the reserve for a while. A full disk could otherwise store neither a marker nor the
// votes that come before it, and so could never be emptied.
func (r *Reserve) Lend(loan Loan, dir *Dir) {
	next := &lending{loan, ReserveBytes - uint64(min(loan, LoanToOrder))}
	switch running := r.running.Load(); {
	case running != nil && running.loan > loan:
		return
	case running != nil && running.loan == loan:
		next.left = running.left // or clients' writes would get more with each renewal
	case loan >= LoanToOrder:
		next.left = dir.shrinkReserve(next.left)
	}
	r.running.Store(next)
	time.AfterFunc(loanLasts, func() { r.running.CompareAndSwap(next, nil) })
}

// lending is a loan that runs, and the reserve that it leaves.
type lending struct {
	loan Loan
	left uint64
}

// Left returns the bytes that a commit must leave free just now.
func (r *Reserve) Left(dir *Dir) uint64 {
	running := r.running.Load()
	if running == nil {
		return ReserveBytes
	}
	r.used.Store(dir.CheckRoom(ReserveBytes, 0) != nil)
	return running.left
}

// InUse reports whether commits go on only by a loan. It never waits for the disk.
func (r *Reserve) InUse() bool { return r.running.Load() != nil && r.used.Load() }
