package debian

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/klauspost/compress/zstd"

	"rookery/internal/parallel"
	"rookery/internal/storage/store"
)

// Debian's packages are compressed with xz, and undoing that on one emulated core takes four fifths of an installation.
// So the host does it, on all its cores, and hands dpkg the same packages in zstd.

func recompressAll(ctx context.Context, dir string) error {
	debs, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	return parallel.Each(len(debs), min(runtime.NumCPU(), 8), func(i int) error { return recompress(ctx, filepath.Join(dir, debs[i].Name())) })
}

func recompress(ctx context.Context, deb string) error {
	archive := bytes.NewBufferString("!<arch>\n")
	addMember(archive, "debian-binary", []byte("2.0\n"))
	for _, member := range []struct{ name, flag string }{{"control.tar.zst", "--ctrl-tarfile"}, {"data.tar.zst", "--fsys-tarfile"}} {
		var packed bytes.Buffer
		packer, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return err
		}
		err = store.ReadOutput(exec.CommandContext(ctx, "dpkg-deb", member.flag, deb), func(r io.Reader) error {
			_, err := io.Copy(packer, r)
			return cmp.Or(err, packer.Close())
		})
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(deb), err)
		}
		addMember(archive, member.name, packed.Bytes())
	}
	return os.WriteFile(deb, archive.Bytes(), 0o644)
}

// addMember adds a file to an archive in the format of ar: its name, time, owner, group, mode and size come first.
func addMember(archive *bytes.Buffer, name string, data []byte) {
	fmt.Fprintf(archive, "%-16s%-12d%-6d%-6d%-8o%-10d`\n", name, 0, 0, 0, 0o100644, len(data))
	archive.Write(data)
	if len(data)%2 != 0 {
		archive.WriteByte('\n')
	}
}
