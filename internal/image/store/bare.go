package store

import (
	"cmp"

	"rookery/internal/image"
	"rookery/internal/image/utilities"
)

// NameMachine writes the files by which programs learn the names of the machine. An image has none, or those of the
// machine that made it, since a container's runtime provides them.
func (d *Draft) NameMachine() error {
	return cmp.Or(
		d.AddText("etc/hosts", "127.0.0.1\tlocalhost rookery\n::1\tlocalhost ip6-localhost ip6-loopback\n", 0o644),
		d.AddText("etc/hostname", "rookery\n", 0o644),
		d.AddText("etc/resolv.conf", "", 0o644),
	)
}

const (
	bareUsers = "root:x:0:0:root:/root:/bin/sh\n" +
		"daemon:x:1:1:daemon:/usr/sbin:/usr/sbin/nologin\n" +
		"nobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n"
	bareGroups = "root:x:0:\ndaemon:x:1:\ntty:x:5:\nusers:x:100:\nnogroup:x:65534:\n"
)

// bare returns the tree of a chip that has no image. It has only the names of the machine and of its users, and a few utilities.
func (s Store) bare() (image.Hash, error) {
	return s.Compose(func(d *Draft) (err error) {
		for name, program := range utilities.All() {
			err = cmp.Or(err, d.AddText("usr/bin/"+name, string(program), 0o755))
		}
		return cmp.Or(err, d.Add("bin", image.Entry{Mode: image.Symlink | 0o777, Target: "usr/bin"}),
			d.NameMachine(), d.AddText("etc/passwd", bareUsers, 0o644), d.AddText("etc/group", bareGroups, 0o644))
	})
}
