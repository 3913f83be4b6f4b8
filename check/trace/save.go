package trace

import (
	"bytes"
	"os"

	"github.com/verdict-project/verdict/check"
)

// Save writes the trace of sys to path, and its page to path + ".html".
func (t *Trace) Save(sys *check.System, path string) error {
	if err := os.WriteFile(path, []byte(t.String()), 0o644); err != nil {
		return err
	}
	result, err := t.Replay(sys)
	if err != nil {
		return err
	}
	return result.SavePage(path + ".html")
}

// SavePage writes the page of [Result.WritePage] to a file.
func (r Result) SavePage(path string) error {
	var page bytes.Buffer
	if err := r.WritePage(&page); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
