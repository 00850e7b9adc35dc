package hostnet

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"

	"rookery/internal/replication/replica"
)

// A user's key is a private key, its certificate, which the chip's key has signed, and the chip's own certificate, all in PEM.
// A host lets it have only what a client needs, and marks each message that it sends to a kernel.

// A User is who has shown such a key.
type User struct {
	Name      string
	PublicKey [ed25519.PublicKeySize]byte
}

// A UserServer is an RPCServer that knows the chip's users.
type UserServer interface {
	// Admit may fail with ErrRevoked. The Pass is for a connection that ends with ctx.
	Admit(ctx context.Context, user User) (Pass, error)
	// AnswerUser is Answer for a user.
	AnswerUser(context.Context, net.Conn, Pass)
}

// A Pass lets a user's connection in.
type Pass struct {
	// Good ends when the key is revoked, or that can no longer be known.
	Good context.Context
	// Confirm fails unless the key is known to be good still. It comes before what a host answers by itself, since a kernel has its own list.
	Confirm func() error
	// Mark returns a message in the form in which a kernel knows it for the user's.
	Mark func(message []byte) []byte
}

// ErrNotAdministrator is why a user is refused what needs the chip's own key.
var ErrNotAdministrator = errors.New("only the chip's administrator can do that, with the chip's own key")

// ErrRevoked is the one refusal that a single host can give for the whole chip.
var ErrRevoked = fmt.Errorf("%w: this user's key has been revoked: ask the chip's administrator for another", ErrRefused)

// NewUserKey makes a key that the chip's has signed.
func NewUserKey(chipKey []byte, name string) (key []byte, _ User, _ error) {
	issuer, err := chipCertificate(chipKey)
	if err != nil {
		return nil, User{}, err
	}
	private := ed25519.NewKeyFromSeed(NewKey())
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, new(x509.Certificate), private.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, User{}, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	encode := func(kind string, data []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}) }
	key = slices.Concat(encode("CERTIFICATE", certificate), encode("CERTIFICATE", issuer.Certificate[0]), encode("PRIVATE KEY", secret))
	return key, UserOf(key), err
}

// UserOf returns the zero User for anything but a user's key.
func UserOf(key []byte) User {
	pair, err := tls.X509KeyPair(key, key)
	if err != nil || len(pair.Certificate) != 2 {
		return User{}
	}
	return userIn(pair.Leaf)
}

func userIn(certificate *x509.Certificate) User {
	user := User{Name: certificate.Subject.CommonName}
	public, _ := certificate.PublicKey.(ed25519.PublicKey)
	copy(user.PublicKey[:], public)
	return user
}

// alsoForUsers returns a host's TLSConfig for callers who may be users. Only those have a name in their certificates.
func alsoForUsers(strict *tls.Config) *tls.Config {
	config, public := strict.Clone(), strict.Certificates[0].PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peers := state.PeerCertificates; len(peers) > 0 && userIn(peers[0]).Name != "" && ed25519.Verify(public, peers[0].RawTBSCertificate, peers[0].Signature) {
			return nil
		}
		return strict.VerifyConnection(state)
	}
	return config
}

// isForClients reports whether a request can be taken for nothing that is a host's or the administrator's.
func (r request) isForClients() bool {
	return !r.Trunk && r.Faults == nil && (r.RPCServer || r.Relay != nil || r.Clock || r.Membership || r.Client)
}

func admitUser(ctx context.Context, rpcServer RPCServer, user User, req request) (Pass, error) {
	if own := rpcServer.Chip().Identity; req.Identity != "" && own != "" && req.Identity != own {
		return Pass{}, fmt.Errorf("%w: it belongs to another chip", ErrRefused)
	}
	if server, knowsUsers := rpcServer.(UserServer); knowsUsers && req.isForClients() {
		return server.Admit(ctx, user)
	}
	return Pass{}, fmt.Errorf("%w: %w", ErrRefused, ErrNotAdministrator)
}

// A userTunnel gives an instance nothing but the frames of an attachment, with each message marked.
type userTunnel struct {
	net.Conn
	frames  *bufio.Reader
	mark    func([]byte) []byte
	greeted bool
	unread  []byte
}

func newUserTunnel(conn net.Conn, pass Pass) *userTunnel {
	return &userTunnel{Conn: conn, frames: bufio.NewReader(conn), mark: pass.Mark}
}

func (t *userTunnel) Read(into []byte) (int, error) {
	if len(t.unread) == 0 {
		frame, err := ReadFrame(t.frames)
		if err != nil {
			return 0, err
		}
		ok := bytes.Equal(frame, Hello{Role: RoleClient}.Encode())
		if t.greeted {
			frame, ok = replica.MarkMessages(frame, t.mark)
		}
		if !ok {
			return 0, errNonsense
		}
		t.unread, t.greeted = AppendFrame(nil, frame), true
	}
	count := copy(into, t.unread)
	t.unread = t.unread[count:]
	return count, nil
}
