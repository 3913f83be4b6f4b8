package store

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// A page has hundreds of records. If each read takes 200 ms, one after another they come far more slowly than a group writes new ones,
// and a catch-up never ends. But a slow disk is seldom slower for being asked many things at once. So reads overlap once one has been slow.
const (
	slowRead   = 10 * time.Millisecond
	overlapped = 256
)

// Records is Record for many slots.
func (g *Group) Records(slots []string) (records []paxos.Record, err error) {
	err = g.store.use(func() error {
		return g.lookUpEach(slots, func(record paxos.Record) bool {
			records = append(records, record)
			return true
		})
	})
	return records, err
}

// lookUpEach shows visit the records of some slots in order, until it returns false.
func (g *Group) lookUpEach(slots []string, visit func(paxos.Record) bool) error {
	var one [1]paxos.Record
	for records := one[:]; len(slots) > 0; {
		var err error
		began := time.Now()
		if records = records[:min(len(records), len(slots))]; len(records) == 1 {
			records[0], err = g.lookUp(slots[0])
		} else {
			err = g.lookUpAtOnce(slots, records)
		}
		if slots = slots[len(records):]; err != nil {
			return err
		}
		for _, record := range records {
			if !visit(record) {
				return nil
			}
		}
		if records = one[:]; time.Since(began) >= slowRead {
			records = make([]paxos.Record, overlapped)
		}
	}
	return nil
}

func (g *Group) lookUpAtOnce(slots []string, records []paxos.Record) error {
	var reads errgroup.Group
	for i := range records {
		reads.Go(func() (err error) {
			records[i], err = g.lookUp(slots[i])
			return err
		})
	}
	return reads.Wait()
}
