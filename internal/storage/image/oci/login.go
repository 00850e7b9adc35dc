package oci

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/docker/cli/cli/config"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
)

// logins has Docker's for a registry, or else Podman's. The library looks at only the first file of theirs that there is.
func logins() authn.Keychain {
	home, _ := os.UserHomeDir()
	all := []authn.Keychain{authn.DefaultKeychain, podmanFile(os.Getenv("REGISTRY_AUTH_FILE"))}
	for _, folder := range []string{os.Getenv("XDG_RUNTIME_DIR"), cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config"))} {
		if filepath.IsAbs(folder) {
			all = append(all, podmanFile(filepath.Join(folder, "containers/auth.json")))
		}
	}
	return authn.NewMultiKeychain(all...)
}

// A podmanFile is the path of one that may have logins, in Docker's format.
type podmanFile string

func (path podmanFile) Resolve(target authn.Resource) (authn.Authenticator, error) {
	f, err := os.Open(string(path))
	if err != nil {
		return authn.Anonymous, nil
	}
	defer f.Close()
	file, err := config.LoadFromReader(f)
	if err != nil {
		return nil, fmt.Errorf("reading the logins in %s: %w", path, err)
	}
	keys := []string{target.String(), target.RegistryStr()}
	if target.RegistryStr() == name.DefaultRegistry {
		keys = append(keys, "docker.io")
	}
	for _, key := range keys {
		login, err := file.GetAuthConfig(key)
		if found := (authn.AuthConfig{Username: login.Username, Password: login.Password, IdentityToken: login.IdentityToken}); err != nil || found != (authn.AuthConfig{}) {
			return authn.FromConfig(found), err
		}
	}
	return authn.Anonymous, nil
}
