package textfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestATimeInYAMLIsReadAsDatabasesPrintItOrItsLineIsNamed(t *testing.T) {
	var file struct{ At Time }
	for _, text := range []string{"2027-01-09T18:30:00Z", `"2027-01-09T18:30:00Z"`, "2027-01-09 18:30:00", "2027-01-09 18:30:00+00", "2027-01-10 00:00:00.000+05:30", "2027-01-09 18:30:00Z"} {
		if err := DecodeYAML([]byte("at: "+text), &file); err != nil || !file.At.Equal(time.Date(2027, 1, 9, 18, 30, 0, 0, time.UTC)) {
			t.Errorf("%s is read as %v: %v", text, file.At, err)
		}
	}
	for _, text := range []string{"soon", "01/09/2027", "2027-13-09 18:30:00+00", "[]", "1799519400"} {
		if err := DecodeYAML([]byte("\nat: "+text), &file); !strings.HasPrefix(fmt.Sprint(err), "line 2: expected a time") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
