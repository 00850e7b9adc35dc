package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
)

// An Inventory is a Sink that keeps a checksum of each file and job, by which two exports can be compared.
// It does not matter whether zeros are data or a hole, nor at which page boundaries data is cut into records.
type Inventory struct {
	sums    map[string]uint64 // by what the user calls each
	dirs    map[string]bool   // among the chip's own files, and the jobs'
	own     map[string]uint64 // the job whose own file a sum is of
	files   int               // the chip's own
	current string
	inJob   bool
	job     string // the last
	jobID   uint64
	inView  bool
}

// PageSize is the unit in which files have holes.
const PageSize = 4096

// Files counts the chip's own.
func (inv *Inventory) Files() int { return inv.files }

// Put implements Sink.
func (inv *Inventory) Put(record proto.Message) error {
	if inv.sums == nil {
		inv.sums, inv.dirs, inv.own = map[string]uint64{}, map[string]bool{}, map[string]uint64{}
	}
	switch r := record.(type) {
	case *Entry:
		if inv.inView {
			inv.putOwn(r)
			return nil
		} else if !inv.inJob {
			inv.files++
			if inv.current = string(r.Path); r.Type() == abi.S_IFDIR {
				inv.dirs[inv.current] = true
			}
		}
	case *Job:
		inv.job, inv.jobID = fmt.Sprint("job ", r.Id), r.Id
		inv.current, inv.inJob = inv.job, true
	case *View: // the chip may lack its image, and then has another
		inv.inView = true
		return nil
	case *Data:
		inv.sums[inv.current] += sumPages(r)
		return nil
	default:
		inv.current, inv.inView = inv.job, false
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

// putOwn takes one of a job's own files. Which directories and removals are listed, and in which order, depends on how they came about.
func (inv *Inventory) putOwn(e *Entry) {
	name := func(path []byte) string { return ownName(inv.jobID, "/"+string(path)) }
	inv.current = name(e.Path)
	switch inv.own[inv.current] = inv.jobID; {
	case e.Type() == 0:
	case e.Type() == abi.S_IFDIR:
		inv.dirs[inv.current] = true
	case len(e.Link) > 0:
		inv.sums[inv.current] = inv.sums[name(e.Link)]
	default:
		inv.sums[inv.current] = xxh3.Hash(fmt.Appendln(nil, e.Mode, e.Uid, e.Gid, e.Mtime, e.Size, e.Target))
	}
}

func ownName(job uint64, path string) string { return fmt.Sprintf("job %d's %s", job, path) }

// HasOwnDir reports whether a directory is among those that follow a job's View.
func (inv *Inventory) HasOwnDir(job uint64, path string) bool { return inv.dirs[ownName(job, path)] }

// HasDir reports whether a directory is among the chip's own files.
func (inv *Inventory) HasDir(path string) bool { return inv.dirs[path] }

// HasFilesIn reports whether anything is below such a directory.
func (inv *Inventory) HasFilesIn(dir string) bool {
	for name := range inv.sums {
		if strings.HasPrefix(name, dir+"/") {
			return true
		}
	}
	return false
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

// Check returns an error that names a file or job in which got differs from inv. Some jobs may be known to lack their own files.
func (inv *Inventory) Check(got *Inventory, withoutFiles ...uint64) error {
	for name, want := range inv.sums {
		switch sum, exists := got.sums[name]; {
		case slices.Contains(withoutFiles, inv.own[name]):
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
