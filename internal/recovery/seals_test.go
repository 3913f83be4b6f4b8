package recovery

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAGroupIsSparedALooseStepOnlyIfItsDisksCanTell(t *testing.T) {
	for name, c := range map[string]struct {
		disks             []string
		sealLater, spared bool
	}{
		"a disk that was down":                 {disks: []string{"r--", "-kk"}},
		"the same, before an import":           {disks: []string{"r--", "-kk"}, sealLater: true},
		"a disk that stopped within the step":  {disks: []string{"rr-", "rkk"}},
		"no disk":                              {disks: []string{"rk-"}},
		"no disk, before an import":            {disks: []string{"rr-"}, sealLater: true, spared: true},
		"a disk that saw the step":             {disks: []string{"rrk"}, spared: true},
		"a majority that has not heard of any": {disks: []string{"r--", "--k", "--k"}, spared: true},
	} {
		if sparesLastGroup(t, c.sealLater, c.disks...) != c.spared {
			t.Errorf("%s: spared is %t", name, !c.spared)
		}
	}
}

// sparesLastGroup takes disks with a letter for each group: it has retired the step, keeps the records, or holds nothing.
func sparesLastGroup(t *testing.T, sealLater bool, disks ...string) bool {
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
	p := Plan{Retired: step, Choices: Choices{SealLater: sealLater}}
	p.Spared = p.findSpared(layout, surveys)
	retired, _ := p.retirementsOf(2)
	return !slices.Equal(retired, step)
}
