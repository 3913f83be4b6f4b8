package access_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestARenewedCredentialIsUsedAndOneThatIsHalfWrittenOrAnothersIsNot(t *testing.T) {
	authority, err := access.OpenAuthority(t.TempDir(), topology.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	file, tomorrow := filepath.Join(t.TempDir(), "credential"), time.Now().Add(24*time.Hour)
	for kind, issue := range map[string]func(string, access.Rights, time.Time) (access.Issued, error){
		"token": authority.IssueToken, "certificate": authority.IssueClient,
	} {
		renew := func(name string) {
			issued, err := issue(name+"-"+kind, access.Rights{}, tomorrow)
			if err != nil || os.Rename(issued.Path, file) != nil {
				t.Fatal("cannot renew:", err)
			}
		}
		renew("first")
		t.Setenv("VERDICT_CREDENTIAL", file)
		c, err := access.Settings{}.OrEnvironment().Client()
		if err != nil {
			t.Fatal(err)
		}
		shown := func() string {
			if c.Token != nil {
				return c.Token()
			}
			certificate, _ := c.TLS.GetClientCertificate(nil)
			return certificate.Leaf.SerialNumber.String()
		}
		first := shown()
		if err := os.Truncate(file, 0); err != nil || shown() != first {
			t.Errorf("an empty file has replaced the %s; error %v", kind, err)
		}
		if renew("second"); shown() != first {
			t.Errorf("another identity's %s is shown", kind)
		}
		renew("first")
		renewed := shown()
		if renewed == first {
			t.Errorf("the old %s is still shown", kind)
		}
		if err := os.Remove(file); err != nil || shown() != renewed {
			t.Errorf("without its file, the renewed %s is forgotten; error %v", kind, err)
		}
	}
}
