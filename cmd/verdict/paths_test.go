package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// runChecks runs a command line as far as its checks, and reports whether the command itself would have begun.
func runChecks(line ...string) (began bool, err error) {
	root := newRootCommand()
	cmd, _, _ := root.Find(line)
	cmd.RunE = func(*cobra.Command, []string) error { began = true; return nil }
	root.SetOut(io.Discard)
	root.SetArgs(line)
	err = root.Execute()
	return began, err
}

func TestNoCommandTakesAnAddressForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"backup _", "backup status --max-lag 1s _", "backup verify _", "restore _", "export -o _", "import _", "watch --cursor-file _ p/",
		"certs --dir _", "certs --like _", "dev --data _", "bench --data _", "chaos --out _", "chaos --record _", "chaos judge a _",
		"serve --cluster c --node a --data _", "serve --cluster c --node a --data d --rollback-counter-dir _",
		"serve --cluster c --node a --data d --audit-log _", "bootstrap --cluster _", "node apply --dry-run _",
		"recover a=d b=_", "recover --out _ a=d", "recover survey a=_", "recover plan a _", "recover apply _ a=d", "recover apply p a=_",
		"check --trace _", "check --certificate _", "replay --html _ t", "verify _", "propose --ca _ s v",
	} {
		for path, local := range map[string]bool{
			"s3://key:secret@bucket/v": false, "file:///v": false, "gs:/v": false, "remote:v": false, "me@10.0.0.1:/v": false, "$HOME/s3://v": false, "~/v": false,
			"nas:": false, "s3:2027/v": false, "me@10.0.0.1:01/v": false, "[::1]:/v": false,
			"v": true, "/v/a:b": true, "./s3:/bucket": true, "v-2027-01-09T18:30:00": true, `C:\v`: true,
		} {
			began, err := runChecks(strings.Fields(strings.Replace(line, "_", path, 1))...)
			if code, message := explain(newRootCommand(), err); began != local || !local && (code != exitUsage || strings.Contains(message, "secret")) {
				t.Errorf("%s with %s: began %v, exit %d: %s", line, path, began, code, message)
			}
		}
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("the commands left %v", left)
	}
}

func TestANameOrAValueMayBeAURL(t *testing.T) {
	for _, line := range []string{"propose --key k://k s://s v://v", "read s://s", "watch --cursor-file f s://s", "export --prefix s://s", "retire --before s://t s://"} {
		if began, err := runChecks(strings.Fields(line)...); !began {
			t.Errorf("%s: %v", line, err)
		}
	}
}
