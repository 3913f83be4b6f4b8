package test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestNothingIsLoadedIntoNodesThatAreTooOldForAWatermark(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	fileWith := func(note string) string {
		file := filepath.Join(t.TempDir(), "export")
		c.check(os.WriteFile(file, []byte(`{"verdict_export":"header","cluster":"`+c.ID()+`","prefix":""}
{"slot":"a","value":"v","owner":"","key":"k"}
`+note+`
{"verdict_export":"trailer","lines":2}
`), 0o600))
		return file
	}
	note, err := json.Marshal(admin.Note{Retired: &stream.Span{Span: seal.Dated("pay/", uint64(time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()))}})
	c.check(err)
	watermark, folder := fileWith(string(note)), t.TempDir()
	c.output("import", watermark)
	c.output("backup", "--until-complete", folder)

	layout, err := topology.Load(c.File)
	c.check(err)
	layout.Level = topology.StrictLevel - 1
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Verdict-Cluster", c.ID())
		if r.URL.Path == "/v1/import" && r.ContentLength == int64(len("[]")) {
			_, _ = w.Write([]byte("{}"))
			return
		} else if r.URL.Path != "/v1/cluster" {
			t.Errorf("the old node got %s %s", r.Method, r.URL)
			w.WriteHeader(http.StatusBadRequest)
		}
		_, _ = w.Write(layout.ForRestore().Marshal())
	}))
	defer old.Close()
	at, id := "--endpoints="+old.Listener.Addr().String(), "--cluster-id="+c.ID()
	c.exits(1, "cannot take the watermark", "restore", at, id, folder)
	c.exits(1, "cannot take the watermark", "import", at, id, "--yes", watermark)
	c.exits(1, "upgrade the nodes first, or give --yes", "import", at, id, fileWith(`{"retired":{"prefix":"old/"}}`))
}
