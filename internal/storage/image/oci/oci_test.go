package oci

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/compression"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	ocilayout "github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/zstd"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// archive makes a tar of words like "dir/", "file=text", "link->target" and "hard=>file". The file su is set-uid to user 7.
func archive(words string) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for word := range strings.FieldsSeq(words) {
		h, text := tar.Header{Name: word, Mode: 0o755}, ""
		switch {
		case strings.HasSuffix(word, "/"):
			h.Typeflag = tar.TypeDir
		case strings.Contains(word, "->"):
			h.Typeflag = tar.TypeSymlink
			h.Name, h.Linkname, _ = strings.Cut(word, "->")
		case strings.Contains(word, "=>"):
			h.Typeflag = tar.TypeLink
			h.Name, h.Linkname, _ = strings.Cut(word, "=>")
		default:
			h.Name, text, _ = strings.Cut(word, "=")
		}
		if h.Size = int64(len(text)); h.Name == "su" {
			h.Mode, h.Uid, h.Gid, h.PAXRecords = 0o4750, 7, 8, map[string]string{"SCHILY.xattr.user.a": "b"}
		}
		must(0, w.WriteHeader(&h))
		must(io.WriteString(w, text))
	}
	must(0, w.Close())
	return buf.Bytes()
}

func build(architecture string, how compression.Compression, layers ...string) v1.Image {
	config := &v1.ConfigFile{OS: "linux", Architecture: architecture, Config: v1.Config{Env: []string{"A=b", "junk", "PATH=/opt"}}}
	img := must(mutate.ConfigFile(empty.Image, config))
	for _, words := range layers {
		open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive(words))), nil }
		img = must(mutate.AppendLayers(img, must(tarball.LayerFromOpener(open, tarball.WithCompression(how)))))
	}
	return img
}

// formats write images to a new file or folder, and return its name.
var formats = map[string]func(*testing.T, ...v1.Image) string{
	"docker save": func(t *testing.T, images ...v1.Image) string {
		path, tagged := t.TempDir()+"/saved.tar", map[name.Reference]v1.Image{}
		for i, img := range images {
			tagged[must(name.NewTag(fmt.Sprint("x:", i)))] = img
		}
		must(0, tarball.MultiRefWriteToFile(path, tagged))
		return path
	},
	"OCI layout":  writeLayout,
	"OCI archive": func(t *testing.T, images ...v1.Image) string { return pack(t, writeLayout(t, images...)) },
}

func writeLayout(t *testing.T, images ...v1.Image) string {
	var inner v1.ImageIndex = empty.Index
	for _, img := range images {
		inner = mutate.AppendManifests(inner, mutate.IndexAddendum{Add: img})
	}
	return string(must(ocilayout.Write(t.TempDir(), mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: inner}))))
}

func pack(t *testing.T, dir string) string {
	path := t.TempDir() + "/image.tar.gz"
	must(exec.Command("tar", "-czf", path, "-C", dir, ".").Output())
	return path
}

// describe lists a tree as archive takes it, without the files that name the machine.
func describe(s store.Store, tree *image.Tree) string {
	var words []string
	for n := image.Root + 1; int(n) < tree.Len(); n++ {
		switch path := tree.Path(n); {
		case strings.HasPrefix(path, "etc"):
		case tree.Mode(n).Type() == image.Dir:
			words = append(words, path+"/")
		case tree.Mode(n).Type() == image.Symlink:
			words = append(words, path+"->"+tree.Target(n))
		default:
			words = append(words, path+"="+string(s.Disk().Content(tree.Content(n))))
		}
	}
	return strings.Join(words, " ")
}

func TestLayersAreLaidInOrder(t *testing.T) {
	layers := []string{
		"usr/lib/a=1 lib->usr/lib gone=secret dir/old=1 dir/sub/old=1 tree/a=1 was-file=1 was-link->usr su=1 run->/usr",
		"lib/b=2 .wh.gone dir/new=2 dir/.wh..wh..opq .wh.tree was-file/ was-file/a=2 was-link/ was-link/.wh..wh..opq hard=>lib/a run/c=3",
		"usr/lib/a=3 tree/b=3",
	}
	const want = "dir/ hard=1 lib->usr/lib run->/usr su=1 tree/ usr/ was-file/ was-link/ dir/new=2 tree/b=3 usr/c=3 usr/lib/ was-file/a=2 usr/lib/a=3 usr/lib/b=2"
	for format, write := range formats {
		for _, how := range []compression.Compression{compression.GZip, compression.ZStd} {
			s := must(store.Open(t.TempDir()))
			tree := s.Disk().Tree(must(Import(t.Context(), s, write(t, build("arm64", how, "other=1"), build("riscv64", how, layers...)))))
			su, _ := tree.Find("su")
			uid, gid := tree.Owner(su)
			_, hasHosts := tree.Find("etc/hosts")
			if got := describe(s, tree); got != want || !hasHosts {
				t.Errorf("%s: got\n%s\nwant\n%s", format, got, want)
			}
			if got := fmt.Sprintf("%o %d:%d %v", tree.Mode(su), uid, gid, tree.Env()); got != "104750 7:8 [A=b PATH=/opt]" || tree.Xattrs(su) == "" {
				t.Errorf("%s: su and the environment are %s", format, got)
			}
			if s.Has(image.Sum([]byte("secret"))) {
				t.Errorf("%s: a file that was removed has been kept", format)
			}
		}
	}
}

