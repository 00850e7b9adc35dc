package store

import (
	"archive/tar"
	"bytes"
	"fmt"
	"testing"
	"time"

	"rookery/internal/storage/image"
)

func globalHeader(records map[string]string) tar.Header {
	return tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: records}
}

func TestPaxRecordsMeanWhatTheyDoToTar(t *testing.T) {
	then := time.Unix(5, 0)
	archive := plainTar(t,
		tar.Header{Name: "before", Uid: 1, Gid: 2, ModTime: then},
		globalHeader(map[string]string{"uid": "77", "gid": "78", "mtime": "1000.5", "comment": "any"}),
		tar.Header{Name: "plain", Uid: 1, Gid: 2, ModTime: then},
		tar.Header{Name: "own", Uid: 1 << 30, Gid: 2, ModTime: time.Unix(5, 7), Format: tar.FormatPAX},
		globalHeader(map[string]string{"gid": "9"}),
		tar.Header{Name: "later", Uid: 1, Gid: 2, ModTime: then, PAXRecords: map[string]string{"SCHILY.xattr.user.a%3Db%25c%253D": "1"}},
	)
	must(must(Open(t.TempDir())).Compose(func(d *Draft) error {
		check(t, d.AddTar(bytes.NewReader(archive)))
		for name, want := range map[string]string{
			"before": "1:2 5000000000", "plain": "77:78 1000500000000", "own": "1073741824:78 5000000007", "later": "1:9 5000000000",
		} {
			if e, _ := d.Get(name); fmt.Sprintf("%d:%d %d", e.UID, e.GID, e.Mtime) != want {
				t.Errorf("%s has %d:%d %d, want %s", name, e.UID, e.GID, e.Mtime, want)
			}
		}
		if e, _ := d.Get("later"); e.Xattrs != image.MakeXattrs(map[string]string{"user.a=b%c%3D": "1"}) {
			t.Errorf("the attributes are %q", e.Xattrs)
		}
		return nil
	}))
}

func TestABadGlobalHeaderIsRefused(t *testing.T) {
	for key, value := range map[string]string{"uid": "nobody", "gid": "5000000000", "mtime": "soon", "path": "one"} {
		archive := plainTar(t, globalHeader(map[string]string{key: value}), tar.Header{Name: "f"})
		if _, err := must(Open(t.TempDir())).Compose(func(d *Draft) error { return d.AddTar(bytes.NewReader(archive)) }); err == nil {
			t.Errorf("%s=%s was accepted", key, value)
		}
	}
}

func TestTheLinksOfAufsAreNoPartOfAnImage(t *testing.T) {
	s := must(Open(t.TempDir()))
	layer := plainTar(t, tar.Header{Name: ".wh..wh.plnk/", Typeflag: tar.TypeDir}, tar.Header{Name: ".wh..wh.plnk/1.2", Mode: 0o644},
		tar.Header{Name: "f", Typeflag: tar.TypeLink, Linkname: ".wh..wh.plnk/1.2"})
	if got := describe(s, must(s.Compose(func(d *Draft) error { return d.AddLayer(bytes.NewReader(layer)) }))); got != "f 100644" {
		t.Errorf("the image has %q", got)
	}
}
