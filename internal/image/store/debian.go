package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"rookery/internal/image"
)

const debianSuite = "trixie"

// debianPackages is a toolchain, a shell and the tools that build scripts take for granted.
var debianPackages = strings.Fields(`
	gcc g++ libc6-dev make binutils
	base-files bash dash coreutils debianutils libc-bin util-linux procps hostname
	sed grep mawk findutils diffutils patch tar gzip bzip2 xz-utils
	ncurses-base netbase tzdata`)

// debianLinks are what update-alternatives would make. The first whose target exists wins.
var debianLinks = []struct{ link, target string }{
	{"usr/bin/cc", "gcc"}, {"usr/bin/cc", "clang"},
	{"usr/bin/c++", "g++"}, {"usr/bin/c++", "clang++"},
	{"usr/bin/c89", "c89-gcc"}, {"usr/bin/c99", "c99-gcc"},
	{"usr/lib/cpp", "../bin/cpp"},
	{"usr/bin/f95", "gfortran"}, {"usr/bin/f77", "gfortran"},
	{"usr/bin/awk", "gawk"}, {"usr/bin/awk", "mawk"},
	{"usr/bin/nawk", "gawk"}, {"usr/bin/nawk", "mawk"},
	{"usr/bin/which", "which.debianutils"},
	{"usr/bin/pager", "less"}, {"usr/bin/pager", "more"},
	{"usr/bin/vi", "vim.basic"}, {"usr/bin/vi", "vim.tiny"}, {"usr/bin/vim", "vim.basic"},
	{"usr/bin/lzma", "xz"}, {"usr/bin/unlzma", "xz"}, {"usr/bin/lzcat", "xz"},
	{"usr/bin/yacc", "bison.yacc"},
	{"usr/bin/lua", "lua5.4"}, {"usr/bin/luac", "luac5.4"},
	{"usr/bin/fakeroot", "fakeroot-sysv"}, {"usr/bin/faked", "faked-sysv"},
	{"usr/bin/automake", "automake-1.17"}, {"usr/bin/aclocal", "aclocal-1.17"},
	{"etc/localtime", "../usr/share/zoneinfo/Etc/UTC"},
	{"etc/profile", "../usr/share/base-files/profile"},
	{"etc/nsswitch.conf", "../usr/share/libc-bin/nsswitch.conf"},
}

// debianFiles are what install scripts would write. They also replace the host's name and name
// servers, which mmdebstrap copies in.
var debianFiles = map[string]string{
	"etc/passwd": "root:x:0:0:root:/root:/bin/bash\n" +
		"daemon:x:1:1:daemon:/usr/sbin:/usr/sbin/nologin\n" +
		"nobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n",
	"etc/group":       "root:x:0:\ndaemon:x:1:\ntty:x:5:\nusers:x:100:\nnogroup:x:65534:\n",
	"etc/hosts":       "127.0.0.1\tlocalhost rookery\n::1\tlocalhost ip6-localhost ip6-loopback\n",
	"etc/hostname":    "rookery\n",
	"etc/resolv.conf": "",
	"etc/shells":      "/bin/sh\n/bin/bash\n/bin/dash\n",
}

// chatter is the lines of mmdebstrap's that only tell of progress.
var chatter = regexp.MustCompile(`(?m)^I: .*\n`)

// Debian fetches Debian 13 for riscv64, with gcc, g++, make and the packages in with, and returns the
// name of its tree. No install script runs, so it needs neither root nor an emulator.
func (s Store) Debian(ctx context.Context, with []string) (image.Hash, error) {
	cmd := exec.CommandContext(ctx, "mmdebstrap", "--mode=chrootless", "--variant=extract", "--format=tar",
		"--architectures=riscv64", "--include="+strings.Join(slices.Concat(debianPackages, with), ","), debianSuite, "-")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it cleans up
	var log bytes.Buffer
	cmd.Stderr = &log
	var b image.Builder
	if err := readOutput(cmd, func(r io.Reader) error { return s.readTar(r, &b) }); err != nil {
		return image.Hash{}, fmt.Errorf("fetching Debian: %w\n%s", err, bytes.TrimSpace(chatter.ReplaceAll(log.Bytes(), nil)))
	}
	if err := s.configureDebian(&b); err != nil {
		return image.Hash{}, err
	}
	return s.PutTree(&b)
}

// configureDebian adds what install scripts would.
func (s Store) configureDebian(b *image.Builder) error {
	release, _ := b.Get("etc/debian_version")
	for _, l := range debianLinks {
		_, taken := b.Get(l.link)
		if _, exists := b.Get(path.Join(path.Dir(l.link), l.target)); taken || !exists {
			continue
		}
		if err := b.Add(l.link, image.Entry{Mode: image.Symlink | 0o777, Mtime: release.Mtime, Target: l.target}); err != nil {
			return err
		}
	}
	for name, text := range debianFiles {
		h, err := s.Put([]byte(text))
		if err != nil {
			return err
		}
		if err := b.Add(name, image.Entry{Mode: image.Regular | 0o644, Mtime: release.Mtime, Size: int64(len(text)), Content: h}); err != nil {
			return err
		}
	}
	return b.Add("etc/mtab", image.Entry{Mode: image.Symlink | 0o777, Mtime: release.Mtime, Target: "../proc/self/mounts"})
}