func refuses(t *testing.T, path, words string) {
	t.Helper()
	s := must(store.Open(t.TempDir()))
	before := must(filepath.Glob(string(s) + "/*/*"))
	if _, err := Import(t.Context(), s, path); err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("the error is %v, and should say %q", err, words)
	}
	isBookkeeping := func(path string) bool { // a process's claim ends with it
		return slices.Contains(before, path) || path == string(s)+"/claims/fence" || strings.HasPrefix(path, string(s)+"/claims/process-")
	}
	if left := slices.DeleteFunc(must(filepath.Glob(string(s)+"/*/*")), isBookkeeping); len(left) > 0 {
		t.Errorf("after %q the store has %v", words, left)
	}
}

func TestBadImagesLeaveNothing(t *testing.T) {
	riscv := func(layers ...string) v1.Image { return build("riscv64", compression.GZip, layers...) }
	for _, write := range formats {
		refuses(t, write(t, build("amd64", compression.GZip, "a=1")), "another architecture (linux/amd64)")
		refuses(t, write(t, riscv("a=1"), riscv("a=2")), "2 images")
		for _, escape := range []string{"../a=1", "d/../../.wh.a", "a=>../b", "l->/elsewhere l/a=1"} {
			refuses(t, write(t, riscv("good=1", escape)), "leaves the root")
		}
	}
	img := riscv("good=1", "a=1")
	layer, config := must(must(img.Layers())[1].Digest()), must(img.ConfigName())
	for _, c := range []struct {
		blob   v1.Hash
		damage func([]byte) []byte
		words  string
	}{
		{layer, func(b []byte) []byte { return b[:len(b)/2] }, "layer 2 of 2"},
		{layer, func([]byte) []byte { return archive("a=2") }, "do not match its digest"},
		{config, func(b []byte) []byte { return bytes.Replace(b, []byte("A=b"), []byte("A=c"), 1) }, "does not match its digest"},
	} {
		dir := writeLayout(t, img)
		path := filepath.Join(dir, blobPath(c.blob))
		must(0, os.WriteFile(path, c.damage(must(os.ReadFile(path))), 0o600))
		refuses(t, dir, c.words)
		refuses(t, pack(t, dir), c.words)
		must(0, os.Remove(path))
		refuses(t, dir, "damaged")
	}
	root := t.TempDir()
	must(exec.Command("install", "-D", "/bin/sh", root+"/bin/sh").Output())
	refuses(t, root, "another architecture")
	refuses(t, pack(t, root), "another architecture")
}

func TestAShellIsFoundThroughAnAbsoluteLink(t *testing.T) {
	root := t.TempDir()
	must(exec.Command("install", "-D", "/bin/sh", root+"/bin/busybox").Output())
	must(0, os.Symlink("/bin/busybox", root+"/bin/sh"))
	refuses(t, root, "another architecture")
}

func TestAWhiteoutGoesThroughLinks(t *testing.T) {
	s := must(store.Open(t.TempDir()))
	img := build("riscv64", compression.GZip, "u/old=1 u/kept=1 v/old=1 lib->u all->v real->u",
		"lib/.wh.old lib/new=2 all/.wh..wh..opq real/.wh.kept real/")
	const want = "all->v lib->u real/ u/ v/ u/kept=1 u/new=2"
	if got := describe(s, s.Disk().Tree(must(Import(t.Context(), s, writeLayout(t, img))))); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestAnImportMendsWhatIsDamagedInTheStore(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(dir+"/a", []byte("good"), 0o600))
	for _, source := range []string{dir, pack(t, dir), writeLayout(t, build("riscv64", compression.GZip, "a=good"))} {
		s := must(store.Open(t.TempDir()))
		must(Import(t.Context(), s, source))
		objects := must(filepath.Glob(string(s) + "/objects/*"))
		for _, path := range objects {
			must(0, os.Chmod(path, 0o600))
			must(0, os.WriteFile(path, []byte("evil"), 0o600))
		}
		must(Import(t.Context(), s, source))
		for _, path := range objects {
			if image.Sum(must(os.ReadFile(path))).String() != filepath.Base(path) {
				t.Errorf("after %s, %s is still damaged", source, path)
			}
		}
	}
}

func TestUnusualImagesAreImported(t *testing.T) {
	written := func(data []byte) string {
		path := t.TempDir() + "/image"
		must(0, os.WriteFile(path, data, 0o600))
		return path
	}
	var fifos bytes.Buffer
	w := tar.NewWriter(&fifos)
	must(0, w.WriteHeader(&tar.Header{Name: "./p", Typeflag: tar.TypeFifo}))
	must(0, w.WriteHeader(&tar.Header{Name: "./q", Typeflag: tar.TypeLink, Linkname: "p"}))
	must(0, w.Flush())
	const skippableFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00size"
	for _, c := range []struct{ what, source, has string }{
		{"a link at /etc", writeLayout(t, build("riscv64", compression.GZip, "usr/etc/ etc->usr/etc")), "usr/etc/hosts"},
		{"two names of a FIFO", written(append(fifos.Bytes(), archive("a=1")...)), "a"},
		{"what pzstd writes", written(must(zstd.NewWriter(nil)).EncodeAll(archive("a=1"), []byte(skippableFrame))), "a"},
	} {
		s := must(store.Open(t.TempDir()))
		if h, err := Import(t.Context(), s, c.source); err != nil {
			t.Errorf("%s: %v", c.what, err)
		} else if _, found := s.Disk().Tree(h).Find(c.has); !found {
			t.Errorf("%s: there is no %s", c.what, c.has)
		}
	}
}
