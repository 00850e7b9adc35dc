package jit

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
	"rookery/internal/storage/hostfile"
	disk "rookery/internal/storage/image"
)

// The samples that a generation was made from are saved beside it. They depend on no build of the translator, and any samples give
// code that is right. So they outlive an upgrade, and an image may carry them, as it must never carry host code.
//
// A saved profile is in gzip, and little-endian: a profileHeader, and then savedSamples in the order of their offsets.

const (
	profileSuffix = ".profile"
	profileMagic  = "rookery profile1"
	// largestProfile is in bytes, unpacked. A compiler's has a few million.
	largestProfile = 64 << 20
)

type profileHeader struct {
	Magic      [len(profileMagic)]byte
	Key        fileKey
	Generation uint32
}

type savedSample struct{ Offset, Instructions, Count uint32 }

// A Profile says which paths through one text of a file are hot.
type Profile struct {
	header  profileHeader
	samples map[sample]int64
}

// File names the text's file.
func (p *Profile) File() disk.Hash { return p.header.Key.File }

var errNoProfile = errors.New("it is not a profile that this version can use")

// ReadProfile takes any bytes.
func ReadProfile(packed io.Reader) (*Profile, error) {
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return nil, errNoProfile
	}
	p := &Profile{samples: map[sample]int64{}}
	if binary.Read(unpacked, binary.LittleEndian, &p.header) != nil || !p.header.isValid() {
		return nil, errNoProfile
	}
	rest, err := io.ReadAll(io.LimitReader(unpacked, largestProfile))
	if err != nil {
		return nil, errNoProfile
	}
	saved := make([]savedSample, len(rest)/binary.Size(savedSample{}))
	_, _ = binary.Decode(rest, binary.LittleEndian, saved) // they fit
	for _, one := range saved {
		if s := (sample{one.Offset, one.Instructions}); one.Count > 0 && s.isBounded() {
			p.samples[s] = int64(one.Count)
		}
	}
	return p, nil
}

func (h *profileHeader) isValid() bool {
	key, vlen := &h.Key, int(h.Key.VectorSize*8)
	return string(h.Magic[:]) == profileMagic && 0 < h.Generation && h.Generation <= lastGeneration && !key.Counts &&
		0 <= key.Variant && key.Variant < riscv.Slots && key.Start < 1<<62 && key.Size < 1<<62 &&
		riscv.MinVLEN <= vlen && vlen <= riscv.MaxVLEN && vlen&(vlen-1) == 0
}

func (p *Profile) pack() []byte {
	var saved []savedSample
	for _, s := range slices.SortedFunc(maps.Keys(p.samples), func(a, b sample) int {
		return a.compare(b)
	}) {
		saved = append(saved, savedSample{s.offset, s.instructions, uint32(min(p.samples[s], math.MaxUint32))})
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_ = binary.Write(w, binary.LittleEndian, p.header) // a Buffer takes all
	_ = binary.Write(w, binary.LittleEndian, saved)
	_ = w.Close()
	return packed.Bytes()
}

// profilePath is the same for all builds.
func (e cacheEntry) profilePath() string {
	return string(e[:strings.LastIndexByte(string(e), '-')]) + profileSuffix
}

// savedProfile returns nil if there is none. What a guest has written has none, since it seldom comes again.
func (f *file) savedProfile() *Profile {
	if f.entry == "" {
		return nil
	}
	saved, err := hostfile.OpenRegular(f.entry.profilePath(), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer saved.Close()
	p, _ := ReadProfile(saved) // the text will be sampled again
	return p
}

// CarriedProfiles returns the bytes of the saved profile with some name that an image carries, or nil.
type CarriedProfiles func(name string) []byte

// FallBackOn has an engine from New, before it is used, turn to an image for the profiles that its cache lacks.
func FallBackOn(of riscv.Engine, carried CarriedProfiles) {
	if e, translates := of.(*engine); translates {
		e.carried = carried
	}
}

// knownProfile is savedProfile, or else the one that the image carries.
func (f *file) knownProfile() *Profile {
	p := f.savedProfile()
	if p == nil && f.carried != nil && f.savesProfileOf(lastGeneration) {
		p, _ = ReadProfile(bytes.NewReader(f.carried(filepath.Base(f.entry.profilePath())))) // the text will be sampled
	}
	return p
}

func (f *file) savesProfileOf(generation int) bool {
	_, isCopy := f.text.Keeper.(*keeper)
	return generation > 0 && f.entry != "" && !isCopy && !f.key.Counts
}

// saveProfile leaves one that is of a later generation.
//
// Invariant: a profile has its name before its generation does. The process may end at any moment, and nobody samples for a generation
// that the cache has. A short program would be over before a sync, so that comes later: ReadProfile refuses what a crash has torn.
func (f *file) saveProfile(generation int, samples map[sample]int64) {
	if !f.savesProfileOf(generation) {
		return
	}
	if old := f.savedProfile(); old != nil && int(old.header.Generation) >= generation {
		return
	}
	path := f.entry.profilePath()
	temporary, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new")
	if err != nil {
		return
	}
	defer os.Remove(temporary.Name())
	p := Profile{profileHeader{[len(profileMagic)]byte([]byte(profileMagic)), f.key, uint32(generation)}, samples}
	if _, err := temporary.Write(p.pack()); errors.Join(err, temporary.Close()) == nil {
		_ = os.Rename(temporary.Name(), path) // a cache may lose any file
	}
}

// syncProfile returns when the saved profile is on the disk, if it can be.
func (e cacheEntry) syncProfile() {
	if saved, err := hostfile.OpenRegular(e.profilePath(), os.O_RDONLY); err == nil {
		_ = errors.Join(saved.Sync(), saved.Close(), hostfile.SyncDir(filepath.Dir(saved.Name()))) // a cache may lose any file
	}
}

// SavedProfiles lists the paths of those in a cache.
func SavedProfiles(cacheDir string) (paths []string) {
	entries, _ := os.ReadDir(cacheDir) // it may be yet to be made
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), profileSuffix) {
			paths = append(paths, filepath.Join(cacheDir, entry.Name()))
		}
	}
	return paths
}

// Translate leaves in a cache the translation that a profile leads to, unless that has a later one. It takes the bytes of p.File,
// with zeros to the end of their last page. It does nothing on a host that has no translator.
func (p *Profile) Translate(cacheDir string, content []byte) {
	e, ok := New(cacheDir).(*engine)
	if !ok {
		return
	}
	key := p.header.Key
	text := &riscv.Text{File: key.File, Content: content, Offset: key.Offset, Start: key.Start, End: key.Start + key.Size, VLEN: int(key.VectorSize * 8), Quirks: vector.Quirks(key.Quirks)}
	f := e.File(text, int(key.Variant), key.Direct).(*file)
	if generation := int(p.header.Generation); f.Generation() < generation {
		f.obtain(generation, func() map[sample]int64 { return p.samples })
		f.entry.generation(generation).sync()
	}
}
