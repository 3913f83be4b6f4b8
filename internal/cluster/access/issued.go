package access

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
)

// What an authority has issued earlier bears on what it issues now.

// issuedFile has a line for each certificate that a client was given: its identity and its serial number.
const issuedFile = "issued.txt"

// readIssued returns the certificate in a file that an authority wrote, or nil if there is no such file.
func readIssued(path string) (*x509.Certificate, error) {
	file, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	pair, err := parseKeyPair(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; restore or delete it", path, err)
	}
	return pair.Leaf, nil
}

// recordSerials adds the identity's present certificate to issuedFile, and returns the serial numbers of all that it has had.
func (a *Authority) recordSerials(name string) (serials []string, _ error) {
	file, err := textfile.Read(a.path(issuedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(file)) {
		if serial, its := strings.CutPrefix(line, name+" "); its {
			serials = append(serials, strings.TrimSpace(serial))
		}
	}
	present, err := readIssued(a.path(clientRole.file(name)))
	if present == nil || slices.Contains(serials, present.SerialNumber.Text(16)) {
		return serials, err
	}
	return append(serials, present.SerialNumber.Text(16)), a.write(issuedFile, fmt.Appendf(file, "%s %x\n", name, present.SerialNumber), 0o644)
}

// Hosts gives, by node, the names and addresses in its certificate.
type Hosts map[string][]string

// ReadHosts returns the hosts of those nodes that have a certificate in one of the directories.
func ReadHosts(nodes []string, dirs ...string) (Hosts, error) {
	hosts := Hosts{}
	for _, dir := range dirs {
		for _, node := range nodes {
			certificate, err := readIssued(filepath.Join(dir, nodeRole.file(node)))
			if err != nil {
				return nil, err
			} else if certificate == nil {
				continue
			}
			hosts[node] = append(hosts[node], certificate.DNSNames...)
			for _, ip := range certificate.IPAddresses {
				hosts[node] = append(hosts[node], ip.String())
			}
		}
	}
	return hosts, nil
}

// Of returns the hosts that a node's next certificate needs. A new node gets those that all others share, such as a balancer's.
func (h Hosts) Of(node string) (hosts []string) {
	if own, known := h[node]; known || len(h) < 2 {
		return own
	}
	holders := map[string]int{}
	for _, others := range h {
		for _, host := range union(others, nil) {
			if holders[host]++; holders[host] == len(h) {
				hosts = append(hosts, host)
			}
		}
	}
	return hosts
}
