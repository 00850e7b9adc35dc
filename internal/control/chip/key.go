package chip

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// LoadKey reads a chip's secret from a file, and makes one if there is none. Hosts that share the file
// system may all do that at once.
func LoadKey(path string) ([]byte, error) {
	if !hostfile.Exists(path) {
		draft, err := os.CreateTemp(filepath.Dir(path), ".key")
		if err != nil {
			return nil, fmt.Errorf("making the chip's key: %w; name a file for it with --key", err)
		}
		defer os.Remove(draft.Name())
		_, err = draft.Write(hostnet.NewKey())
		if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
			err = os.Link(draft.Name(), path)
		}
		if err == nil || errors.Is(err, os.ErrExist) {
			err = hostfile.SyncName(path)
		}
		if err != nil {
			return nil, fmt.Errorf("making the chip's key: %w", err)
		}
	}
	key, err := readKey(path)
	if user := hostnet.UserOf(key).Name; user != "" {
		return nil, fmt.Errorf("%s is the key of the user %s, and a host needs the chip's own", path, user)
	}
	return key, err
}

const maxKeyFile = 1 << 20

func isKey(text []byte) bool {
	return len(text) == len(hostnet.NewKey()) || hostnet.UserOf(text).Name != ""
}

func readKey(path string) ([]byte, error) {
	if err := hostfile.CheckSecret(path); err != nil {
		return nil, fmt.Errorf("the chip's key: %w", err)
	}
	key, err := hostfile.ReadFileWithin(path, maxKeyFile)
	if err == nil && !isKey(key) {
		err = fmt.Errorf("%s is not a chip's key: copy one from another host, or remove it to have one made", path)
	}
	return key, err
}
