package textfile

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// ParseTime reads RFC 3339, and the forms in which databases print it: with a space for the T, and with a zone such as +00 or
// +0530. A time without a zone is refused, since it could be in any.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07:00:00"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("expected a time with its zone, such as " + exampleTime)
}

// Time is a time in YAML. It may have one of YAML's own forms, which are in UTC unless they say otherwise, or one that ParseTime reads.
type Time struct{ time.Time }

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *Time) UnmarshalYAML(n *yaml.Node) (err error) {
	if n.ShortTag() == "!!timestamp" {
		return n.Decode(&t.Time)
	} else if t.Time, err = ParseTime(n.Value); err != nil {
		return fmt.Errorf("line %d: %w", n.Line, err)
	}
	return nil
}

// MarshalYAML implements yaml.Marshaler.
func (t Time) MarshalYAML() (any, error) { return t.Time, nil }
