package wire

import (
	"syscall"
	"testing"
)

type allTheRest struct{ data []byte }

func (r *allTheRest) Code(c *Coder) { c.Rest(&r.data) }

func TestARecordOfMoreThanFourGibibytes(t *testing.T) {
	const size = 1<<32 + 100
	// Pages that are only read take no memory.
	record, err := syscall.Mmap(-1, 0, RecordHeader+size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		t.Skip(err)
	}
	defer syscall.Munmap(record)
	SealRecord(record)
	var got allTheRest
	if _, state := ReadRecord(record, &got); state != RecordWhole || len(got.data) != size {
		t.Errorf("it is read back in state %d, with %d bytes", state, len(got.data))
	}
}
