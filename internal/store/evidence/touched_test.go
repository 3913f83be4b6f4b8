package evidence

import (
	"strings"
	"testing"
)

func TestANewDiskIsRecordedOnlyOnceTheOldOnesHaveLeft(t *testing.T) {
	id := &Identity{number: 1, recorded: description{Devices: []string{"eui=old"}}}
	for _, step := range []struct{ seen, recorded string }{
		{"eui=old eui=new", "eui=old"}, // a mirror, from which the new disk may be split off as a copy
		{"", "eui=old"},                // sysfs could not be read
		{"eui=new", "eui=new"},
		{"eui=new", "eui=new"},
	} {
		due := step.recorded != id.recorded.Devices[0]
		accepted := id.Accept(Sighting{devices: strings.Fields(step.seen)})
		if record := string(id.TakeRecord()); accepted != due || strings.Contains(record, `["`+step.recorded+`"]`) != due {
			t.Errorf("on %q, a commit is asked for: %t, with the record %s", step.seen, accepted, record)
		}
	}
}
