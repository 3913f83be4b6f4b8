package access

import (
	"bytes"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
)

// The packages for Python, Node and Java keep the same rules as this file.

func parseSerials(revoked []string) (serials []*big.Int, _ error) {
	for i, text := range revoked {
		serial, ok := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
		if !ok {
			return nil, fmt.Errorf("entry %d of revoked is no serial number in hex", i+1)
		}
		serials = append(serials, serial)
	}
	return serials, nil
}

// A client reads just one list of the access file, so a mistake elsewhere in it stops no client. What follows the key must be a
// list in brackets, or lines with dashes up to the next key, or the fields of an identity that has this name.
var (
	comment     = regexp.MustCompile(`#.*|\p{Zs}|\t|\x{FEFF}`)
	revokedKey  = regexp.MustCompile(`(?im)^(?:---)? *["']?revoked["']?(?: *:| )|[{,]\s*(?:revoked *:\s|["']revoked["'] *:)`)
	revokedList = regexp.MustCompile(`^(?:\s*\[([^]]*)] *[\n,}]| *(?:~|null|Null|NULL)? *((?:\n\s*-.*)*)\n\s*(?:[^\s:-][^\s:]* *:\s|\.\.\.)| *\{\s*(?:}|\w+: )|\s*(?:~|null|Null|NULL)?\s*[,}])`)
	serialText  = regexp.MustCompile(`[\w:]+`)
)

// readRevoked returns what an access file revokes. A client need not have the file, nor the right to read a node's.
func readRevoked(path string) ([]*big.Int, error) {
	file, err := textfile.Read(path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var revoked []string
	for _, rest := range revokedKey.Split(comment.ReplaceAllString(string(file), " "), -1)[1:] {
		list := revokedList.FindStringSubmatch(rest + "\nend: ")
		if list == nil {
			return nil, errors.New("revoked is no list; write revoked: [SERIAL, SERIAL]")
		}
		revoked = append(revoked, serialText.FindAllString(list[1]+list[2], -1)...)
	}
	return parseSerials(revoked)
}

// checkRevocation returns an error if any certificate of any path is listed, by its serial number or its SHA-256 fingerprint.
// A serial number is unique only for one issuer: "openssl ca" may give 1000 to an intermediate, and again to its first leaf.
//
// A path ends at the first authority that is trusted, so this goes on to those of the authorities that have signed that one.
func checkRevocation(paths [][]*x509.Certificate, authorities []*x509.Certificate, listed func(*big.Int) bool) error {
	chain := slices.Concat(paths...)
	for i := 0; i < len(chain); i++ {
		c := chain[i]
		switch {
		case !listed(c.SerialNumber) && !slices.ContainsFunc(fingerprints(c), listed):
		case i == 0:
			return errors.New("the certificate is revoked")
		default:
			return fmt.Errorf("the certificate is revoked with its authority %q, whose serial number is %X; "+
				"to revoke another certificate of that number, list its SHA-256 fingerprint instead", c.Subject, c.SerialNumber)
		}
		for _, a := range authorities {
			if bytes.Equal(a.RawSubject, c.RawIssuer) && !slices.ContainsFunc(chain, a.Equal) && c.CheckSignatureFrom(a) == nil {
				chain = append(chain, a)
			}
		}
	}
	return nil
}

var curves = []elliptic.Curve{elliptic.P224(), elliptic.P256(), elliptic.P384(), elliptic.P521()}

// fingerprints returns every fingerprint that a certificate may have had when it was issued. Its holder can change its
// signature without any key: by padding its bits, and in ECDSA by turning (r, s) into (r, n - s).
func fingerprints(c *x509.Certificate) (all []*big.Int) {
	signatures, forms := [][]byte{c.Signature}, [][]byte{c.Raw}
	var pair []*big.Int
	if _, err := asn1.Unmarshal(c.Signature, &pair); err == nil && len(pair) == 2 {
		for _, curve := range curves {
			twin, _ := asn1.Marshal([]*big.Int{pair[0], new(big.Int).Sub(curve.Params().N, pair[1])}) // integers always encode
			signatures = append(signatures, twin)
		}
	}
	var parts struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
	}
	_, _ = asn1.Unmarshal(c.Raw, &parts) // it has been parsed before
	for _, signature := range signatures {
		parts.Signature = asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}
		form, _ := asn1.Marshal(parts)
		forms = append(forms, form)
	}
	for _, form := range forms {
		sum := sha256.Sum256(form)
		all = append(all, new(big.Int).SetBytes(sum[:]))
	}
	return all
}
