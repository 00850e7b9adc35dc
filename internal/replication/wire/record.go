package wire

import (
	"encoding/binary"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues a CRC-32C.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// A record on disk is a length, the checksum of the body, the checksum of those two, and the body.
// The header has a checksum of its own so that a damaged length does not pass for a torn write.
// The length has 64 bits, since one record may hold all the logs of a keeper.
const RecordHeader = 16

// AppendRecord appends v to buf as a record.
func AppendRecord(buf []byte, v Coded) []byte {
	start := len(buf)
	buf = Encode(append(buf, make([]byte, RecordHeader)...), v)
	SealRecord(buf[start:])
	return buf
}

// SealRecord fills in the header.
func SealRecord(record []byte) {
	header, body := record[:RecordHeader], record[RecordHeader:]
	binary.LittleEndian.PutUint64(header, uint64(len(body)))
	binary.LittleEndian.PutUint32(header[8:], Checksum(0, body))
	binary.LittleEndian.PutUint32(header[12:], Checksum(0, header[:12]))
}

// A RecordState says what was found where a record should be.
type RecordState int

const (
	RecordWhole RecordState = iota
	RecordTorn              // the data ends inside it, as after a crash
	RecordCorrupt
	RecordZeroed // a log's last, with zeros in place of some of it (wal/label.go)
)

// RecordEnd reads a header.
func RecordEnd(data []byte) (end int, sound bool) {
	end = RecordHeader + int(binary.LittleEndian.Uint64(data))
	return end, end >= RecordHeader && Checksum(0, data[:12]) == binary.LittleEndian.Uint32(data[12:])
}

// ReadRecord decodes the record that data begins with.
func ReadRecord(data []byte, v Coded) (rest []byte, state RecordState) {
	if len(data) < RecordHeader {
		return nil, RecordTorn
	}
	end, sound := RecordEnd(data)
	if !sound {
		return nil, RecordCorrupt
	}
	if end > len(data) {
		return nil, RecordTorn
	}
	body := data[RecordHeader:end]
	if Checksum(0, body) != binary.LittleEndian.Uint32(data[8:]) || !Decode(body, v) {
		return nil, RecordCorrupt
	}
	return data[end:], RecordWhole
}
