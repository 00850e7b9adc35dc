package oci

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"rookery/internal/progress"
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
		h, err = importArchive(ctx, s, io.TeeReader(f, progress.CountFile(f)))
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return h, fmt.Errorf("importing %s: %w", name, err)
	}
	return h, nil
}

func importFolder(ctx context.Context, s store.Store, dir string) (h image.Hash, err error) {
	top, err := os.OpenRoot(dir)
	if err != nil {
		return h, err
	}
	defer top.Close()
	inner := unwrap(folder{top})
	switch c, err := find(folder{top}.openerAt(inner)); {
	case err != nil:
		return h, err
	case c != nil:
		return c.keep(ctx, s)
	}
	if h, err = s.ImportImage(dir + "/" + inner); err != nil {
		return h, err
	}
	return s.WithMachineNames(h)
}

func importArchive(ctx context.Context, s store.Store, r io.Reader) (image.Hash, error) {
	var c *container
	h, err := s.Compose(func(d *store.Draft) (err error) {
		if err = store.Decompress(r, d.AddTar); err != nil {
			return err
		}
		d.Builder = d.Below(unwrap(unpacked{d}))
		if c, err = find(d.Opener()); err != nil || c == nil {
			return err
		}
		return c.unpack(ctx, d)
	})
	if err != nil || c != nil {
		return h, err
	}
	return s.WithMachineNames(h)
}

// find returns the container for riscv64 among some files, or nil if they are a root file system themselves.
func find(open opener) (*container, error) {
	if read := formatOf(open); read != nil {
		return read(open)
	}
	return nil, checkShell(open)
}

// formatOf returns the reader of the container format that some files are in, or nil.
func formatOf(open opener) func(opener) (*container, error) {
	version, _ := readJSON(open("version")) // these may be absent, or a root file system's own
	saved, _ := savedManifest(open)
	switch {
	case has(open, "oci-layout"):
		return readLayout
	case bytes.HasPrefix(version, []byte("Directory Transport Version")):
		return readSkopeoFolder
	case len(saved) > 0 && saved[0].Config != "", has(open, "repositories"):
		return readSaved
	}
	return nil
}

func has(open opener, path string) bool {
	f, err := open(path)
	if err == nil {
		f.Close()
	}
	return err == nil
}

func readLayout(open opener) (*container, error) {
	index, err := readJSON(open("index.json"))
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	blob := func(digest v1.Hash) (io.ReadCloser, error) { return open(blobPath(digest)) }
	return source{manifest: blob, blob: blob}.chooseFrom(index)
}

func blobPath(digest v1.Hash) string { return path.Join("blobs", digest.Algorithm, digest.Hex) }

// readSkopeoFolder reads what `skopeo copy` writes to dir:, and `podman save` as docker-dir.
func readSkopeoFolder(open opener) (*container, error) {
	top, err := readJSON(open("manifest.json"))
	if err != nil {
		return nil, fmt.Errorf("the image is damaged: %w", err)
	}
	return source{
		manifest: func(digest v1.Hash) (io.ReadCloser, error) { return open(digest.Hex + ".manifest.json") },
		blob:     func(digest v1.Hash) (io.ReadCloser, error) { return open(digest.Hex) },
	}.chooseFrom(top)
}

func savedManifest(open opener) (saved tarball.Manifest, _ error) {
	list, err := readJSON(open("manifest.json"))
	if err == nil {
		err = json.Unmarshal(list, &saved)
	}
	return saved, err
}

// readSaved reads the format of `docker save` before Docker 25, which other tools still write.
func readSaved(open opener) (*container, error) {
	saved, err := savedManifest(open)
	if err != nil || len(saved) == 0 {
		return nil, errors.Join(errors.New("the image is damaged: its manifest.json lists no image"), err)
	}
	if len(saved) > maxManifests {
		return nil, fmt.Errorf("it lists more images than the limit of %d", maxManifests)
	}
	var all []container
	var read jsonSize
	for _, d := range saved {
		c, err := savedContainer(open, d, &read)
		if err != nil {
			return nil, fmt.Errorf("the image is damaged: %w", err)
		}
		all = append(all, c)
	}
	return choose(all, nil)
}

func savedContainer(open opener, d tarball.Descriptor, read *jsonSize) (container, error) {
	config, err := readJSON(open(d.Config))
	if err != nil {
		return container{}, err
	}
	hex := strings.TrimPrefix(strings.TrimSuffix(path.Base(d.Config), ".json"), "sha256:")
	if digest, err := v1.NewHash("sha256:" + hex); err == nil && !matches(config, digest) {
		return container{}, fmt.Errorf("%s does not match its digest", d.Config)
	}
	var layers []layerOpener
	for _, path := range d.Layers {
		layers = append(layers, func() (io.ReadCloser, error) { return open(path) })
	}
	c, err := newContainer(config, layers, read)
	c.label = cmp.Or(strings.Join(d.RepoTags, "="), hex)
	return c, err
}
