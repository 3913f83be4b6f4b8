package archive_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"

	"github.com/verdict-project/verdict/internal/archive"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "key.txt")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func encrypt(keys archive.Keys, data []byte) []byte {
	var out bytes.Buffer
	w := must(keys.Encrypt(&out))
	must(must(w.Write(data)), w.Close())
	return out.Bytes()
}

func decrypt(keys archive.Keys, data []byte) ([]byte, error) {
	r, err := keys.Decrypt(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestOnlyARecipientReadsAnEncryptedFile(t *testing.T) {
	first, second, other := must(age.GenerateHybridIdentity()), must(age.GenerateHybridIdentity()), must(age.GenerateHybridIdentity())
	data := bytes.Repeat([]byte("batch-7 is alice's "), 10000)
	public := must(archive.ReadKeys([]string{first.Recipient().String(), fileOf(t, "# the spare\r\n"+second.Recipient().String()+"\r\n")}, nil))
	stored := encrypt(public, data)
	if bytes.Contains(stored, []byte("alice")) {
		t.Fatal("the text shows")
	}
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder() // as PowerShell's > saves it
	for _, text := range []string{first.String(), " " + first.String() + " \n \n", "\uFEFF# created today\r\n" + second.String() + "\r\n", must(utf16.String(first.String() + "\r\n"))} {
		private := must(archive.ReadKeys(nil, []string{fileOf(t, text)}))
		if got, err := decrypt(private, stored); err != nil || !bytes.Equal(got, data) {
			t.Fatal(err)
		}
		for _, length := range []int{len(stored) - 1, len(stored) / 2, 30} {
			if _, err := decrypt(private, stored[:length]); err == nil {
				t.Errorf("a file that was cut to %d bytes passed", length)
			}
		}
		if got, err := decrypt(private, encrypt(archive.Keys{}, data)); err != nil || !bytes.Equal(got, data) {
			t.Fatal("a plain file:", err)
		}
	}
	for _, keys := range []archive.Keys{public, must(archive.ReadKeys(nil, []string{fileOf(t, other.String())}))} {
		if _, err := decrypt(keys, stored); !errors.Is(err, archive.ErrNoKey) {
			t.Error(err)
		}
	}
}

func TestAWrongKeyIsRefusedAndNoPrivateOneIsShown(t *testing.T) {
	key := must(age.GenerateHybridIdentity())
	private, public := key.String(), key.Recipient().String()
	for name, c := range map[string]struct{ recipients, identities []string }{
		"a private key to encrypt to":      {[]string{private}, nil},
		"its file":                         {[]string{fileOf(t, private)}, nil},
		"a public key that is cut short":   {[]string{public[:len(public)-1]}, nil},
		"a classic public key":             {[]string{"age1lvyvwawkr0mcnnnncaghunadrqkmuf9e6507x9y920xxpp866cnql7dp2z"}, nil},
		"an empty word":                    {[]string{""}, nil},
		"an empty file":                    {[]string{fileOf(t, "")}, nil},
		"a private key in place of a file": {nil, []string{private}},
		"a private key that is cut short":  {nil, []string{fileOf(t, private[:len(private)-1])}},
		"a private key with a space in it": {nil, []string{fileOf(t, private[:10]+" "+private[10:])}},
		"a public key to decrypt with":     {nil, []string{fileOf(t, public)}},
	} {
		if _, err := archive.ReadKeys(c.recipients, c.identities); err == nil || strings.Contains(err.Error(), private[20:60]) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
