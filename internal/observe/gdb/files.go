package gdb

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// file answers a vFile packet. gdb reads the program and its libraries this way, so that the user need
// not unpack the image.
func (s *stub) file(request string) string {
	const noSuchFile, badDescriptor = "F-1,2", "F-1,9"
	op, args, _ := strings.Cut(request, ":")
	first, rest, _ := strings.Cut(args, ",")
	switch op {
	case "open":
		path, _ := hex.DecodeString(first)
		read := s.target.ReadFile(string(path))
		if read == nil {
			return noSuchFile
		}
		s.files = append(s.files, read)
		return fmt.Sprintf("F%x", len(s.files)-1)
	case "pread":
		fd := number(first)
		if fd >= uint64(len(s.files)) {
			return badDescriptor
		}
		length, offset, _ := strings.Cut(rest, ",")
		part := make([]byte, min(number(length), longestPacket))
		n, _ := s.files[fd](part, int64(number(offset))) // the end, or a failure, shows as fewer bytes
		return fmt.Sprintf("F%x;%s", n, escape(part[:n]))
	case "close", "setfs":
		return "F0"
	}
	return ""
}
