package fs

import (
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A job that stands in for qemu-user has the host's root for its own, with the chip's /dev, /proc and /sys. The host's programs and
// libraries are of no use to it, so an absolute path may lead to one of two other places:
//
//   - A program of the host's finds a file in its sysroot first, in the calls for which qemu's -L has it so.
//   - Whoever starts a shell or a standard utility gets the image's. That stands in for the host's, and so sees the host's files.
//     Only its dynamic linker sees the image's, and no others.
//   - Any other program is the image's only if the host has none at its path. It finds the image's files first, under /usr and its like.
//
// A directory is the host's if the host has it, so that what is made there, or found from there, is the host's too.

// A hostRoot is the part of a table that says so.
type hostRoot struct {
	sysroot string
	// ownTools says that no tool of the host's has a stand-in.
	ownTools bool
	// ofImage says that the process runs a program of the image, and standIn is set if that is in the place of one of the host's.
	ofImage bool
	standIn *StandIn
	// toRun says that the path is that of a program.
	toRun bool
}

// A StandIn tells how the calls that load such a program's libraries are told from those that do its work.
type StandIn struct {
	// Linker and LinkerEnd bound the code of its dynamic linker.
	Linker, LinkerEnd uint64
	// ByName is set in their place if the linker is the C library too, as musl's is. A library is then known by its name.
	ByName bool
}

// MountHostRoot gives a job a live folder for its root. sysroot is an absolute path in that, or empty.
func MountHostRoot(n *node.Node, ctx Context, folder Volume, sysroot string, ownTools bool) Context {
	root := folder.root()
	table := &Mounts{Root: root, host: &hostRoot{sysroot: sysroot, ownTools: ownTools}}
	for _, name := range []string{"dev", "proc", "sys"} {
		if mount, exists := part.Of(n).mounted(n, &ctx, Ref{}, name); exists {
			table.List = append(table.List, Mount{Dir: root, Name: name, Top: mount.Ref})
		}
	}
	ctx.Mounts, ctx.Root = table, &root
	return ctx
}

func (m *Mounts) isHosts() bool { return m != nil && m.host != nil }

// HasHostRoot reports whether "/" is the host's.
func (c *Context) HasHostRoot() bool { return c.Mounts.isHosts() && *c.Root == c.Mounts.Root }

func (c Context) with(host *hostRoot) Context {
	c.Mounts = new(*c.Mounts)
	c.Mounts.host = host
	return c
}

// ToRun returns the view in which to look for a program.
func (c Context) ToRun(n *node.Node, program string) Context {
	if !c.HasHostRoot() {
		return c
	}
	return c.with(&hostRoot{ofImage: IsStandardTool(program) && c.ImageTool(n, program) != "", toRun: true})
}

// Running returns the view of a process that runs a program. standIn may be nil.
func (c Context) Running(program Node, standIn *StandIn) Context {
	if !c.HasHostRoot() {
		return c
	}
	return c.with(&hostRoot{sysroot: c.Mounts.host.sysroot, ownTools: c.Mounts.host.ownTools, ofImage: program.Type != 0 && program.Volume.Kind == Image, standIn: standIn})
}

// ForCallAt returns the view in which the instruction at pc looks for a path. The linker of a stand-in finds nothing outside the image:
// the host's tool would pass over the libraries for riscv64 that LD_LIBRARY_PATH or LD_PRELOAD names.
func (c Context) ForCallAt(n *node.Node, pc uint64, name string) (Context, error) {
	s := c.Mounts.host.standIn
	if s == nil || name == "" {
		return c, nil
	}
	byLinker := pc >= s.Linker && pc < s.LinkerEnd
	if !byLinker && !(s.ByName && strings.Contains(path.Base(name), ".so")) {
		return c, nil
	}
	if _, kind := imageSystemFile(n, name, true); kind != 0 {
		return c.with(&hostRoot{ofImage: true}), nil
	} else if byLinker {
		return c, abi.ENOENT
	}
	return c, nil
}

// IsHostTool reports whether a path is where the host installs its programs.
func (c *Context) IsHostTool(program string) bool {
	dir, _ := path.Split(program)
	return c.HasHostRoot() && slices.Contains(toolDirectories, dir)
}

// ImageTool returns the path of the image's program that has the name of one which is installed on the host, or "".
func (c *Context) ImageTool(n *node.Node, program string) string {
	if !c.IsHostTool(program) || c.Mounts.host.ownTools {
		return ""
	}
	_, name := path.Split(program)
	for _, dir := range toolDirectories {
		if _, kind := imageSystemFile(n, dir+name, true); kind == image.Regular {
			return dir + name
		}
	}
	return ""
}

// HostTools returns the paths at which the host may have programs of these names, for which the image has stand-ins.
func (c *Context) HostTools(n *node.Node, names []string) (paths []string) {
	for _, dir := range toolDirectories {
		for _, name := range names {
			if IsStandardTool(dir+name) && c.ImageTool(n, dir+name) != "" && !slices.Contains(paths, dir+name) {
				paths = append(paths, dir+name)
			}
		}
	}
	return paths
}

// IsStandardTool reports whether a path is where a shell or a standard utility is installed. Those do the same whoever has built them,
// so the image's may stand in for the host's. A compiler or an interpreter would be another program, and may be the very one under test.
func IsStandardTool(program string) bool {
	dir, name := path.Split(program)
	return slices.Contains(toolDirectories, dir) && slices.Contains(standardTools, name)
}

// standardTools are the shells, coreutils, the archivers and compressors, and the other utilities that scripts use and that build nothing.
// awk is whichever of several the host has chosen, so those are listed by their own names.
var standardTools = strings.Fields(`sh bash dash [ arch gawk mawk b2sum base32 base64 basename basenc cat chgrp chmod chown chroot cksum cmp comm cp csplit
	cut date dd df diff dir dirname du echo egrep env expand expr factor false fgrep find fmt fold grep groups head hostid hostname id install join
	kill link ln logname ls md5sum mkdir mkfifo mknod mktemp mv nice nl nohup nproc numfmt od paste pathchk pr printenv printf ps pwd readlink
	realpath rm rmdir sed seq sha1sum sha224sum sha256sum sha384sum sha512sum shred shuf sleep sort split stat stdbuf stty sum sync tac tail tee test
	timeout touch tr true truncate tsort tty uname unexpand uniq unlink wc who whoami xargs yes
	bunzip2 bzcat bzip2 cpio gzip tar unxz unzip xz xzcat zip zstd
	flock getconf getopt hexdump iconv locale patch pgrep pkill rev setsid taskset tput`)

var (
	systemDirectories = []string{"bin", "lib", "lib64", "sbin", "usr"}
	toolDirectories   = []string{"/usr/bin/", "/usr/sbin/", "/bin/", "/sbin/", "/usr/local/bin/", "/usr/local/sbin/"}
)

// imageSystemFile returns the real path and the type of what the image has at a path in its systemDirectories, if anything.
func imageSystemFile(n *node.Node, name string, follow bool) (real string, kind image.Mode) {
	if first, _, _ := strings.Cut(trimSlashes(name), "/"); !path.IsAbs(name) || !slices.Contains(systemDirectories, first) {
		return "", 0
	}
	tree, last := part.Of(n).tree(n, Volume{}), ""
	if dir, base := path.Split(name); !follow && isEntryName(base) {
		name, last = dir, base
	}
	at, found := tree.Reach(name)
	if found && last != "" {
		if found = tree.Mode(at).Type() == image.Dir; found {
			at, found = tree.Lookup(at, last)
		}
	}
	if !found || strings.HasSuffix(name+last, "/") && tree.Mode(at).Type() != image.Dir {
		return "", 0
	}
	return "/" + tree.Path(at), tree.Mode(at).Type()
}

// A detour is the search for the place that an absolute path leads to.
type detour struct {
	inSysroot, onHost Path
	// sysrootHas is the type of what is there, once probed is set.
	sysrootHas uint32
	probed     bool
}

// enterHostRoot is enter for the whole of an absolute path.
func (p *Path) enterHostRoot(t *node.Task) (err error) {
	host, flags := p.caller.Mounts.host, p.flags&abi.AT_SYMLINK_NOFOLLOW
	real, inImage := imageSystemFile(t.Node, p.whole, flags == 0)
	dir, _ := path.Split(p.whole)
	if host.standIn != nil && !slices.Contains(toolDirectories, dir) && !strings.HasSuffix(dir, "/gconv/") { // which the C library reads for iconv
		inImage = 0
	}
	first, _, _ := strings.Cut(trimSlashes(p.whole), "/")
	hasSysroot := p.caller.SeesSysroot && host.sysroot != "" && !host.ofImage && !p.caller.Mounts.covers(*p.root(), first)
	if inImage == 0 && !hasSysroot {
		return p.enter(t.Node, p.whole)
	}
	if p.progress().detour == nil {
		plain := p.caller
		plain.Context = plain.with(nil)
		p.more.detour = &detour{inSysroot: NewPath(plain, p.dirfd, host.sysroot+p.whole, 0), onHost: NewPath(plain, p.dirfd, p.whole, flags)}
	}
	d := p.more.detour
	if hasSysroot && !d.probed {
		if d.sysrootHas, err = d.inSysroot.probe(t); err != nil {
			return err
		}
		d.probed = true
	}
	var hostHas uint32
	if isFile := func(kind uint32) bool { return kind != 0 && kind != abi.S_IFDIR }; inImage == 0 && d.sysrootHas == 0 {
		hostHas = foreign // it is the only place left
	} else if !isFile(d.sysrootHas) && !(host.ofImage && host.standIn == nil && isFile(uint32(inImage))) {
		if hostHas, err = d.onHost.probe(t); err != nil {
			return err
		}
	}
	switch p.more.detour = nil; {
	case hostHas != 0:
	case d.sysrootHas != 0:
		return p.enter(t.Node, host.sysroot+p.whole)
	case host.ofImage || host.toRun || slices.Contains(toolDirectories, dir): // no other program is given the image's libraries
		p.dir, p.rest = Ref{}, real
		p.next()
		return nil
	}
	return p.enter(t.Node, p.whole)
}

// probe returns the type of what a path leads to, or 0. Its only error is ErrWait.
func (p *Path) probe(t *node.Task) (uint32, error) {
	switch err := p.find(t, wantName); err {
	case nil:
		return p.found.Type, nil
	case node.ErrWait:
		return 0, err
	}
	return 0, nil
}
