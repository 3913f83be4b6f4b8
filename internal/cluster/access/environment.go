package access

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
)

// DevPort is the port of the first node of "verdict dev", where clients look by default.
const DevPort = 7400

// Settings say how to reach a cluster. The command line and the Go client share them.
//
// CA and Credential: TLS is off since it needs the cluster's files, and "verdict dev" has none. Turn it on for every cluster
// that has it. It gains secrecy and an identity, and with a token added 6 to 9% to the p99 over HTTP and in Go, on an
// earlier server (journal/who-may-decide.md).
type Settings struct {
	Endpoints  string // HOST:PORT,...
	CA         string // the file of the authority to trust
	Credential string // the file of a certificate with its key, or of a token
	Cluster    string // the id of the cluster, which is needed unless the credential names it
}

// OrEnvironment returns s with each empty setting taken from its environment variable.
func (s Settings) OrEnvironment() Settings {
	return Settings{
		Endpoints:  cmp.Or(s.Endpoints, os.Getenv("VERDICT_ENDPOINTS")),
		CA:         cmp.Or(s.CA, os.Getenv("VERDICT_CA")),
		Credential: cmp.Or(s.Credential, os.Getenv("VERDICT_CREDENTIAL")),
		Cluster:    cmp.Or(s.Cluster, os.Getenv("VERDICT_CLUSTER")),
	}
}

// Client loads the files. It speaks TLS if there is one, or if an endpoint begins with https://.
// The files are read again for each connection, so that a long-running program sees them renewed.
// So is any access file beside the authority's, for the certificates that it revokes.
func (s Settings) Client() (Client, error) {
	if s.CA == "" && s.Credential == "" && !strings.Contains(s.Endpoints, "https://") {
		return Client{Cluster: s.Cluster}, nil
	}
	c, err := LoadClient(s.CA, "")
	if c.Cluster = s.Cluster; err == nil && s.CA != "" {
		err = c.followAuthorities(s.CA)
	}
	if err == nil && s.Credential != "" {
		err = c.followCredential(s.Credential)
	}
	return c, err
}

// Addresses returns the nodes to ask, by default three of "verdict dev", which is enough to find the others.
func (s Settings) Addresses() ([]string, error) {
	if s.Endpoints == "" {
		dev := func(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
		return []string{dev(DevPort), dev(DevPort + 2), dev(DevPort + 4)}, nil
	}
	addresses := strings.Fields(strings.ReplaceAll(s.Endpoints, ",", " "))
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%q names no endpoint; write HOST:PORT, or several with commas between", s.Endpoints)
	}
	for i, address := range addresses {
		addresses[i] = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://"), "/")
		if _, _, err := net.SplitHostPort(addresses[i]); err != nil {
			return nil, fmt.Errorf("cannot read the endpoint %q; write HOST:PORT, and an IPv6 address as in [::1]:7400", address)
		}
	}
	return addresses, nil
}
