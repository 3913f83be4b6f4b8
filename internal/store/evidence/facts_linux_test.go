package evidence

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// layOut returns a new directory in which a script has run.
func layOut(t *testing.T, script string) string {
	shell := exec.Command("sh", "-ec", script)
	shell.Dir = t.TempDir()
	if out, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return shell.Dir
}

func TestADiskIsKnownByItsSerialNumberBeneathPartitionsAndVolumes(t *testing.T) {
	base := layOut(t, `mkdir -p nvme/p1 virtio scsi/device plain raid/slaves lvm/slaves
		echo 1 >nvme/p1/partition; echo eui.01 >nvme/wwid; echo vol-2 >virtio/serial; echo naa.03 >scsi/device/wwid
		ln -s ../../nvme/p1 ../../virtio ../../scsi ../../plain raid/slaves; ln -s ../../raid lvm/slaves`)
	was := serialsOf(filepath.Join(base, "lvm"))
	if got := strings.Join(was, " "); got != "eui=01 naa=03 serial=vol-2" {
		t.Fatalf("the serial numbers are %s", got)
	}
	for now, other := range map[string]bool{"": false, "eui=01 naa=04": false, "uuid=05": false, "eui=06": true} {
		if otherDevices(was, strings.Fields(now)) != other {
			t.Errorf("%q is taken for another device: %t", now, !other)
		}
	}
}

func TestASnapshotOfLVMIsToldFromItsVolumeOnTheSameDisk(t *testing.T) {
	base := layOut(t, `mkdir -p disk volume/dm volume/slaves; echo vol-1 >disk/serial; ln -s ../../disk volume/slaves
		cp -a volume snapshot; cp -a volume crypt; echo LVM-a >volume/dm/uuid; echo LVM-b >snapshot/dm/uuid; echo CRYPT-c >crypt/dm/uuid`)
	was := serialsOf(filepath.Join(base, "volume"))
	for name, other := range map[string]bool{"volume": false, "snapshot": true, "crypt": false, "disk": false} {
		if otherDevices(was, serialsOf(filepath.Join(base, name))) != other {
			t.Errorf("%s is taken for another device: %t", name, !other)
		}
	}
	if !otherDevices(was, []string{"serial=vol-2", "lvm=a"}) {
		t.Error("a copy of the volume on another disk is taken for the original")
	}
}
