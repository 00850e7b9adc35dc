package chip

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
)

// gather copies those files of a host's instances whose names have a prefix, into a folder that then looks like its state.
// The host may be this one, and its instances may be running. The files that it has set aside (mixture.go) look like
// other states, in asidesIn that folder.
func (c *Chip) gather(ctx context.Context, host int, prefix, into string) error {
	if host != c.Here {
		return c.peers().call(ctx, host, rpc{Verb: disks, Prefix: prefix}, func(conn net.Conn) error { return unpackDisks(impatient{conn}, into) })
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(c.packDisks(w, prefix)) }()
	return unpackDisks(r, into)
}

// packDisks leaves out what cannot be read: another disk may have it. Logs go first, since a checkpoint is written before the log that names it.
func (c *Chip) packDisks(w io.Writer, prefix string) error {
	archive := tar.NewWriter(w)
	names, _ := fs.Glob(os.DirFS(c.State), "instances/*/"+prefix+"*")
	aside, _ := fs.Glob(os.DirFS(c.State), "instances/*/"+asideName+"*/"+prefix+"*")
	rescued, _ := fs.Glob(os.DirFS(c.State), "rescue/*/"+prefix+"*")
	names = slices.Concat(names, aside, rescued)
	isChain := func(name string) bool { return wal.IsChain(path.Base(name)) || snapshot.IsChunk(path.Base(name)) }
	for _, chains := range []bool{false, true} {
		for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isChain(name) != chains }) {
			data, _ := os.ReadFile(c.Path(name)) // as much as there is before any error
			if len(data) == 0 {
				continue
			}
			if dir := path.Dir(name); strings.HasPrefix(path.Base(dir), asideName) {
				name = path.Join(path.Base(dir), path.Dir(dir), path.Base(name))
			}
			if err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))}); err != nil {
				return err
			}
			if _, err := archive.Write(data); err != nil {
				return err
			}
		}
	}
	return archive.Close()
}

// An unending reader takes its end for an error. Package tar would take one between members for the archive's own.
type unending struct{ io.Reader }

func (u unending) Read(b []byte) (int, error) {
	n, err := u.Reader.Read(b)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func unpackDisks(r io.Reader, into string) error {
	for archive := tar.NewReader(unending{r}); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if !filepath.IsLocal(header.Name) {
			return fmt.Errorf("%q is no file of an instance", header.Name)
		}
		name := filepath.Join(into, header.Name)
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return err
		}
		f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(f, archive)
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
}
