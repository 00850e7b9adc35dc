package oci

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/compression"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	ocilayout "github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// outcome describes the image that fill makes, or gives its error.
func outcome(t *testing.T, fill func(store.Store) (image.Hash, error)) string {
	s := must(store.Open(t.TempDir()))
	h, err := fill(s)
	if err != nil {
		return err.Error()
	}
	return "has " + describe(s, s.Disk().Tree(h)) + "."
}

func imported(t *testing.T, path string) string {
	return outcome(t, func(s store.Store) (image.Hash, error) { return Import(t.Context(), s, path) })
}

func fileOf(t *testing.T, data []byte) string {
	path := t.TempDir() + "/file"
	must(0, os.WriteFile(path, data, 0o600))
	return path
}

// folderBy returns a new folder in which a script has run.
func folderBy(t *testing.T, script string, args ...string) string {
	cmd := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = t.TempDir()
	must(cmd.Output())
	return cmd.Dir
}

func TestPullAndImportChooseAlike(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	riscv := func(layers ...string) v1.Image { return build("riscv64", compression.GZip, layers...) }
	bare := func(add mutate.Appendable) mutate.IndexAddendum { return mutate.IndexAddendum{Add: add} }
	as := func(platform string, img v1.Image) mutate.IndexAddendum {
		return mutate.IndexAddendum{Add: img, Descriptor: v1.Descriptor{Platform: must(v1.ParsePlatform(platform))}}
	}
	index := func(entries ...mutate.IndexAddendum) v1.ImageIndex {
		return mutate.AppendManifests(empty.Index, entries...)
	}
	plain, rva23 := as("linux/riscv64", riscv("v=20")), as("linux/riscv64/rva23u64", riscv("v=23"))
	arm := as("linux/arm64", build("arm64", compression.GZip, "v=arm"))
	for i, c := range []struct {
		index v1.ImageIndex
		want  string
	}{
		{index(rva23, plain), "has v=20."},
		{index(arm, rva23), "has v=23."},
		{index(rva23, as("linux/riscv64/rva22u64", riscv("v=22"))), "has v=22."},
		{index(bare(arm.Add), bare(plain.Add)), "has v=20."},
		{index(bare(index(arm)), bare(index(bare(index(rva23, plain))))), "has v=20."},
		{index(plain, bare(build("riscv64", compression.ZStd, "v=20"))), "has v=20."},
		{index(bare(mutate.ConfigMediaType(riscv("signature=1"), "application/example")), plain), "has v=20."},
		{index(bare(must(mutate.AppendLayers(riscv("a=1"), static.NewLayer(nil, types.OCIUncompressedLayer))))), "has a=1."},
		{index(bare(riscv("l->../..", "l/a=1"))), "has a=1 l->../..."},
		{index(plain, bare(riscv("v=other"))), "2 images"},
		{index(arm), "another architecture (linux/arm64)"},
		{index(), "no image"},
	} {
		reference := fmt.Sprintf("%s/image%d", server.Listener.Addr(), i)
		must(0, remote.WriteIndex(must(name.ParseReference(reference)), c.index))
		pulled := outcome(t, func(s store.Store) (image.Hash, error) { return Pull(t.Context(), s, reference, false) })
		fromLayout := imported(t, string(must(ocilayout.Write(t.TempDir(), c.index))))
		if !strings.Contains(pulled, c.want) || !strings.Contains(fromLayout, c.want) {
			t.Errorf("index %d: pull gives %q and import %q, want %q", i, pulled, fromLayout, c.want)
		}
	}
}

func TestAnImageIsFoundHoweverItWasPacked(t *testing.T) {
	t.Parallel()
	img := build("riscv64", compression.GZip, "bin/sh=1")
	layout := writeLayout(t, img)
	for script, want := range map[string]string{
		"mkdir -p build/rootfs/bin; printf 1 >build/rootfs/bin/sh": "has bin/ bin/sh=1.",
		`cp -r "$1" layout`: "has bin/ bin/sh=1.",
		`cp "$1"/blobs/sha256/* .; mv $2 manifest.json; echo Directory Transport Version: 1.1 >version`: "has bin/ bin/sh=1.",
		"mkdir -p usr/bin; printf 1 >usr/bin/sh":                                                        "has usr/ usr/bin/ usr/bin/sh=1.",
		"mkdir data; printf 1 >data/a":                                                                  "has data/ data/a=1.",
	} {
		dir := folderBy(t, script, layout, must(img.Digest()).Hex)
		if folder, packed := imported(t, dir), imported(t, pack(t, dir)); folder != want || packed != want {
			t.Errorf("%s: the folder %s, and its archive %s", script, folder, packed)
		}
	}
}

func TestWhatIsNoRootIsDoubted(t *testing.T) {
	t.Parallel()
	s := must(store.Open(t.TempDir()))
	for words, doubted := range map[string]bool{"bin/cc=1": false, "rootfs/bin/sh=1 metadata.yaml=1": true} {
		doubt := Doubt(s.Disk().Tree(must(Import(t.Context(), s, fileOf(t, archive(words))))))
		if strings.Contains(doubt, "/rootfs") != doubted {
			t.Errorf("%s gives %q", words, doubt)
		}
	}
}

func TestEveryFrameOfZstdIsRead(t *testing.T) {
	t.Parallel()
	const skippable, windowOf1GiB = "\x5e\x2a\x4d\x18\x00\x00\x00\x00", "\x28\xb5\x2f\xfd\x00\xa0"
	plain := archive("a=1")
	lastRawBlock := len(plain)<<3 | 1
	data := append([]byte(skippable+windowOf1GiB), byte(lastRawBlock), byte(lastRawBlock>>8), byte(lastRawBlock>>16))
	if got := imported(t, fileOf(t, append(data, plain...))); got != "has a=1." {
		t.Error(got)
	}
}

func TestOversizedImagesAreRefused(t *testing.T) {
	t.Parallel()
	sparse := folderBy(t, "truncate -s 60G a b")
	refuses(t, sparse, "limit of 64 GiB")
	for _, format := range []string{"gnu", "pax"} {
		refuses(t, folderBy(t, `tar -S --format=$2 -cf a.tar -C "$1" .`, sparse, format)+"/a.tar", "limit of 64 GiB")
	}
	refuses(t, folderBy(t, `mkdir -p "$1"`, strings.Repeat(strings.Repeat("x", 200)+"/", 25)), "limit of 4095 bytes")
	refuses(t, writeLayout(t, build("riscv64", compression.GZip, strings.Repeat("a/", 400_000)+"f=1")), "limit of 4095 bytes")
	var deep strings.Builder
	for i := range 130 {
		fmt.Fprintf(&deep, "%d/%sf=1 ", i, strings.Repeat("a/", 2000))
	}
	refuses(t, fileOf(t, archive(deep.String())), "limit of 250000")
	padded := fileOf(t, archive("a=1"))
	must(0, os.Truncate(padded, 1<<40))
	refuses(t, padded, "limit of 64 MiB")
	layout := folderBy(t, "touch oci-layout; truncate -s 1T index.json")
	refuses(t, layout, "limit of 8 MiB")
	must(0, os.WriteFile(layout+"/index.json", bytes.Repeat([]byte("{},"), 1<<20), 0o600))
	refuses(t, layout, "limit of 100000")
}
