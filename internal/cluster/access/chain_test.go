package access_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

type signed struct {
	*x509.Certificate
	key ed25519.PrivateKey
}

// sign completes a template. Without a parent it signs itself.
func (o *office) sign(template x509.Certificate, key ed25519.PrivateKey, parent *signed) *signed {
	template.NotAfter, template.BasicConstraintsValid = time.Now().Add(day), true
	if parent == nil {
		parent = &signed{&template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, parent.Certificate, key.Public(), parent.key)
	o.must(err)
	certificate, err := x509.ParseCertificate(der)
	o.must(err)
	return &signed{certificate, key}
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func authorityNamed(name string) x509.Certificate {
	return x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true}
}

func TestAChainThroughIntermediatesIsGoodFromWhenItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		root := o.sign(authorityNamed("root"), newKey(), nil)
		upper := o.sign(authorityNamed("upper"), newKey(), root)
		lower := o.sign(authorityNamed("lower"), newKey(), upper)
		name := &url.URL{Scheme: "verdict", Host: cluster.String(), Path: "/client/alice"}
		leaf := o.sign(x509.Certificate{URIs: []*url.URL{name}, NotBefore: time.Now().Add(time.Minute)}, newKey(), lower)
		o.write(access.CAFile, slices.Concat(o.read(access.CAFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})))

		alice := shown{chain: access.NewChain([]*x509.Certificate{leaf.Certificate, lower.Certificate, upper.Certificate, root.Certificate})}
		o.expect(alice, "not yet valid")
		time.Sleep(time.Minute)
		o.expect(alice, "alice")
	})
}

// Certificates with one name and key all vouch for each other, and crypto/x509 would try the
// paths through them until it had checked a hundred signatures, on a curve of the stranger's choice.
func TestAStrangersChainIsNotSearchedNorCheckedForEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, key := newOffice(t), newKey()
		var maze []*x509.Certificate
		for i := range 12 {
			template := authorityNamed("maze")
			template.DNSNames = []string{fmt.Sprint("n", i)}
			maze = append(maze, o.sign(template, key, nil).Certificate)
		}
		stranger := shown{chain: access.NewChain(maze)}
		o.expect(stranger, "unknown authority")
		// Other goroutines' allocations are counted too, but a check would allocate in every try.
		allocations := func() float64 { return testing.AllocsPerRun(3, func() { _, _ = o.guard.Identify("", stranger.chain) }) }
		if n := min(allocations(), allocations(), allocations(), allocations()); n > 0 {
			t.Errorf("the chain was checked again, with %v allocations", n)
		}
	})
}
