package chain

import "testing"

func TestARetryIsToldWhoseEntryItsKeyHas(t *testing.T) {
	for owners, want := range map[[2]string]Answer{
		{"billing", "billing"}: {Appended, 7},
		{"billing", ""}:        {Appended, 7},
		{"billing", "other"}:   {KeyReused, 0},
		{"", "billing"}:        {KeyReused, 7},
	} {
		b := Batch{After: 6, Entries: []Entry{{"k", owners[1], "v"}}}
		if got := b.answer(Append{Entry: Entry{"k", owners[0], "v"}}); got != want {
			t.Errorf("%q asks for the entry of %q, and gets %+v", owners[0], owners[1], got)
		}
	}
}
