package instance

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
// host name or date comes into it.
func TLSConfig(key []byte) (*tls.Config, error) {
	if config, ok := tlsConfigs.Load(string(key)); ok {
		return config.(*tls.Config), nil
	}
	if len(key) != ed25519.SeedSize {
		return nil, fmt.Errorf("%w: a chip on several hosts needs its key, of %d bytes", ErrRefused, ed25519.SeedSize)
	}
	private := ed25519.NewKeyFromSeed(key)
	public := private.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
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

var errWrongKey = errors.New("the two ends have different keys; copy the chip's key from one of its hosts")
