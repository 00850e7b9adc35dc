package node

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// A Secret is the source of guests' random bytes. It follows from the log's seeds alone, so a replay draws the same.
//
// Invariant: no bytes that are given out tell anything of any others. Each draw is a stream of AES-256, whose beginning
// becomes the next key. Seeds go into the key only a whole key's worth at a time, so they cannot be guessed one by one.
type Secret struct {
	key [32]byte
	// seeds has those of the windows since the key last took any, and fresh counts them.
	seeds [32]byte
	fresh int
	// windows counts up to seedsPerKey.
	windows int
}

const seedsPerKey = 4

func (s *Secret) stir(seed uint64) {
	place := s.seeds[s.fresh%seedsPerKey*8:]
	binary.LittleEndian.PutUint64(place, binary.LittleEndian.Uint64(place)^seed)
	s.fresh++
	s.windows = min(s.windows+1, seedsPerKey)
}

func (s *Secret) takeSeeds() {
	*s = Secret{key: sha256.Sum256(append(s.key[:], s.seeds[:]...)), windows: s.windows}
}

// AwaitRandom returns ErrWait until FillRandom may be called, which is from a kernel's fourth window on.
func (t *Task) AwaitRandom() error {
	if t.Node.secret.windows < seedsPerKey {
		return t.WakeAt(t.Node.Now() + 1)
	}
	return nil
}

// FillRandom fills b with bytes that nobody can work out without the log.
func (n *Node) FillRandom(b []byte) { n.secret.fill(b) }

// FillRandom is the kernel's, unless the task has a Secret of its own.
func (t *Task) FillRandom(b []byte) { cmp.Or(t.Secret, &t.Node.secret).fill(b) }

// NewSecret returns one that follows from a seed alone, and so is none to whoever knows that.
func NewSecret(seed uint64) *Secret {
	return &Secret{key: sha256.Sum256(binary.LittleEndian.AppendUint64(nil, seed))}
}

func (s *Secret) fill(b []byte) {
	if s.fresh >= seedsPerKey {
		s.takeSeeds()
	}
	block, _ := aes.NewCipher(s.key[:]) // it refuses only a key of a wrong length
	stream := cipher.NewCTR(block, make([]byte, aes.BlockSize))
	for _, out := range [...][]byte{s.key[:], b} {
		clear(out)
		stream.XORKeyStream(out, out)
	}
}
