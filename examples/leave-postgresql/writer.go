// Package fates is a writer that moves from PostgreSQL to Verdict while it runs. docs/backup.md gives the steps.
//
// Its table is: CREATE TABLE fates (id text PRIMARY KEY, fate text NOT NULL, token text NOT NULL).
package fates

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/verdict-project/verdict/client"
)

// Marker is the fate of a row whose payment is decided in Verdict. No real fate may equal it.
const Marker = "ask-verdict"

// Stage is how far a writer has moved. Every writer must have reached one stage before any goes on to the next.
type Stage int

// The stages, in order. Between InsertMarker and Direct, run fence.sql and import the output of rows.sql.
const (
	ObeyMarker   Stage = iota // decides new payments in PostgreSQL, but asks Verdict where it finds the marker
	InsertMarker              // decides new payments in Verdict, and leaves the marker for the others
	Direct                    // no longer uses PostgreSQL
)

// Writer decides the fates of payments.
type Writer struct {
	Table   *pgxpool.Pool
	Verdict *client.Client
}

// Decide proposes a fate, and returns the payment's one fate and whether this token won it.
// After an error, call it again with the same token, at this stage or another.
func (w Writer) Decide(ctx context.Context, stage Stage, id, fate, token string) (decided string, won bool, err error) {
	if stage != Direct {
		inserted := fate
		if stage == InsertMarker {
			inserted = Marker
		}
		// The row decides which system decides.
		if _, err := w.Table.Exec(ctx, "INSERT INTO fates VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", id, inserted, token); err != nil {
			return "", false, err
		}
		var winner string
		if err := w.Table.QueryRow(ctx, "SELECT fate, token FROM fates WHERE id = $1", id).Scan(&decided, &winner); err != nil {
			return "", false, err
		}
		if decided != Marker {
			return decided, winner == token, nil
		}
	}
	decision, err := w.Verdict.Propose(ctx, "payment/"+id+"/fate", []byte(fate), client.WithKey(token))
	return string(decision.Value), decision.Won, err
}
