package access

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
)

// A credential names its cluster, so a recovery, which gives the cluster a new id, needs all of them anew.

// CheckCluster returns an error if the authority was founded for another cluster. Its directory then holds that
// cluster's credentials, which would be mistaken for this one's.
func (a *Authority) CheckCluster() error {
	if id, named := strings.CutPrefix(a.signer.Leaf.Subject.CommonName, "Verdict cluster "); named && id != a.cluster.String() {
		return fmt.Errorf("%s holds the credentials of cluster %s, not of cluster %s; after a recovery, use --dir NEW --like %[1]s", a.dir, id, a.cluster)
	}
	return nil
}

// Reissue gives each identity of another directory's access file the same rights here, and new credentials of the
// kinds that it had. Identities keep their names, since those are part of the keys that they have won with.
// A credential that this directory has already is left as it is.
func (a *Authority) Reissue(from string, expires time.Time, report func(Issued, error) error) error {
	path := filepath.Join(from, AccessFile)
	file, err := textfile.Read(path)
	if err != nil {
		return err
	}
	old, err := parsePolicy(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	exists := func(dir, name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	for _, name := range slices.Sorted(maps.Keys(old.Identities)) {
		id, certificate := old.Identities[name], clientRole.file(name)
		if len(id.Tokens) > 0 && !exists(a.dir, "client-"+name+".token") {
			if err := report(a.IssueToken(name, id.Rights, expires)); err != nil {
				return err
			}
		}
		if (len(id.Tokens) == 0 || exists(from, certificate)) && !exists(a.dir, certificate) {
			if err := report(a.IssueClient(name, id.Rights, expires)); err != nil {
				return err
			}
		}
	}
	return nil
}
