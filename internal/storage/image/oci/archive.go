package oci

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Import makes an image of a folder, or of a tar archive that may be compressed. Either may be a root file system,
// an OCI layout, or what `docker save` writes.
func Import(ctx context.Context, s store.Store, name string) (h image.Hash, err error) {
	f, err := os.Open(name)
	if err != nil {
		return h, err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	if info, statErr := f.Stat(); statErr == nil && info.IsDir() {
		h, err = importFolder(ctx, s, name)
	} else {
		h, err = s.Compose(func(d *store.Draft) error { return importArchive(ctx, d, f) })
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return h, fmt.Errorf("importing %s: %w", name, err)
	}
	return h, nil
}

func importFolder(ctx context.Context, s store.Store, dir string) (h image.Hash, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return h, err
	}
	defer root.Close()
	switch c, err := find(folderOpener(root)); {
	case err != nil:
		return h, err
	case c != nil:
		return c.keep(ctx, s)
	}
	return s.ImportImage(dir)
}

// folderOpener follows links as a program would whose root is the folder. os.Root refuses those that are absolute.
func folderOpener(root *os.Root) opener {
	return func(path string) (io.ReadCloser, error) {
		real, _, err := image.Follow(path, func(name string) string {
			target, _ := root.Readlink(name)
			return target
		})
		if err != nil {
			return nil, err
		}
		return root.Open(real)
	}
}

func importArchive(ctx context.Context, d *store.Draft, r io.Reader) error {
	if err := store.Decompress(r, d.AddTar); err != nil {
		return fmt.Errorf("%w; give a folder, or a whole tar archive", err)
	}
	c, err := find(d.Opener())
	switch hosts, exists := d.Get("etc/hosts"); {
	case err != nil:
		return err
	case c != nil:
		return c.unpack(ctx, d)
	case exists && hosts.Size == 0: // as `docker export` leaves it
		return d.NameMachine()
	}
	return nil
}

// find returns the one container for riscv64 among some files, or nil if they are a root file system themselves.
func find(open opener) (*container, error) {
	all, err := listContainers(open)
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	if all == nil {
		return nil, checkShell(open)
	}
	var fitting []container
	var platforms []string
	for _, c := range all {
		if platforms = append(platforms, c.platform()); c.platform() == platform.String() {
			fitting = append(fitting, c)
		}
	}
	switch len(fitting) {
	case 0:
		return nil, wrongPlatform(platforms...)
	case 1:
		return &fitting[0], nil
	}
	return nil, fmt.Errorf("it holds %d images for %v: save only the one that you want", len(fitting), platform)
}

func listContainers(open opener) ([]container, error) {
	if _, err := readSmall(open, "oci-layout"); err == nil {
		index, err := readSmall(open, "index.json")
		if err != nil {
			return nil, err
		}
		l := layout{open: open, seen: map[v1.Hash]bool{}}
		if err := l.visitIndex(index); err != nil || len(l.found) > 0 {
			return l.found, err
		}
		return nil, errors.Join(errors.New("its index leads to no image"), l.missing)
	}
	var saved tarball.Manifest
	list, err := readSmall(open, "manifest.json")
	if err == nil {
		err = json.Unmarshal(list, &saved)
	}
	if err == nil && len(saved) > 0 && saved[0].Config != "" {
		return listSaved(open, saved)
	}
	if _, absent := readSmall(open, "repositories"); absent == nil { // which only Docker's archives have
		return nil, errors.Join(errors.New("its manifest.json lists no image"), err)
	}
	return nil, nil
}

// listSaved reads the format of `docker save` before Docker 25, which other tools still write.
func listSaved(open opener, saved tarball.Manifest) (all []container, _ error) {
	for _, d := range saved {
		config, err := readSmall(open, d.Config)
		if err != nil {
			return nil, err
		}
		hex := strings.TrimPrefix(strings.TrimSuffix(path.Base(d.Config), ".json"), "sha256:")
		if digest, err := v1.NewHash("sha256:" + hex); err == nil && !matches(config, digest) {
			return nil, fmt.Errorf("%s does not match its digest", d.Config)
		}
		c, err := newContainer(open, config, d.Layers)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

func newContainer(open opener, config []byte, layers []string) (c container, err error) {
	for _, path := range layers {
		c.layers = append(c.layers, func() (io.ReadCloser, error) { return open(path) })
	}
	c.config, err = v1.ParseConfigFile(bytes.NewReader(config))
	return c, err
}

// layout goes through the indexes of an OCI layout.
type layout struct {
	open  opener
	seen  map[v1.Hash]bool // one image may be listed under several tags
	found []container
	// missing is about the manifests that it lacks. An index may list more platforms than were saved.
	missing error
}

func (l *layout) visitIndex(text []byte) error {
	index, err := v1.ParseIndexManifest(bytes.NewReader(text))
	if err != nil {
		return err
	}
	for _, d := range index.Manifests {
		if l.seen[d.Digest] {
			continue
		}
		l.seen[d.Digest] = true
		text, err := l.readBlob(d.Digest)
		switch {
		case err != nil:
		case d.MediaType.IsIndex():
			err = l.visitIndex(text)
		case d.MediaType.IsImage():
			err = l.visitImage(text)
		}
		if errors.Is(err, fs.ErrNotExist) {
			l.missing = err
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (l *layout) visitImage(text []byte) error {
	manifest, err := v1.ParseManifest(bytes.NewReader(text))
	if err != nil {
		return err
	}
	config, err := l.readBlob(manifest.Config.Digest)
	if err != nil {
		return err
	}
	var layers []string
	for _, layer := range manifest.Layers {
		layers = append(layers, blobPath(layer.Digest))
	}
	c, err := newContainer(l.open, config, layers)
	l.found = append(l.found, c)
	return err
}

func blobPath(digest v1.Hash) string { return path.Join("blobs", digest.Algorithm, digest.Hex) }

func (l *layout) readBlob(digest v1.Hash) ([]byte, error) {
	text, err := readSmall(l.open, blobPath(digest))
	if err == nil && !matches(text, digest) {
		err = fmt.Errorf("%s does not match its digest", blobPath(digest))
	}
	return text, err
}

func matches(data []byte, digest v1.Hash) bool {
	sum, err := v1.Hasher(digest.Algorithm)
	if err != nil {
		return false
	}
	sum.Write(data)
	return fmt.Sprintf("%x", sum.Sum(nil)) == digest.Hex
}

// largestManifest is what registries allow, twice over.
const largestManifest = 8 << 20

func readSmall(open opener, path string) ([]byte, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, largestManifest))
}
