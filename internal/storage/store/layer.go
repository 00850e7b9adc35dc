package store

import (
	"archive/tar"
	"fmt"
	"io"
	"path"
	"strings"

	"rookery/internal/storage/image"
)

// The names by which a layer of a container's image removes what lower layers have: one file, or all in a directory.
const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// aufsLinks is where aufs keeps files that have several names. Members may be hard links to those, but it is no part of the image.
const aufsLinks = "/.wh..wh.plnk"

// AddLayer lays a tar archive over what the draft has, by the rules of the OCI image format.
func (d *Draft) AddLayer(r io.Reader) error {
	// A whiteout is of the lower layers wherever it comes in the archive, so the rest waits.
	var members []member
	var whiteouts []string
	replaced := map[string]bool{}
	r, err := d.layers.lookAhead(r)
	if err != nil {
		return err
	}
	err = d.files.readTar(r, &d.layers, func(m member) error {
		if !isInside(m.Name) || m.Typeflag == tar.TypeLink && !isInside(m.Linkname) {
			return fmt.Errorf("%q is a path that leaves the root, or a link to one", m.Name)
		}
		if m.Name = path.Clean("/" + m.Name); strings.HasPrefix(path.Base(m.Name), whiteoutPrefix) {
			whiteouts = append(whiteouts, m.Name)
		} else {
			members, replaced[m.Name] = append(members, m), true
		}
		return nil
	})
	if err == nil {
		_, err = skipPadding(r)
	}
	var hidden []string
	for _, name := range whiteouts {
		hidden = append(hidden, d.hiddenBy(name, replaced)...)
	}
	for _, name := range hidden {
		d.Remove(name)
	}
	for i := 0; i < len(members) && err == nil; i++ {
		err = d.lay(members[i])
	}
	d.Remove(aufsLinks)
	return err
}

// hiddenBy lists what a whiteout removes. It goes through links as any member does, but not through one that its own layer replaces.
func (d *Draft) hiddenBy(whiteout string, replaced map[string]bool) (hidden []string) {
	for above := path.Dir(whiteout); above != "/"; above = path.Dir(above) {
		if replaced[above] {
			real, _ := d.throughLinks(above)
			if e, _ := d.Get(real); e.Mode.Type() == image.Symlink {
				return nil
			}
		}
	}
	dir, err := d.Resolve(path.Dir(whiteout))
	if err != nil { // it leads to nothing in the image
		return nil
	}
	names := []string{path.Base(whiteout)[len(whiteoutPrefix):]}
	if path.Base(whiteout) == opaqueWhiteout {
		names = d.Names(dir)
	}
	for _, name := range names {
		hidden = append(hidden, dir+"/"+name)
	}
	return hidden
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
