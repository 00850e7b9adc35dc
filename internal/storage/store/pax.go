package store

import (
	"archive/tar"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"rookery/internal/storage/image"
)

// globalRecords are those of an archive's latest global header. As for GNU tar, they hold for each later member that has no
// record of its own for the same field, until the next such header. Package tar leaves them to its caller.
type globalRecords map[string]string

func (global globalRecords) applyTo(header *tar.Header) (err error) {
	for key, value := range global {
		if _, own := header.PAXRecords[key]; own || value == "" {
			continue
		}
		switch key {
		case "uid":
			header.Uid, err = strconv.Atoi(value)
		case "gid":
			header.Gid, err = strconv.Atoi(value)
		case "mtime":
			var since time.Duration
			since, err = time.ParseDuration(value + "s")
			header.ModTime = time.Unix(0, 0).Add(since)
		case "path", "linkpath", "size":
			return fmt.Errorf("its global header gives all members one %s", key)
		}
		if err != nil {
			return fmt.Errorf("its global header has the bad record %s=%q", key, value)
		}
	}
	return nil
}

// xattrEscapes undoes what tar does to the name of an attribute, which cannot have a = in a record.
var xattrEscapes = strings.NewReplacer("%3D", "=", "%25", "%")

func (global globalRecords) xattrsOf(header *tar.Header) image.Xattrs {
	values := map[string]string{}
	for _, records := range []map[string]string{global, header.PAXRecords} {
		for key, value := range records {
			if name, is := strings.CutPrefix(key, "SCHILY.xattr."); is {
				values[xattrEscapes.Replace(name)] = value
			}
		}
	}
	maps.DeleteFunc(values, func(name, _ string) bool { return !isOwnXattr(name) })
	return image.MakeXattrs(values)
}
