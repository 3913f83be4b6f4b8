package test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

var (
	tableSets   = flag.Int("tables.sets", 1, "how many sets of five nodes BenchmarkTables has, each with -large.records and a copy of the command")
	tableGroups = flag.Int("tables.groups", 20, "how many groups each set of the restored cluster has")
)

// BenchmarkTables times the first backup of large nodes with TLS, and its restore. Each set has 20 groups, as in a fleet of fifty.
//
//	go test ./test -run - -bench Tables -benchtime 1x -timeout 1h -large.records 100000000 -large.cores 4
func BenchmarkTables(b *testing.B) {
	sets, dir := *tableSets, filepath.Join(b.TempDir(), "backup")
	records := sets * *largeRecords
	cores, err := local.SetAsideCores(5 * sets * *largeCores)
	if err != nil {
		b.Fatal(err)
	}
	timeShares := func(s site, unit string, args ...string) {
		var copies errgroup.Group
		began, busy := time.Now(), make([]time.Duration, sets)
		for share := range sets {
			copies.Go(func() error {
				cmd := s.command(append(args[:len(args):len(args)], "--share", fmt.Sprint(share+1, "/", sets), dir)...)
				if out, err := cmd.CombinedOutput(); err != nil {
					return fmt.Errorf("%w: %s", err, out)
				}
				busy[share] = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
				return nil
			})
		}
		s.check(copies.Wait())
		b.ReportMetric(float64(records)/time.Since(began).Seconds(), unit+"/s")
		b.ReportMetric(float64(busy[0])/float64(*largeRecords), "command-ns/"+unit)
	}
	shape := local.Config{Nodes: 5 * sets, Groups: 20 * sets, Cores: cores, CoresEach: *largeCores}
	old := startSite(b, shape)
	largeCluster{old.Cluster}.fill(b, old.Nodes, records, appendPlace)
	localtest.StartAll(b, old.Cluster)
	timeShares(old, "saved", "backup", "--until-complete")
	old.Close()

	shape.ForRestore, shape.Groups = true, sets**tableGroups
	site := startSite(b, shape)
	timeShares(site, "restored", "restore")
	site.run(0, "open")

	began := time.Now()
	report, err := backup.At(dir).Verify(b.Context())
	site.check(err)
	b.ReportMetric(float64(records)/time.Since(began).Seconds(), "verified/s")
	b.ReportMetric(float64(report.Bytes)/float64(records), "bytes/slot")
	dir += "-again"
	site.run(0, "backup", "--until-complete", dir)
	if again, err := backup.At(dir).Status(b.Context()); err != nil || report.Decisions != records || again.Decisions != records {
		b.Errorf("of %d records, the backup has %d, and the restored cluster %d: %v", records, report.Decisions, again.Decisions, err)
	}
	for i := 0; i < records; i += records/500 + 1 {
		name := largeName(appendPlace([]byte("p/"), i))
		if got, err := site.propose(string(name), "rival", "rival"); err != nil || got.Won || string(got.Value) != largeRecord(name).Proposal.Value {
			b.Fatalf("a rival for %s gets %+v, %v", name, got, err)
		}
	}
}
