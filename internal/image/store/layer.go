package store

import (
	"archive/tar"
	"fmt"
	"io"
	"path"
	"strings"
)

// The names by which a layer of a container's image removes what lower layers have: one file, or all in a directory.
const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// AddLayer lays a tar archive over what the draft has, by the rules of the OCI image format.
func (d *Draft) AddLayer(r io.Reader) error {
	// A whiteout is of the lower layers wherever it comes in the archive, so the rest waits.
	var members []member
	err := d.files.readTar(r, func(m member) error {
		if !isInside(m.Name) || m.Typeflag == tar.TypeLink && !isInside(m.Linkname) {
			return fmt.Errorf("%q is a path that leaves the root, or a link to one", m.Name)
		}
		m.Name = path.Clean("/" + m.Name)
		switch dir, name := path.Split(m.Name); {
		case name == opaqueWhiteout:
			for _, hidden := range d.Names(dir) {
				d.Remove(dir + hidden)
			}
		case strings.HasPrefix(name, whiteoutPrefix):
			d.Remove(dir + name[len(whiteoutPrefix):])
		default:
			members = append(members, m)
		}
		return nil
	})
	for i := 0; i < len(members) && err == nil; i++ {
		err = d.lay(members[i])
	}
	return err
}

func isInside(name string) bool { return !strings.Contains("/"+name+"/", "/../") }

func (d *Draft) lay(m member) (err error) {
	if m.Name, err = d.throughLinks(m.Name); err != nil {
		return err
	}
	if m.Typeflag == tar.TypeLink {
		if m.Linkname, err = d.throughLinks(path.Clean("/" + m.Linkname)); err != nil {
			return err
		}
	}
	return d.addMember(m)
}

// throughLinks follows the links on the way to a clean path, such as /lib, and not one at its end.
func (d *Draft) throughLinks(name string) (string, error) {
	dir, err := d.Resolve(path.Dir(name))
	if err != nil {
		return "", err
	}
	if _, exists := d.Get(dir); !exists && "/"+dir != path.Dir(name) {
		return "", fmt.Errorf("%q leaves the root, by a symbolic link to a folder that the image does not have", name)
	}
	return path.Join("/", dir, path.Base(name)), nil
}
