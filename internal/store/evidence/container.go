package evidence

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// inImage is set by Verdict's container images. It says that the root file system ends with the container.
const inImage = "VERDICT_IN_IMAGE"

// CheckStateLasts refuses a container whose data is on a volume, and whose lasting counter is not.
func CheckStateLasts(dataDir string, stateDirs []string) error {
	if os.Getenv(inImage) == "" {
		return nil
	}
	mounts, _ := procfs.GetMounts() // without /proc, no volume is known
	return checkVolumes(dataDir, stateDirs, mounts)
}

func checkVolumes(dataDir string, stateDirs []string, mounts []*procfs.MountInfo) error {
	onVolume := func(dir string) bool {
		return slices.ContainsFunc(mounts, func(m *procfs.MountInfo) bool {
			return m.MountPoint != "/" && m.FSType != "tmpfs" && strings.HasPrefix(dir+"/", m.MountPoint+"/")
		})
	}
	dataDir, err := filepath.Abs(dataDir)
	if err != nil || !onVolume(dataDir) || slices.ContainsFunc(stateDirs, onVolume) {
		return err
	}
	return fmt.Errorf("the lasting counter in %s, which shows on which disk this node last voted, would end with the container: "+
		"give it a named volume, as with '-v NODE-state:/state'", strings.Join(stateDirs, " and "))
}
