package evidence

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func TestAContainerThatKeepsItsDataMustKeepItsLastingCounter(t *testing.T) {
	for volumes, accepted := range map[string]bool{
		"":                        true, // each start is a new machine
		"/data=ext4":              false,
		"/data=ext4 /stat=ext4":   false,
		"/data=ext4 /state=tmpfs": false,
		"/data=ext4 /state=ext4":  true,
	} {
		mounts := []*procfs.MountInfo{{MountPoint: "/", FSType: "overlay"}}
		for volume := range strings.FieldsSeq(volumes) {
			path, kind, _ := strings.Cut(volume, "=")
			mounts = append(mounts, &procfs.MountInfo{MountPoint: path, FSType: kind})
		}
		if err := checkVolumes("/data", []string{"/state/verdict"}, mounts); (err == nil) != accepted {
			t.Errorf("with the volumes %q: %v", volumes, err)
		}
	}
}
