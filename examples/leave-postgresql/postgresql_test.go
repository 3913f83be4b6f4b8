package fates

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
)

// startPostgreSQL starts a server that ends with the test, and listens only on a socket in its own folder.
func startPostgreSQL(t *testing.T) *pgxpool.Pool {
	if _, err := exec.LookPath("initdb"); err != nil && os.Getenv("VERDICT_NEEDS_POSTGRESQL") == "" {
		t.Skip("needs PostgreSQL's initdb, pg_ctl and psql on the PATH")
	}
	dir, err := os.MkdirTemp("/tmp", "fates-") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	var asUser []string
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root
		run(t, "chown", "nobody", dir)
		asUser = []string{"setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups"}
	}
	server := func(args ...string) { run(t, slices.Concat(asUser, args, []string{"-D", dir})...) }
	server("initdb", "-U", "fates", "--locale=C", "--no-sync")
	server("pg_ctl", "start", "-l", dir+"/log", "-o", "-c listen_addresses= -k "+dir)
	t.Cleanup(func() { server("pg_ctl", "stop", "-m", "immediate") })
	pool, err := pgxpool.New(t.Context(), "user=fates dbname=postgres host="+dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Close)
	return pool
}
