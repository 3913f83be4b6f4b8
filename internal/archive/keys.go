package archive

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNoKey reports a file that is encrypted, and to none of the private keys at hand.
var ErrNoKey = errors.New("it is encrypted, and its private key was not given")

// ageMagic begins every encrypted file.
const ageMagic = "age-encryption.org/"

const maxKeyFile = 16 << 20

// Keys encrypt to public keys, and decrypt with private ones, in the format of the age tool. The zero value does neither.
type Keys struct {
	recipients []age.Recipient
	identities []age.Identity
}

// ReadKeys takes public keys, each as "age1pq1..." or as a file of them, and files of private keys as age-keygen writes them.
// Classic public keys are refused: age has deprecated them, since a file that is kept for years may outlive their strength.
func ReadKeys(recipients, identityFiles []string) (k Keys, _ error) {
	for _, arg := range slices.Concat(recipients, identityFiles) {
		if strings.Contains(strings.ToUpper(arg), "AGE-SECRET-KEY-") { // which no error may repeat
			return Keys{}, errors.New("a private key was given on the command line, where others can see it; encrypt to the public key, and keep the private one in a file")
		}
	}
	for _, arg := range recipients {
		more, err := parseFile(arg, age.ParsePostQuantumRecipients)
		if err != nil && strings.HasPrefix(arg, "age1") {
			more, err = age.ParsePostQuantumRecipients(strings.NewReader(arg))
		}
		if err != nil {
			return Keys{}, fmt.Errorf("%.200s is no post-quantum public key of age, and no file of them: %w. Make one with 'go run filippo.io/age/cmd/age-keygen@v1.4.0'", arg, err)
		}
		k.recipients = append(k.recipients, more...)
	}
	for _, path := range identityFiles {
		more, err := parseFile(path, age.ParseIdentities)
		if err != nil {
			return Keys{}, fmt.Errorf("%s is no file of private keys of age: %w", path, err)
		}
		k.identities = append(k.identities, more...)
	}
	return k, nil
}

func parseFile[Key any](path string, parse func(io.Reader) ([]Key, error)) ([]Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxKeyFile))
	if err != nil {
		return nil, err
	}
	var trimmed strings.Builder // a key that was pasted may have spaces beside it
	for line := range strings.Lines(string(text)) {
		trimmed.WriteString(strings.TrimSpace(line) + "\n")
	}
	return parse(strings.NewReader(trimmed.String()))
}

// Fingerprint stands for the set of public keys, and is empty without any.
func (k Keys) Fingerprint() string {
	if !k.Encrypts() {
		return ""
	}
	var keys []string
	for _, recipient := range k.recipients {
		keys = append(keys, fmt.Sprint(recipient))
	}
	slices.Sort(keys)
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(slices.Compact(keys), "\n"))))
}

// Encrypts reports whether there is a public key.
func (k Keys) Encrypts() bool { return len(k.recipients) > 0 }

// Decrypts reports whether there is a private key.
func (k Keys) Decrypts() bool { return len(k.identities) > 0 }

// Encrypt returns a writer to w that must be closed, which leaves w open. Without a public key it changes no byte.
func (k Keys) Encrypt(w io.Writer) (io.WriteCloser, error) {
	if !k.Encrypts() {
		return plain{w}, nil
	}
	return age.Encrypt(w, k.recipients...)
}

type plain struct{ io.Writer }

func (plain) Close() error { return nil }

// Decrypt returns what was given to Encrypt. Reading fails where an encrypted file was changed or cut short.
func (k Keys) Decrypt(r io.Reader) (io.Reader, error) {
	in := bufio.NewReader(r)
	if start, err := in.Peek(len(ageMagic)); err != nil && err != io.EOF {
		return nil, err
	} else if string(start) != ageMagic {
		return in, nil
	} else if !k.Decrypts() {
		return nil, ErrNoKey
	}
	opened, err := age.Decrypt(in, k.identities...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, ErrNoKey
	}
	return opened, err
}
