package stream_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestTheProblemThatEndsAFeedKeepsItsReason(t *testing.T) {
	err := new(stream.Event).UnmarshalJSON([]byte(`{"problem":{"status":503,"detail":"this server is stopping"}}`))
	if err == nil || err.Error() != "this server is stopping" {
		t.Errorf("got %q", err)
	}
}
