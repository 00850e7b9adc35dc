package gdb

import (
	"bufio"
	"fmt"
	"io"
	"strings"
)

// interrupt stands for the byte that gdb sends, outside any packet, for Ctrl-C.
const interrupt = "\x03"

// received is what either side says of each packet.
const received = "+"

// longestPacket is what gdb is told that it may send.
const longestPacket = 0x4000

// readPackets acknowledges each packet and passes it on, until the connection ends or done is closed.
// The connection is reliable, so checksums are not looked at.
func readPackets(conn io.ReadWriter, packets chan<- string, done <-chan struct{}) {
	defer close(packets)
	r := bufio.NewReaderSize(conn, 2*longestPacket)
	for {
		first, err := r.ReadByte()
		if err != nil {
			return
		}
		packet := string(first)
		if first == '$' {
			body, err := r.ReadSlice('#')
			if err != nil {
				return
			}
			packet = string(body[:len(body)-1])
			if _, err := r.Discard(2); err != nil {
				return
			}
			io.WriteString(conn, received)
		} else if packet != interrupt && packet != received {
			continue
		}
		select {
		case packets <- packet:
		case <-done:
			return
		}
	}
}

func writePacket(w io.Writer, body string) {
	var sum byte
	for i := range len(body) {
		sum += body[i]
	}
	fmt.Fprintf(w, "$%s#%02x", body, sum)
}

// escape makes bytes safe inside a packet.
func escape(data []byte) string {
	var b strings.Builder
	for _, c := range data {
		if c == '#' || c == '$' || c == '}' || c == '*' {
			b.WriteByte('}')
			c ^= 0x20
		}
		b.WriteByte(c)
	}
	return b.String()
}

// window returns the part of data that gdb asks for with "offset,length".
func window(data []byte, span string) (part []byte, more bool) {
	var offset, length uint64
	fmt.Sscanf(span, "%x,%x", &offset, &length)
	data = data[min(offset, uint64(len(data))):]
	part = data[:min(length, uint64(len(data)))]
	return part, len(part) < len(data)
}

// transfer answers a qXfer read.
func transfer(data []byte, span string) string {
	part, more := window(data, span)
	if more {
		return "m" + escape(part)
	}
	return "l" + escape(part)
}
