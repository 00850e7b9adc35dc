package gdb

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	"rookery/internal/kernel/debug"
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
		read := s.open(string(path))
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

// open asks the chip for a file that has not come from the host. It has those of /proc/PID, and those that the process has mapped.
func (s *stub) open(path string) debug.Reader {
	r, name := debug.Request{Op: debug.ReadProc}, ""
	if _, err := fmt.Sscanf(path, "/proc/%d/%s", &r.PID, &name); err == nil {
		r.Data = []byte(name[strings.LastIndex(name, "/")+1:]) // gdb takes some from task/TID
		if a := s.ask(r); !a.Failed {
			return bytes.NewReader(a.Data).ReadAt
		}
		return nil
	}
	if s.target.ReadFile != nil {
		if read := s.target.ReadFile(path); read != nil {
			return read
		}
	}
	read := func(buf []byte, offset int64) (int, error) {
		for _, pid := range s.known() { // gdb opens a file once for all of them
			if a := s.ask(debug.Request{Op: debug.ReadMapped, PID: pid, Data: []byte(path), Addr: uint64(offset), Size: uint64(len(buf))}); !a.Failed {
				return copy(buf, a.Data), nil
			}
		}
		return 0, io.EOF
	}
	if _, err := read(make([]byte, 1), 0); err != nil {
		return nil
	}
	return read
}
