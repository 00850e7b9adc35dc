package oci

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"rookery/internal/storage/hostfile"
)

// The limits on the JSON that describes images.
const (
	// maxManifest is for one index, manifest or configuration. It is what registries allow, twice over.
	maxManifest = 8 << 20
	// maxValues is for the same, since each value takes far more memory than text.
	maxValues = 100_000
	// maxJSON is for all of them together. One large configuration may be listed many times.
	maxJSON = 4 * maxManifest
	// maxManifests is how many indexes and manifests one source may have for riscv64, or for no stated platform.
	maxManifests = 1024
	maxLayers    = 1024
)

// jsonSize sums up the bytes of the JSON that has been read of one source.
type jsonSize int

func (s *jsonSize) add(text []byte) error {
	*s += jsonSize(len(text))
	if *s > maxJSON {
		return fmt.Errorf("its manifests and configurations pass the limit of %d MiB", maxJSON>>20)
	}
	return nil
}

// A source holds manifests and other blobs by their digests: a registry, an OCI layout, or a folder of skopeo's.
type source struct {
	manifest, blob func(v1.Hash) (io.ReadCloser, error)
}

// A catalog is what a source has. Importing and pulling both choose from one.
type catalog struct {
	source
	seen  map[v1.Hash]bool // one image may be listed under several tags
	found []container
	read  jsonSize
	// others has the platforms that an index lists beside riscv64, whose manifests are not read.
	others []string
	// missing is about the blobs that it lacks. An index may list more images than were saved.
	missing error
}

// chooseFrom returns the image for riscv64 that an index or a manifest leads to.
func (s source) chooseFrom(top []byte) (*container, error) {
	c := catalog{source: s, seen: map[v1.Hash]bool{}}
	if err := c.visit(top, v1.Descriptor{}); err != nil {
		return nil, fmt.Errorf("the image %s: %w", blame(err, "cannot be fetched", "is damaged, or cannot be read"), err)
	}
	if c.missing != nil && !slices.ContainsFunc(c.found, container.fits) {
		return nil, fmt.Errorf("the image is damaged, or was saved without its part for %v: %w", platform, c.missing)
	}
	return choose(c.found, c.others)
}

// visit takes in an index or a manifest, which entry has listed.
func (c *catalog) visit(text []byte, entry v1.Descriptor) error {
	var document struct {
		v1.Manifest
		Manifests []indexEntry
	}
	if err := json.Unmarshal(text, &document); err != nil {
		return err
	}
	if err := c.read.add(text); err != nil {
		return err
	}
	for _, child := range document.Manifests {
		err := c.visitEntry(child)
		if errors.Is(err, fs.ErrNotExist) {
			c.missing = err
		} else if err != nil {
			return err
		}
	}
	// Signatures and other artifacts have configurations of their own types. Early versions of Docker gave an image's none.
	if kind := document.Config.MediaType; !kind.IsConfig() && kind != "application/octet-stream" {
		return nil
	}
	config, err := readBlob(c.blob, document.Config)
	if err != nil {
		return err
	}
	var layers []layerOpener
	for _, layer := range document.Layers {
		layers = append(layers, func() (io.ReadCloser, error) { return openBlob(c.blob, layer) })
	}
	found, err := newContainer(config, layers, &c.read)
	if err != nil {
		return err
	}
	if entry.Platform != nil {
		found.config.Variant = cmp.Or(entry.Platform.Variant, found.config.Variant)
	}
	found.label = entry.Digest.String()
	c.found = append(c.found, found)
	return nil
}

// An indexEntry's digest is parsed only if it is wanted, since another platform's may be of an algorithm that is not known.
type indexEntry struct {
	v1.Descriptor
	Digest string `json:"digest"`
}

func (c *catalog) visitEntry(listed indexEntry) (err error) {
	entry := listed.Descriptor
	if p := entry.Platform; p != nil && p.Architecture != "" && platformName(p.OS, p.Architecture) != platform.String() {
		c.others = append(c.others, platformName(p.OS, p.Architecture))
		return nil
	}
	if !entry.MediaType.IsIndex() && !entry.MediaType.IsImage() {
		return nil
	}
	if entry.Digest, err = v1.NewHash(listed.Digest); err != nil || c.seen[entry.Digest] {
		return err
	}
	c.seen[entry.Digest] = true
	if len(c.seen) > maxManifests {
		return fmt.Errorf("it lists more manifests than the limit of %d", maxManifests)
	}
	text, err := readBlob(c.manifest, entry)
	if err != nil {
		return err
	}
	return c.visit(text, entry)
}

// choose returns the image for riscv64 that asks least of a core, since an image is not made for one chip. It refuses a tie.
func choose(all []container, otherPlatforms []string) (*container, error) {
	var best []container
	for _, c := range all {
		switch {
		case !c.fits():
			otherPlatforms = append(otherPlatforms, c.platform())
		case len(best) == 0 || c.demands() < best[0].demands():
			best = []container{c}
		case c.demands() == best[0].demands() && !slices.ContainsFunc(best, c.sameAs):
			best = append(best, c)
		}
	}
	switch {
	case len(best) == 1:
		return &best[0], nil
	case len(best) == 0 && len(otherPlatforms) == 0:
		return nil, errors.New("its index or manifest leads to no image")
	case len(best) == 0:
		return nil, wrongPlatform(otherPlatforms...)
	}
	return nil, fmt.Errorf("it holds %d images for %v, such as %s and %s: save only the one that you want, or pull it by its digest",
		len(best), platform, best[0].label, best[1].label)
}

// variants are those of riscv64, from the one that every core can run.
var variants = []string{"rva20u64", "rva22u64", "rva23u64"}

// demands ranks an image by its variant. One that is not known comes last.
func (c container) demands() int {
	if rank := slices.Index(variants, cmp.Or(strings.ToLower(c.config.Variant), variants[0])); rank >= 0 {
		return rank
	}
	return len(variants)
}

// sameAs reports whether two containers give one image, as one in gzip and one in zstd may.
func (c container) sameAs(other container) bool {
	return slices.Equal(c.config.RootFS.DiffIDs, other.config.RootFS.DiffIDs) && slices.Equal(c.config.Config.Env, other.config.Config.Env)
}

// openBlob opens what a descriptor names, which may be within the descriptor itself.
func openBlob(open func(v1.Hash) (io.ReadCloser, error), d v1.Descriptor) (io.ReadCloser, error) {
	if len(d.Data) > 0 {
		return io.NopCloser(bytes.NewReader(d.Data)), nil
	}
	return open(d.Digest)
}

func readBlob(open func(v1.Hash) (io.ReadCloser, error), d v1.Descriptor) ([]byte, error) {
	text, err := readJSON(openBlob(open, d))
	if err == nil && !matches(text, d.Digest) {
		err = fmt.Errorf("%s does not match its digest", d.Digest)
	}
	return text, err
}

// readJSON takes the results of opening an index, a manifest or a configuration. It returns its text, and closes it.
func readJSON(f io.ReadCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := hostfile.ReadAllWithin(f, maxManifest)
	if bytes.Count(text, []byte(",")) > maxValues {
		err = fmt.Errorf("it has more values than the limit of %d", maxValues)
	}
	if err != nil {
		return nil, fmt.Errorf("reading an index, manifest or configuration: %w", err)
	}
	return text, nil
}

func matches(data []byte, digest v1.Hash) bool {
	sum, err := v1.Hasher(digest.Algorithm)
	if err != nil {
		return false
	}
	sum.Write(data)
	return fmt.Sprintf("%x", sum.Sum(nil)) == digest.Hex
}
