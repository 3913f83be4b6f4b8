package toy

import (
	"bytes"
	"context"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
)

// Verify checks a certificate against a system, whichever it names.
func Verify(ctx context.Context, file []byte, system *check.System) error {
	_, err := certificate.Verify(ctx, bytes.NewReader(file), func(string) (*check.System, error) { return system, nil })
	return err
}
