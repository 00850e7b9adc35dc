package store

import (
	"maps"
	"slices"

	"rookery/internal/image"
)

// machineFiles are those by which programs learn the names of the machine. A container's runtime provides them, so its
// image has none, or empty ones.
var machineFiles = map[string]string{
	"etc/hosts":    "127.0.0.1\tlocalhost rookery\n::1\tlocalhost ip6-localhost ip6-loopback\n",
	"etc/hostname": "rookery\n",
}

// userFiles name the users that any program may count on.
var userFiles = map[string]string{
	"etc/passwd": "root:x:0:0:root:/root:/bin/sh\n" +
		"daemon:x:1:1:daemon:/usr/sbin:/usr/sbin/nologin\n" +
		"nobody:x:65534:65534:nobody:/nonexistent:/usr/sbin/nologin\n",
	"etc/group": "root:x:0:\ndaemon:x:1:\ntty:x:5:\nusers:x:100:\nnogroup:x:65534:\n",
}

// bare returns the tree of a chip that has no image, which has only those files.
func (s Store) bare() (image.Hash, error) {
	var b image.Builder
	if err := s.inBatch(func(files *batch) error { return files.addTexts(&b, machineFiles, userFiles) }); err != nil {
		return image.Hash{}, err
	}
	return s.PutTree(&b)
}

// addTexts adds files, given by their paths, with the time of /etc.
func (files *batch) addTexts(b *image.Builder, sets ...map[string]string) error {
	etc, _ := b.Get("etc")
	for _, texts := range sets {
		for _, name := range slices.Sorted(maps.Keys(texts)) {
			h, err := files.put([]byte(texts[name]))
			if err == nil {
				err = b.Add(name, image.Entry{Mode: image.Regular | 0o644, Mtime: etc.Mtime, Size: int64(len(texts[name])), Content: h})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
