package recovery

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAGroupIsSparedALooseStepOnlyIfItsDisksCanTell(t *testing.T) {
	const asks = "asks"
	for name, c := range map[string]struct {
		disks     []string
		sealLater bool
		want      string
	}{
		"a disk that was down":                 {[]string{"r--", "--k"}, false, asks},
		"the same, before an import":           {[]string{"r--", "--k"}, true, asks},
		"a disk that stopped within the step":  {[]string{"rr-", "rkk"}, false, asks},
		"one disk that saw the step elsewhere": {[]string{"rrk"}, false, asks},
		"no disk":                              {[]string{"rk-", "rk-"}, false, "retired"},
		"no disk, before an import":            {[]string{"rr-"}, true, "spared"},
		"one disk that has the step":           {[]string{"rrr", "kkk", "kkk"}, false, "retired"},
		"a majority that has not heard of any": {[]string{"r--", "--k", "--k"}, false, "spared"},
	} {
		for choice, chosen := range map[admin.UndatedNames]string{"": asks, admin.KeepUndated: "spared", admin.RetireUndated: "retired"} {
			if c.want != asks {
				chosen = c.want
			}
			if got := fateOfLastGroup(t, Choices{SealLater: c.sealLater, Undated: choice}, c.disks...); got != chosen {
				t.Errorf("%s, with the choice %q: %s, want %s", name, choice, got, chosen)
			}
		}
	}
}

// fateOfLastGroup takes disks with a letter for each group: it has retired the step, keeps the records, or holds nothing.
func fateOfLastGroup(t *testing.T, choices Choices, disks ...string) string {
	layout, _, err := topology.New([]topology.Node{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}, 3)
	if err != nil {
		t.Fatal(err)
	}
	step := []stream.Span{{Span: seal.Dated("r/", 1_800_000_000_000)}}
	var surveys []*Survey
	for _, disk := range disks {
		s := &Survey{Groups: map[uint32]Holdings{}}
		for group, has := range disk {
			switch has {
			case 'r':
				s.Groups[uint32(group)], s.Retired = Holdings{Marked: true, Loose: step}, step
			case 'k':
				s.Groups[uint32(group)] = Holdings{Records: 1}
			}
		}
		surveys = append(surveys, s)
	}
	p := Plan{Retired: step, Choices: choices}
	if p.Spared, err = p.findSpared(layout, surveys); err != nil {
		return "asks"
	} else if retired, _ := p.retirementsOf(2); slices.Equal(retired, step) {
		return "retired"
	}
	return "spared"
}
