package test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"rookery/internal/harness/need"
)

// The registry's one user, and its password as bcrypt has it.
const registryUser, registryPassword, registryHash = "builder", "secret", "$2b$04$BYomxh3/4zFpoWggeu/A1u/ZIL.1vLKigQQaV6vrWGvSeuEzmrcym"

// startRegistry runs Debian's docker-registry on loopback, and returns its address and its folder.
func startRegistry(t *testing.T) (address, dir string) {
	need.Programs(t, "docker-registry")
	address, dir = freeAddress(t), t.TempDir()
	config := fmt.Sprintf("version: 0.1\nstorage: {filesystem: {rootdirectory: %s}}\nhttp: {addr: '%s'}\nauth: {htpasswd: {realm: test, path: %[1]s/users}}\n", dir, address)
	must(0, os.WriteFile(dir+"/config.yml", []byte(config), 0o600))(t)
	must(0, os.WriteFile(dir+"/users", []byte(registryUser+":"+registryHash+"\n"), 0o600))(t)
	begin(t, exec.Command("docker-registry", "serve", dir+"/config.yml"))
	if !eventually(func() bool {
		answer, err := http.Get("http://" + address)
		return err == nil && answer.Body.Close() == nil
	}) {
		t.Fatal("the registry does not start")
	}
	return address, dir
}

func TestPullFromARegistry(t *testing.T) {
	t.Parallel()
	work := t.TempDir()
	onHost(t, work, "tar -cf base.tar -C "+smallImage(t)+` .; mkdir -p top/bin top/root top/home/me; cd top
		touch bin/.wh.taskset; echo settings >root/.config; echo mine >home/me/file; tar -cf ../top.tar --owner 1000 --group 1000 *`)
	base, top := must(tarball.LayerFromFile(work+"/base.tar"))(t), must(tarball.LayerFromFile(work+"/top.tar"))(t)
	imageFor := func(architecture string) v1.Image {
		config := &v1.ConfigFile{OS: "linux", Architecture: architecture, Config: v1.Config{Env: []string{"PATH=/bin", "GREETING=" + architecture}}}
		return must(mutate.AppendLayers(must(mutate.ConfigFile(empty.Image, config))(t), base, top))(t)
	}
	address, kept := startRegistry(t)
	push := func(tag string, architectures ...string) {
		var index v1.ImageIndex = empty.Index
		for _, a := range architectures {
			index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: imageFor(a), Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: a}}})
		}
		login := remote.WithAuth(&authn.Basic{Username: registryUser, Password: registryPassword})
		must(0, remote.WriteIndex(must(name.ParseReference(address+"/team/tools:"+tag))(t), index, login))(t)
	}
	push("both", "amd64", "riscv64")
	push("foreign", "amd64", "arm64")

	home := t.TempDir()
	b := rookery(t).With("ROOKERY_HOME", home).With("DOCKER_CONFIG", work)
	pull := func(tag string) *session {
		return begin(t, b.Command(within(t, 1), "image", "pull", "tools", address+"/team/tools:"+tag))
	}
	pull("both").ends(125, "docker login "+address)
	login := base64.StdEncoding.EncodeToString([]byte(registryUser + ":" + registryPassword))
	must(0, os.WriteFile(work+"/config.json", fmt.Appendf(nil, `{"auths": {%q: {"auth": %q}}}`, address, login), 0o600))(t)
	pull("foreign").ends(125, "another architecture (linux/amd64, linux/arm64)")
	pull("missing").ends(125, "manifest unknown")
	hex := must(top.Digest())(t).Hex
	blob := filepath.Join(kept, "docker/registry/v2/blobs/sha256", hex[:2], hex, "data")
	onHost(t, work, "cp "+blob+" whole; printf x | dd of="+blob+" bs=1 seek=50 conv=notrunc 2>&1")
	pull("both").ends(125, "layer 2 of 2", "damaged")
	expect(t, "what the failures left", onHost(t, home, "find . -type f"), "")

	onHost(t, work, "cp whole "+blob)
	pull("both").ends(0)
	script := `echo $GREETING $PATH; cat /root/.config /home/me/file; test ! -e /bin/taskset; test ! -O /home/me/file; echo >/root/new`
	expect(t, "the job", run(t, b.Command(within(t, 1), "run", "--kernels", "3", "--image", "tools", "sh", "-ec", script)), "riscv64 /bin\nsettings\nmine\n")
}
