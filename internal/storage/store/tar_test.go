package store

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"slices"
	"strings"
	"testing"
)

func plainTar(t *testing.T, headers ...tar.Header) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, h := range headers {
		check(t, w.WriteHeader(&h))
		must(w.Write(make([]byte, h.Size)))
	}
	check(t, w.Close())
	return buf.Bytes()
}

func TestOnlyAWholeArchiveMakesAnImage(t *testing.T) {
	s := must(Open(t.TempDir()))
	take := func(data []byte) error {
		_, err := s.Compose(func(d *Draft) error { return d.AddTar(bytes.NewReader(data)) })
		return err
	}
	whole := plainTar(t, tar.Header{Name: "zeros", Size: 2000}, tar.Header{Name: strings.Repeat("long", 50)}, tar.Header{Name: "b", Size: 1})
	check(t, take(whole))
	check(t, take(slices.Concat(whole, make([]byte, 5000))))
	for size := 0; size < len(whole); size += 128 {
		if take(whole[:size]) == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(whole))
		}
	}
	for name, data := range map[string][]byte{
		"the image of a disk": slices.Concat(make([]byte, 1024), []byte("superblock"), make([]byte, 4096)),
		"zeros":               make([]byte, 10240),
		"two archives":        slices.Concat(whole, whole),
		"an unknown type":     plainTar(t, tar.Header{Name: "a", Typeflag: 'M'}),
	} {
		if take(data) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestOnlyZerosMayFollowAGzipStream(t *testing.T) {
	t.Parallel()
	var member bytes.Buffer
	w := gzip.NewWriter(&member)
	must(io.WriteString(w, "text"))
	check(t, w.Close())
	one, zeros := member.String(), strings.Repeat("\x00", 9000)
	for rest, whole := range map[string]bool{"": true, "\x00": true, zeros: true, "x": false, zeros + "x": false, one[:len(one)-1]: false} {
		var plain bytes.Buffer
		err := Decompress(strings.NewReader(one+one+rest), func(r io.Reader) error {
			_, err := plain.ReadFrom(r)
			return err
		})
		if whole != (err == nil) || whole && plain.String() != "texttext" {
			t.Errorf("two members and %d more bytes give %q, %v", len(rest), &plain, err)
		}
	}
}

func TestAnIncrementalArchiveKeepsItsDirectories(t *testing.T) {
	s := must(Open(t.TempDir()))
	h := must(s.importTar(writeTar(t, tar.Header{Name: "private", Typeflag: 'D', Mode: 0o700, Size: 3, Format: tar.FormatGNU})))
	if got := describe(s, h); got != "private 40700" {
		t.Errorf("the image has %q", got)
	}
}
