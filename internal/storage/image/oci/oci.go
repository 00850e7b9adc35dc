// Package oci makes images of what container tools make: an OCI archive or layout, what `docker save` writes, and an
// image in a registry. It keeps the files and the environment. A job says for itself what to run, where, and as whom.
package oci

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"rookery/internal/progress"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

var platform = v1.Platform{OS: "linux", Architecture: "riscv64"}

// An opener reads a file of an archive or a folder.
type opener = func(path string) (io.ReadCloser, error)

// container is one image, wherever it is.
type container struct {
	config *v1.ConfigFile
	// layers give the bytes of each, lowest first, which may be compressed.
	layers []layerOpener
	// label tells it from the others of its source.
	label string
}

type layerOpener = func() (io.ReadCloser, error)

func newContainer(config []byte, layers []layerOpener, read *jsonSize) (container, error) {
	if err := read.add(config); err != nil {
		return container{}, err
	}
	if len(layers) > maxLayers {
		return container{}, fmt.Errorf("it has more layers than the limit of %d", maxLayers)
	}
	parsed, err := v1.ParseConfigFile(bytes.NewReader(config))
	return container{config: parsed, layers: layers}, err
}

func (c container) platform() string { return platformName(c.config.OS, c.config.Architecture) }

func (c container) fits() bool { return c.platform() == platform.String() }

func platformName(os, architecture string) string {
	return cmp.Or(os, "linux") + "/" + cmp.Or(architecture, "unknown")
}

func wrongPlatform(found ...string) error {
	found = slices.DeleteFunc(found, func(p string) bool { return p == "unknown/unknown" }) // attestations
	slices.Sort(found)
	return fmt.Errorf("the image is for another architecture (%s): build or pull it with --platform %v", strings.Join(slices.Compact(found), ", "), platform)
}

func (c container) keep(ctx context.Context, s store.Store) (image.Hash, error) {
	return s.Compose(func(d *store.Draft) error { return c.unpack(ctx, d) })
}

// unpack gives the draft the container's tree in the place of its own.
func (c container) unpack(ctx context.Context, d *store.Draft) error {
	sums := c.config.RootFS.DiffIDs
	if len(sums) != len(c.layers) {
		return fmt.Errorf("the image is damaged: it has %d layers, and its configuration lists %d", len(c.layers), len(sums))
	}
	d.Builder = &image.Builder{Env: slices.DeleteFunc(c.config.Config.Env, func(pair string) bool {
		return strings.IndexByte(pair, '=') < 1 || strings.Contains(pair, "\x00")
	})}
	for i, open := range c.layers {
		if err := addLayer(ctx, d, open, sums[i], progress.Count(fmt.Sprintf("layer %d of %d,", i+1, len(sums)), 0)); err != nil {
			return fmt.Errorf("layer %d of %d (%.19s) %s: %w", i+1, len(sums), sums[i], blame(err, "cannot be fetched", "is damaged, unsafe or too large"), err)
		}
	}
	return d.NameMachine()
}

func addLayer(ctx context.Context, d *store.Draft, open layerOpener, want v1.Hash, counter *progress.Counter) error {
	sum, err := v1.Hasher(want.Algorithm)
	if err != nil {
		return err
	}
	blob, err := open()
	if err != nil {
		return err
	}
	defer blob.Close()
	defer context.AfterFunc(ctx, func() { blob.Close() })()
	if err := store.Decompress(io.TeeReader(blob, counter), func(r io.Reader) error { return d.AddLayer(io.TeeReader(r, sum)) }); err != nil {
		return err
	}
	if fmt.Sprintf("%x", sum.Sum(nil)) != want.Hex {
		return errors.New("its bytes do not match its digest")
	}
	return nil
}

// checkShell refuses a root file system whose shell is for another machine. A plain one says nothing else of what it is for.
func checkShell(open opener) error {
	sh, err := open("bin/sh")
	if err != nil {
		return nil
	}
	defer sh.Close()
	var head [20]byte
	_, _ = io.ReadFull(sh, head[:]) // what is missing reads as zeros
	if machine := elf.Machine(binary.LittleEndian.Uint16(head[18:])); string(head[:4]) == elf.ELFMAG && machine != elf.EM_RISCV {
		return wrongPlatform("its /bin/sh is for " + strings.ToLower(strings.TrimPrefix(machine.String(), "EM_")))
	}
	return nil
}
