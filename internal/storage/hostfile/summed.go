package hostfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
)

// A flipped bit in JSON often leaves JSON. So a file that must be right has a checksum of the rest of its text, as one more
// field of its last object.

const sumField = `,"sum":"`

var (
	// ErrNoSum says that the text is good JSON, and has been read, but has no checksum.
	ErrNoSum    = errors.New("it has no checksum")
	errWrongSum = errors.New("its checksum is wrong")
)

// WithSum takes JSON whose last object has a field.
func WithSum(text []byte) []byte {
	end := len(bytes.TrimRight(text[:bytes.LastIndexByte(text, '}')], " \n"))
	return fmt.Appendf(nil, `%s%s%x"%s`, text[:end], sumField, sha256.Sum256(text), text[end:])
}

// UnmarshalSummed reads what WithSum has made.
func UnmarshalSummed(text []byte, v any) error {
	if err := json.Unmarshal(text, v); err != nil {
		return err
	}
	at := bytes.LastIndex(text, []byte(sumField))
	if at < 0 {
		return ErrNoSum
	}
	sum, rest, _ := bytes.Cut(text[at+len(sumField):], []byte(`"`))
	if string(sum) != fmt.Sprintf("%x", sha256.Sum256(append(text[:at:at], rest...))) {
		return errWrongSum
	}
	return nil
}
