package localtest

import (
	"crypto/elliptic"
	"crypto/x509"
	"encoding/asn1"
	"math/big"
	"testing"
)

// Twins returns other valid forms of a certificate that was signed on the curve P-256. Each has another fingerprint.
// The first has the signature's twin, which every library accepts. The second has a padded signature, which Go does.
func Twins(t testing.TB, c *x509.Certificate) (forms [][]byte) {
	t.Helper()
	var pair []*big.Int
	var parts []asn1.RawValue
	checked := func(b []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	checked(asn1.Unmarshal(c.Signature, &pair))
	checked(asn1.Unmarshal(c.Raw, &parts))
	pair[1].Sub(elliptic.P256().Params().N, pair[1])
	twin, shifted := checked(asn1.Marshal(pair)), new(big.Int).Lsh(new(big.Int).SetBytes(c.Signature), 1).Bytes()
	for _, signature := range []asn1.BitString{{Bytes: twin, BitLength: 8 * len(twin)}, {Bytes: shifted, BitLength: 8*len(shifted) - 1}} {
		forms = append(forms, checked(asn1.Marshal([]any{parts[0], parts[1], signature})))
	}
	return forms
}
