package store

import (
	"cmp"
	"path"
	"strconv"
	"strings"

	"rookery/internal/storage/image"
	"rookery/internal/storage/image/utilities"
)

// NameMachine writes the files by which programs learn the names of the machine. An image has none, or those of the
// machine that made it, since a container's runtime provides them. One whose /etc cannot be a directory is left as it is.
func (d *Draft) NameMachine() error {
	etc, err := d.Resolve("etc") // it may be a link
	if err != nil {
		return nil
	}
	for dir := etc; dir != "." && dir != ""; dir = path.Dir(dir) {
		if e, exists := d.Get(dir); exists && e.Mode.Type() != image.Dir {
			return nil
		}
	}
	return cmp.Or(
		d.AddText(etc+"/hosts", "127.0.0.1\tlocalhost rookery\n::1\tlocalhost ip6-localhost ip6-loopback\n", 0o644),
		d.AddText(etc+"/hostname", "rookery\n", 0o644),
		d.AddText(etc+"/resolv.conf", "", 0o644),
	)
}

// WithMachineNames keeps the tree that NameMachine makes of another, and returns its name.
// The other is kept too, for a chip that was made before 0.3.0 and has lost it: that has a folder or a plain archive as it was.
func (s Store) WithMachineNames(base image.Hash) (image.Hash, error) {
	tree, err := s.readTree(base)
	if err != nil {
		return image.Hash{}, err
	}
	return s.Compose(func(d *Draft) error {
		d.Builder = image.BuilderOf(tree, image.Root)
		return d.NameMachine()
	})
}

// IsOrNames reports whether a tree is base, or what WithMachineNames makes of that.
func (s Store) IsOrNames(tree, base image.Hash) bool {
	if tree == base {
		return true
	}
	named, err := s.WithMachineNames(base)
	return err == nil && tree == named
}

const (
	bareUsers = "root:x:0:0:root:/root:/bin/sh\n" +
		"daemon:x:1:1:daemon:/usr/sbin:/usr/sbin/nologin\n" +
		"nobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n"
	bareGroups = "root:x:0:\ndaemon:x:1:\ntty:x:5:\nusers:x:100:\nnogroup:x:65534:\n"

	// These are the numbers that programs most often look up by name.
	bareProtocols = "ip 0 IP\nicmp 1 ICMP\nigmp 2 IGMP\ntcp 6 TCP\nudp 17 UDP\nipv6 41 IPv6\nipv6-icmp 58 IPv6-ICMP\nsctp 132 SCTP\n"
	bareServices  = "echo 7/tcp\necho 7/udp\ndiscard 9/tcp\ndiscard 9/udp\ndaytime 13/tcp\ndaytime 13/udp\nftp 21/tcp\nssh 22/tcp\ntelnet 23/tcp\n" +
		"smtp 25/tcp mail\ndomain 53/tcp\ndomain 53/udp\ntftp 69/udp\ngopher 70/tcp\nhttp 80/tcp www\npop3 110/tcp\nntp 123/udp\nimap2 143/tcp imap\n" +
		"ldap 389/tcp\nhttps 443/tcp\nhttps 443/udp\nsubmissions 465/tcp\nsyslog 514/udp\nsubmission 587/tcp\nftps 990/tcp\nimaps 993/tcp\npop3s 995/tcp\n"
)

// accounts reads bareUsers or bareGroups.
func accounts(text string) (all []utilities.Account) {
	for line := range strings.Lines(text) {
		fields := strings.Split(line, ":")
		id, _ := strconv.Atoi(fields[2])
		all = append(all, utilities.Account{Name: fields[0], ID: int32(id)})
	}
	return all
}

// bare returns the tree of a chip that has no image. It has only the names of the machine, its users and common services, and a few utilities.
func (s Store) bare() (image.Hash, error) {
	return s.Compose(func(d *Draft) (err error) {
		for name, program := range utilities.All(accounts(bareUsers), accounts(bareGroups)) {
			err = cmp.Or(err, d.AddText("usr/bin/"+name, string(program), 0o755))
		}
		return cmp.Or(err, d.Add("bin", image.Entry{Mode: image.Symlink | 0o777, Target: "usr/bin"}),
			d.NameMachine(), d.AddText("etc/passwd", bareUsers, 0o644), d.AddText("etc/group", bareGroups, 0o644),
			d.AddText("etc/protocols", bareProtocols, 0o644), d.AddText("etc/services", bareServices, 0o644))
	})
}
