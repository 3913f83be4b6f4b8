// Package access says who is at the other end of a connection, and what they may
// do. An Authority makes credentials, a node's Guard checks them, and a Client
// presents one. They share the layout of one directory:
//
//	ca.pem             the authorities that everyone trusts
//	access.yaml        identities, their rights and the hashes of their tokens
//	node-NAME.pem      a node's certificate and key
//	client-NAME.pem    a client's, or else client-NAME.token
//	authority.key      makes more of them, and belongs on no node
//
// A certificate and its key are one file, so that one rename replaces both.
package access

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// The files that every node needs, besides its own certificate.
const (
	CAFile     = "ca.pem"
	AccessFile = "access.yaml"
)

// Rights are what an identity may do. The empty prefix covers every slot.
type Rights struct {
	Admin   bool     `yaml:"admin,omitempty"`
	Observe bool     `yaml:"observe,omitempty"`
	Read    []string `yaml:"read,omitempty,flow"`
	Propose []string `yaml:"propose,omitempty,flow"`
	// Rate, unless zero, is the most calls a second that each node takes from the identity.
	// Beside a flood of 1,000 callers, a limit kept another tenant's p99 at 3.8 to 4.7 ms, against 69 to 86 without; later
	// builds did worse. It is off since only the operator knows what a tenant needs. Set it wherever teams share a cluster
	// (journal/sharing-a-cluster.md). Admin and Observe are off so that an identity has no right that it was not given.
	Rate uint `yaml:"rate,omitempty"`
}

// MayObserve reports whether the rights cover the cluster's status and everybody's metrics, which show no slot.
func (r Rights) MayObserve() bool { return r.Observe || r.Admin }

// MayPropose reports whether the rights cover proposing for the slot.
func (r Rights) MayPropose(slot string) bool { return covers(r.Propose, slot) }

// MayRead is true of a proposer too, who is told the decision anyway.
func (r Rights) MayRead(slot string) bool { return covers(r.Read, slot) || r.MayPropose(slot) }

func covers(prefixes []string, slot string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(slot, prefix) })
}

// Identity is a client. It outlives its credentials, and may have several at once.
type Identity struct {
	Name   string `yaml:"-"`
	Rights `yaml:",inline"`
	Tokens []tokenEntry `yaml:"tokens,omitempty"`
	// Subjects name its certificates that lack Verdict's URI, such as "CN=billing" or "DNS:billing.example.com".
	Subjects []string `yaml:"subjects,omitempty,flow"`
}

// tokenEntry is all that a node knows of a token. A fast hash will do, since a
// token is 128 random bits and no password.
type tokenEntry struct {
	SHA256  string        `yaml:"sha256"`
	Expires textfile.Time `yaml:"expires"`
}

type tokenHash = [sha256.Size]byte

func hashToken(token string) tokenHash { return sha256.Sum256([]byte(token)) }

// policy is the access file.
type policy struct {
	Revoked    []string             `yaml:"revoked,flow"`
	Identities map[string]*Identity `yaml:"identities"`
	Nodes      map[string]nodeEntry `yaml:"nodes,omitempty"`

	revoked  []*big.Int
	bearers  map[tokenHash]bearer
	subjects map[string]member
}

// nodeEntry is needed only for a node whose certificate lacks Verdict's URI.
type nodeEntry struct {
	Subjects []string `yaml:"subjects,flow"`
}

// member is a node or an identity.
type member struct {
	role role
	name string
}

type bearer struct {
	identity *Identity
	expires  time.Time
}

const policyHeader = `# Who may do what. Copy it to every node; they read it again by themselves.
# To revoke a token, delete its entry. To revoke a certificate, list its serial number.
`

func parsePolicy(file []byte) (*policy, error) {
	p := &policy{bearers: map[tokenHash]bearer{}, subjects: map[string]member{}}
	if err := textfile.DecodeYAML(file, p); err != nil {
		return nil, err
	}
	if p.Identities == nil { // the line "identities:" with nothing under it
		p.Identities = map[string]*Identity{}
	}
	for name, node := range p.Nodes {
		if err := p.indexSubjects(member{nodeRole, name}, node.Subjects); err != nil {
			return nil, err
		}
	}
	var err error
	if p.revoked, err = parseSerials(p.Revoked); err != nil {
		return nil, err
	}
	for name, id := range p.Identities {
		if id == nil { // a name alone has no rights, and may still read the node's own metrics
			id = new(Identity)
			p.Identities[name] = id
		}
		id.Name = name
		if err := p.index(id); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// index quotes no hash in its errors, in case a token was pasted in its place.
func (p *policy) index(id *Identity) error {
	if err := topology.CheckLabel(id.Name, "an identity"); err != nil {
		return err
	}
	for i, entry := range id.Tokens {
		hash, err := hex.DecodeString(entry.SHA256)
		if err != nil || len(hash) != sha256.Size || entry.Expires.IsZero() {
			return fmt.Errorf("token %d of %s needs a sha256 of 64 hex digits, and the time when it expires", i+1, id.Name)
		}
		if other, taken := p.bearers[tokenHash(hash)]; taken {
			return fmt.Errorf("%s and %s have the same token; give each its own", id.Name, other.identity.Name)
		}
		p.bearers[tokenHash(hash)] = bearer{id, entry.Expires.Time}
	}
	return p.indexSubjects(member{clientRole, id.Name}, id.Subjects)
}

var subjectText = regexp.MustCompile(`^(CN=|DNS:|URI:).`)

func (p *policy) indexSubjects(m member, subjects []string) error {
	for i, subject := range subjects {
		if !subjectText.MatchString(subject) {
			return fmt.Errorf("subject %d of %s must begin with CN=, DNS: or URI:, as in CN=%s", i+1, m.name, m.name)
		}
		if other, taken := p.subjects[subject]; taken && other != m {
			return fmt.Errorf("%s and %s have the same subject %q; give each its own", m.name, other.name, subject)
		}
		p.subjects[subject] = m
	}
	return nil
}

func (p *policy) marshal() ([]byte, error) {
	file := bytes.NewBufferString(policyHeader)
	encoder := yaml.NewEncoder(file)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(p), encoder.Close())
	return file.Bytes(), err
}
