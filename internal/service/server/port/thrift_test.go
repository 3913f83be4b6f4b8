package port

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
)

// exchangeAhead returns the key exchange of a client that has so many others waiting behind it, for each turn.
func exchangeAhead(t *testing.T, behind int, offered ...tls.CurveID) tls.CurveID {
	public, private, _ := ed25519.GenerateKey(nil)
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err != nil {
		t.Fatal(err)
	}
	p := New(Config{Listener: newInbox(nil), TLS: &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
	}})
	gate, turns := p.handshakes, p.handshakes.free
	for range turns {
		gate.enter(false)
	}
	near, far := net.Pipe()
	defer near.Close()
	go p.handshake(far)
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: offered})
	go client.Handshake()
	synctest.Wait()
	for range behind * turns {
		gate.join(false)
	}
	for range 2 { // one for each of its flights
		gate.leave()
		synctest.Wait()
	}
	return client.ConnectionState().CurveID
}

func TestOnlyABacklogOfHandshakesDoesWithoutMLKEM(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = shortQueue / backlogShare
		if got := exchangeAhead(t, backlog-1); got != tls.X25519MLKEM768 {
			t.Errorf("with few waiting, the exchange is %v", got)
		}
		if got := exchangeAhead(t, backlog); got != tls.X25519 {
			t.Errorf("with many waiting, the exchange is %v", got)
		}
		if got := exchangeAhead(t, backlog, tls.X25519MLKEM768); got != tls.X25519MLKEM768 {
			t.Errorf("for a client that insists on ML-KEM, the exchange is %v", got)
		}
	})
}
