package message

import (
	"encoding/binary"

	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

func init() { codec.Register(FromUser{}, ListUsers{}, AddUser{}, RevokeUser{}, Users{}, HoldKey{}) }

// A User has a key that the chip accepts. The zero User is the administrator.
type User struct {
	Name      string
	PublicKey [32]byte
}

// Tenant is what a user's processes have in their credentials. It is 0 for the administrator.
func Tenant(name string) uint64 {
	if name == "" {
		return 0
	}
	sum := image.Sum([]byte(name))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// FromUser is the envelope in which a host puts every message that has come with a user's key.
type FromUser struct {
	User    User
	Message []byte
}

// HoldKey is answered with itself if the sender's key is good, and with Refused once it is not.
type HoldKey struct{}

// ListUsers asks for the chip's users.
type ListUsers struct{}

// AddUser is refused if there is one of that name with another key.
type AddUser struct{ User User }

// RevokeUser ends a user's attachments, and has all later ones refused.
type RevokeUser struct{ Name string }

// Users answers those three, in the order of their names. After a change it comes only when every kernel has them.
type Users struct {
	Version uint64
	List    []User
}

// CheckUserName fails for what cannot name a user.
func CheckUserName(name string) error { return checkName(name, "user") }
