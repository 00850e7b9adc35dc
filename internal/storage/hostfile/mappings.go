package hostfile

import (
	"bufio"
	"os"
	"strings"
)

// A mappedFile is a device and an inode, as /proc/PID/maps writes them.
type mappedFile struct{ device, inode string }

func readMaps(process string, each func(start, rights string, file mappedFile)) error {
	maps, err := os.Open(process + "/maps")
	if err != nil {
		return err
	}
	defer maps.Close()
	lines := bufio.NewScanner(maps)
	for lines.Scan() {
		if f := strings.SplitN(lines.Text(), " ", 6); len(f) >= 5 { // range, rights, offset, device, inode and path
			start, _, _ := strings.Cut(f[0], "-")
			each(start, f[1], mappedFile{f[3], f[4]})
		}
	}
	return lines.Err()
}
