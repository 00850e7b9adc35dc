package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"rookery/internal/storage/store"
)

// Sources returns a folder with the upstream source of one of Debian 13's packages, unpatched. It is
// fetched once, by apt, with lists of its own, so that it needs no root and changes nothing on the host.
func Sources(ctx context.Context, s store.Store, name string) (string, error) {
	dir := s.Rig("source-" + name)
	err := MakeOnce(dir, func(dir string) error {
		work, err := os.MkdirTemp("", "rookery-apt-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(work)
		tarball, err := fetchOriginal(ctx, work, name)
		if err == nil {
			_, err = Output(exec.CommandContext(ctx, "tar", "-xf", tarball, "-C", dir, "--strip-components=1", "--no-same-owner"))
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("fetching the source of %s: %w", name, err)
	}
	return dir, nil
}

// aptGet runs apt-get in the folder work, with lists there of Debian 13's packages of one kind: deb or deb-src.
func aptGet(ctx context.Context, work, kind string, command ...string) error {
	mirror, err := hostMirror(ctx)
	if err != nil {
		return err
	}
	list := kind + " [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] " + mirror + " trixie main\n"
	if err := errors.Join(os.WriteFile(work+"/sources.list", []byte(list), 0o644), os.MkdirAll(work+"/lists/partial", 0o755)); err != nil {
		return err
	}
	for _, args := range [][]string{{"update"}, command} {
		apt := exec.CommandContext(ctx, "apt-get", append([]string{
			"-o", "Dir::Etc::SourceList=" + work + "/sources.list", "-o", "Dir::Etc::SourceParts=-", "-o", "Dir::Cache=" + work,
			"-o", "Dir::State::Lists=" + work + "/lists", "-o", "Dir::State::Status=/dev/null", "-o", "Acquire::Retries=3",
		}, args...)...)
		apt.Dir = work
		if _, err := Output(apt); err != nil {
			return err
		}
	}
	return nil
}

func fetchOriginal(ctx context.Context, work, name string) (tarball string, err error) {
	if err := aptGet(ctx, work, "deb-src", "source", "--download-only", "--tar-only", "--only-source", name); err != nil {
		return "", err
	}
	found, _ := filepath.Glob(work + "/*.orig.tar.[gxb]z*")
	if len(found) == 0 {
		return "", errors.New("apt brought no .orig tarball")
	}
	return found[0], nil
}

// hostMirror finds Debian's archive among the host's own sources.
func hostMirror(ctx context.Context) (string, error) {
	text, err := Output(exec.CommandContext(ctx, "apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)"))
	for uri := range strings.FieldsSeq(text) {
		if strings.HasSuffix(uri, "/debian/") {
			return uri, nil
		}
	}
	return "", errors.Join(err, errors.New("none of this host's apt sources is Debian's archive: add one"))
}
