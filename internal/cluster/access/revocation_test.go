package access_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

var aliceURI = []*url.URL{{Scheme: "verdict", Host: cluster.String(), Path: "/client/alice"}}

func (o *office) revoke(entry string) {
	o.write(access.AccessFile, bytes.Replace(o.read(access.AccessFile), []byte("revoked: ["), []byte("revoked: ["+entry+","), 1))
}

func TestNoRewrittenSignatureBringsARevokedFingerprintBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		holder, err := access.LoadClient("", filepath.Join(o.dir, "client-alice.pem"))
		o.must(err)
		issued := holder.TLS.Certificates[0].Leaf
		var forms []shown
		for _, der := range localtest.Twins(t, issued) {
			twin, err := x509.ParseCertificate(der)
			o.must(err)
			forms = append(forms, shown{chain: access.NewChain([]*x509.Certificate{twin})})
			o.expect(forms[len(forms)-1], "alice")
		}
		o.revoke(fmt.Sprintf("%X", sha256.Sum256(issued.Raw)))
		for _, form := range forms {
			o.expect(form, "revoked")
		}
	})
}

func TestARevokedIntermediateCountsThoughALowerOneIsTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		root := o.sign(authorityNamed("root"), newKey(), nil)
		upper := o.sign(authorityNamed("upper"), newKey(), root)
		lower := o.sign(authorityNamed("lower"), newKey(), upper)
		namesake := o.sign(authorityNamed("upper"), newKey(), root)
		for _, c := range []*signed{root, upper, lower, namesake} {
			o.write(access.CAFile, slices.Concat(o.read(access.CAFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})))
		}
		chain := []*x509.Certificate{o.sign(x509.Certificate{URIs: aliceURI}, newKey(), lower).Certificate, lower.Certificate, upper.Certificate}
		o.revoke(namesake.SerialNumber.Text(16))
		o.expect(shown{chain: access.NewChain(chain)}, "alice")
		o.revoke(upper.SerialNumber.Text(16))
		for i := range chain {
			o.expect(shown{chain: access.NewChain(chain[:i+1])}, "revoked")
		}
	})
}

func TestAnAccessFileIsObeyedWholeOrRefusedWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		const eve = "identities:\n  eve:\n    read:\n    - batch/\n"
		for rest, cause := range map[string]string{
			"    - !batch/payroll/\n":   "line 5: a ! begins a tag",
			"    - ! batch/payroll/\n":  "line 5: a ! begins a tag",
			"    - !not payroll/\n":     "line 5: a ! begins a tag",
			"    - >\n":                 "line 5: an entry is empty",
			"    - # payroll/\n":        "line 5: an entry is empty",
			"    - ~\n":                 "line 5: an entry is empty",
			"    rate: 0.5\n":           "line 5: expected a whole number",
			"    rate: 5e-1\n":          "line 5: expected a whole number",
			"---\nrevoked: [1f]\n":      "line 5: a second document",
			"---\n---\nrevoked: [1f]\n": "a second document",

			"    - ''\n    - '!a'\n    - 1.5\n    rate: 1e3\nrevoked: [1e10]\n---\n# the end\n": "",
		} {
			o.write(access.AccessFile, []byte(eve+rest))
			if _, err := access.NewGuard(o.dir, cluster, "a"); (err == nil) != (cause == "") || !strings.Contains(fmt.Sprint(err), cause) {
				t.Errorf("%q: got %v, want %q", rest, err, cause)
			}
		}
	})
}

func TestADeletedIdentitysCertificatesStayRevokedWhenItsNameComesBack(t *testing.T) {
	for _, asToken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o, expiry := newOffice(t), time.Now().Add(day)
			first := o.holding(o.IssueClient("billing", access.Rights{}, expiry))
			o.must(os.Remove(filepath.Join(o.dir, "issued.txt"))) // release 0.2.0 kept none
			rotated := o.holding(o.IssueClient("billing", access.Rights{}, expiry))
			other := o.holding(o.IssueClient("billing2", access.Rights{}, expiry))
			o.expect(first, "billing")

			o.must(os.Remove(filepath.Join(o.dir, "client-billing.pem")))
			o.write(access.AccessFile, []byte("identities: {billing2: {}}"))
			issue := o.IssueClient
			if asToken {
				issue = o.IssueToken
			}
			o.expect(o.holding(issue("billing", access.Rights{}, expiry)), "billing")
			o.expect(first, "revoked")
			o.expect(rotated, "revoked")
			o.expect(other, "billing2")
		})
	}
}
