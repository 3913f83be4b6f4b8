package access

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestATermEndsWithItsCredentialOrWithAnyChangeOfTheFiles(t *testing.T) {
	dir, cluster, now := t.TempDir(), topology.ClusterID{1}, time.Now()
	authority, expires := ok(OpenAuthority(dir, cluster)), now.Add(time.Hour)
	token := ok(LoadClient("", ok(authority.IssueToken("w", Rights{}, expires)).Path)).Token()
	chain := shown(ok(Settings{CA: filepath.Join(dir, CAFile), Credential: ok(authority.IssueClient("w", Rights{}, expires)).Path}.Client()))
	ok(authority.IssueNode("a", nil, expires))
	guard := ok(NewGuard(dir, cluster, "a"))
	for _, authorization := range []string{"Bearer " + token, ""} {
		_, term, err := guard.IdentifyForTerm(authorization, chain)
		if err != nil || !guard.Stands(term, now) || guard.Stands(term, expires.Add(time.Second)) {
			t.Errorf("with %.6q: error %v, or a term until %v", authorization, err, term.expires)
		}
		if ok(0, guard.adopt(ok(guard.read()))); guard.Stands(term, now) {
			t.Errorf("with %.6q: the term outlasts the files", authorization)
		}
	}
	if _, term, _ := guard.IdentifyForTerm("Bearer unknown", nil); guard.Stands(term, now) {
		t.Error("a refusal has a term")
	}
}
