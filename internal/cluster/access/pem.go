package access

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
)

// Reading certificates and keys, as "verdict certs", cert-manager, openssl and other authorities write them.

var pemBoundary = regexp.MustCompile(`\s*(-----(?:BEGIN|END) [^-\n]+-----)\s*`)

var (
	errNotPEM = errors.New("it holds no certificate in PEM; convert one in DER with 'openssl x509 -inform der', " +
		"PKCS#7 with 'openssl pkcs7 -print_certs', and PKCS#12 with 'openssl pkcs12 -noenc'")
	errEncryptedKey = errors.New("its key is encrypted, and there is nobody to ask for the passphrase; decrypt it with 'openssl pkey -in KEY -out NEW'")
	errKindOfKey    = errors.New("its certificate is for a kind of key that is not supported, such as RSA-PSS or Ed448; " +
		"have one issued for an RSA, ECDSA or Ed25519 key. The issuer may still sign with PSS")
	errNoKey = errors.New("it holds a certificate but no key; add the key to the file, or put it beside NAME.crt or NAME.pem as NAME.key")
)

// pemBlocks ignores whatever stands between the blocks. It also takes files that were joined with no line end between
// them, or with a byte order mark each, and blocks that were indented or folded into one line, as YAML does.
func pemBlocks(file []byte) (blocks []*pem.Block) {
	file = bytes.ReplaceAll(file, []byte("\uFEFF"), nil)
	file = pemBoundary.ReplaceAll(file, []byte("\n$1\n"))
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

func isKey(block *pem.Block) bool { return strings.HasSuffix(block.Type, "PRIVATE KEY") }

func parseAuthorities(file []byte) (found []*x509.Certificate, _ error) {
	for _, block := range pemBlocks(file) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			found = append(found, c)
		}
	}
	if found == nil {
		return nil, errNotPEM
	}
	return found, nil
}

func poolOf(authorities []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range authorities {
		pool.AddCert(c)
	}
	return pool
}

// readWithKey reads a credential's file. To a certificate without its key it adds the key beside it: tls.key for
// tls.crt, and billing.key or billing-key.pem for billing.pem. If the two are caught half renewed, the key does not
// fit the certificate, and parseKeyPair refuses them.
func readWithKey(path string) ([]byte, error) {
	file, err := textfile.Read(path)
	if blocks := pemBlocks(file); err != nil || len(blocks) == 0 || slices.ContainsFunc(blocks, isKey) {
		return file, err
	}
	stem := strings.TrimSuffix(path, filepath.Ext(path))
	for _, name := range []string{stem + ".key", stem + "-key.pem"} {
		if key, err := textfile.Read(name); !errors.Is(err, fs.ErrNotExist) {
			return slices.Concat(file, key), err
		}
	}
	return file, nil
}

// parseKeyPair reads a key, its certificate and any issuers of that, in any order.
func parseKeyPair(file []byte) (tls.Certificate, error) {
	var certificates []*x509.Certificate
	var key []byte
	for _, block := range pemBlocks(file) {
		switch {
		case block.Type == "CERTIFICATE":
			c, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return tls.Certificate{}, fmt.Errorf("its certificate %d cannot be read: %w", len(certificates)+1, err)
			}
			certificates = append(certificates, c)
		case block.Type == "ENCRYPTED PRIVATE KEY", block.Headers["DEK-Info"] != "":
			return tls.Certificate{}, errEncryptedKey
		case isKey(block):
			key = append(key, pem.EncodeToMemory(block)...)
		}
	}
	if len(certificates) == 0 {
		return tls.Certificate{}, errNotPEM
	}
	if key == nil {
		return tls.Certificate{}, errNoKey
	}
	var refusal error
	for _, leaf := range certificates {
		pair, err := tls.X509KeyPair(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf.Raw}), key)
		if err == nil {
			pair.Certificate = chainFrom(leaf, certificates)
			return pair, nil
		}
		if refusal = cmp.Or(refusal, err); leaf.PublicKeyAlgorithm == x509.UnknownPublicKeyAlgorithm {
			refusal = errKindOfKey
		}
	}
	return tls.Certificate{}, refusal
}

// chainFrom returns the leaf and its issuers, each before its own issuers, as TLS sends them.
func chainFrom(leaf *x509.Certificate, certificates []*x509.Certificate) (encoded [][]byte) {
	chain := []*x509.Certificate{leaf}
	for i := 0; i < len(chain); i++ {
		encoded = append(encoded, chain[i].Raw)
		for _, c := range certificates {
			if bytes.Equal(c.RawSubject, chain[i].RawIssuer) && !slices.ContainsFunc(chain, c.Equal) {
				chain = append(chain, c)
			}
		}
	}
	return encoded
}
