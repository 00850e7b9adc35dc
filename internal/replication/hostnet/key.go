package hostnet

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"sync"
)

// NewKey makes the secret of a chip. Whoever has it can do anything to the chip.
func NewKey() []byte {
	key := make([]byte, ed25519.SeedSize)
	rand.Read(key)
	return key
}

var tlsConfigs sync.Map // by key

// TLSConfig serves both ends. Each proves that it has the chip's one private key, so no authority,
// host name or date comes into it. A user's key (users.go) serves only a caller.
func TLSConfig(key []byte) (*tls.Config, error) {
	if config, ok := tlsConfigs.Load(string(key)); ok {
		return config.(*tls.Config), nil
	}
	own, err := chipCertificate(key)
	if UserOf(key).Name != "" {
		own, err = tls.X509KeyPair(key, key)
	}
	if err != nil {
		return nil, err
	}
	chip, err := x509.ParseCertificate(own.Certificate[len(own.Certificate)-1])
	if err != nil {
		return nil, err
	}
	public, _ := chip.PublicKey.(ed25519.PublicKey)
	config := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		ClientAuth:   tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		InsecureSkipVerify: true, // in favour of VerifyConnection
		VerifyConnection: func(state tls.ConnectionState) error {
			if peers := state.PeerCertificates; len(peers) == 0 || !public.Equal(peers[0].PublicKey) {
				return fmt.Errorf("%w: %w", ErrRefused, errWrongKey)
			}
			return nil
		},
	}
	tlsConfigs.Store(string(key), config)
	return config, nil
}

func chipCertificate(key []byte) (tls.Certificate, error) {
	if len(key) != ed25519.SeedSize {
		return tls.Certificate{}, fmt.Errorf("%w: a chip on several hosts needs its key, of %d bytes", ErrRefused, ed25519.SeedSize)
	}
	private := ed25519.NewKeyFromSeed(key)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}, err
}

var errWrongKey = errors.New("the two ends have different keys; unless the chip is being upgraded, copy its key from one of its hosts")
