package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
)

// An Inventory is a Sink that keeps a checksum of each file and job, by which two exports can be compared.
// It does not matter whether zeros are data or a hole, nor at which page boundaries data is cut into records.
type Inventory struct {
	sums    map[string]uint64 // by what the user calls each
	current string
	inJob   bool
}

// PageSize is the unit in which files have holes.
const PageSize = 4096

// Put implements Sink.
func (inv *Inventory) Put(record proto.Message) error {
	if inv.sums == nil {
		inv.sums = map[string]uint64{}
	}
	switch r := record.(type) {
	case *Entry:
		if !inv.inJob {
			inv.current = string(r.Path)
		}
	case *Job:
		inv.current, inv.inJob = fmt.Sprint("job ", r.Id), true
	case *Data:
		inv.sums[inv.current] += sumPages(r)
		return nil
	}
	// Fields of a later release are not carried, and need not be.
	known := record.ProtoReflect().New().Interface()
	encoded, err := proto.Marshal(record)
	if err == nil {
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, known)
	}
	if err == nil {
		encoded, err = proto.MarshalOptions{Deterministic: true}.Marshal(known)
	}
	inv.sums[inv.current] = xxh3.HashSeed(encoded, inv.sums[inv.current])
	return err
}

func sumPages(d *Data) (sum uint64) {
	for offset, rest := d.Offset, d.Bytes; len(rest) > 0; {
		size := min(len(rest), PageSize-int(offset%PageSize))
		if page := bytes.TrimRight(rest[:size], "\x00"); len(page) > 0 {
			sum += xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(offset)), xxh3.Hash(page))
		}
		offset, rest = offset+int64(size), rest[size:]
	}
	return sum
}

// Check returns an error that names a file or job in which got differs from inv.
func (inv *Inventory) Check(got *Inventory) error {
	for name, want := range inv.sums {
		switch sum, exists := got.sums[name]; {
		case !exists && name == "/root": // an image may have its own in the place of an empty one
		case !exists:
			return fmt.Errorf("%s is missing", name)
		case sum != want:
			return fmt.Errorf("%s differs", name)
		}
	}
	for name := range got.sums {
		if _, wanted := inv.sums[name]; !wanted && !slices.Contains(Tops, name) { // which every chip has
			return fmt.Errorf("%s is extra", name)
		}
	}
	return nil
}
