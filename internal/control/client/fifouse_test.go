package client

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

func TestAFIFOIsPrivateUntilAnotherProgramUsesIt(t *testing.T) {
	token := []byte("+")
	for name, intrude := range map[string]func(other *os.File){
		"takes a token":               func(other *os.File) { _, _ = other.Read(token) },
		"adds one":                    func(other *os.File) { _, _ = other.Write(token) },
		"takes one and gives it back": func(other *os.File) { _, _ = other.Read(token); _, _ = other.Write(token) },
	} {
		t.Run(name, func(t *testing.T) {
			var all fifoUses
			defer all.close()
			used, other := watchedFIFO(t, &all)
			apart, _ := watchedFIFO(t, &all)
			call := func(d *descriptor, kind message.CallKind) (private bool) {
				if err := d.call(message.DescriptorCall{Kind: kind, Bytes: token, Size: 1}, new(message.DescriptorResult)); err != nil {
					t.Fatal(err)
				}
				return d.isPrivate(d.look(nil, 0))
			}
			for _, kind := range []message.CallKind{message.WriteCall, message.WriteCall, message.ReadCall, message.WriteCall} {
				if !call(used, kind) || !call(apart, kind) {
					t.Fatal("the job's own call has passed for another program's")
				}
			}
			intrude(other)
			if !call(apart, message.ReadCall) {
				t.Error("another FIFO is no longer private")
			}
			if call(used, message.ReadCall) || call(used, message.WriteCall) {
				t.Error("it is still private")
			}
		})
	}
}

// watchedFIFO returns the job's end of a new one, and another program's.
func watchedFIFO(t *testing.T, all *fifoUses) (*descriptor, *os.File) {
	path := t.TempDir() + "/fifo"
	if err := unix.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	var ends [2]*os.File
	for i := range ends {
		end, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { end.Close() })
		ends[i] = end
	}
	fd := int(ends[0].Fd())
	return &descriptor{numbers: []int{fd}, pipe: true, use: all.watch(fd)}, ends[1]
}
