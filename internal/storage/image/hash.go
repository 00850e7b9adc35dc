package image

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash names bytes that never change. The zero Hash names nothing.
type Hash [32]byte

// Sum names data. No bytes at all are named by the zero Hash.
func Sum(data []byte) Hash {
	if len(data) == 0 {
		return Hash{}
	}
	return sha256.Sum256(data)
}

// String writes h in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("%q is not a content hash", text)
	}
	_, err := hex.Decode(h[:], text)
	return err
}
