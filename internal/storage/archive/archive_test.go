package archive

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
)

type records []proto.Message

func (r *records) Put(record proto.Message) error {
	*r = append(*r, record)
	return nil
}

func file(path string, size int64) *Entry {
	return &Entry{Path: []byte(path), Mode: abi.S_IFREG | 0o644, Size: size}
}

func sample() records {
	return records{
		file("/root/\xff", 1<<40), &Data{Offset: 1 << 30, Bytes: []byte("island")},
		&Job{Id: 9, Status: 3}, &Output{Stderr: true, Bytes: []byte("oops")},
		&Folder{GuestPath: []byte("/job"), HostPath: []byte("/src")}, file("out", 0), &Entry{Path: []byte("gone")}, &Outcome{},
	}
}

func write(header *Header, all records) ([]byte, error) {
	var out bytes.Buffer
	w, err := NewWriter(&out, header)
	for i := 0; i < len(all) && err == nil; i++ {
		err = w.Put(all[i])
	}
	if err == nil {
		err = w.Close()
	}
	return out.Bytes(), err
}

func mustWrite(t testing.TB, header *Header, all records) []byte {
	t.Helper()
	data, err := write(header, all)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func read(data []byte) (got records, _ error) {
	r, err := NewReader(bytes.NewReader(data))
	if err == nil {
		err = r.CopyTo(&got)
	}
	return got, err
}

func equal(a, b records) bool {
	for i := range a {
		if i >= len(b) || !proto.Equal(a[i], b[i]) {
			return false
		}
	}
	return len(a) == len(b)
}

func TestNoDamageGoesUnnoticed(t *testing.T) {
	t.Parallel()
	whole := mustWrite(t, &Header{LastJobId: 9}, sample())
	if got, err := read(whole); err != nil || !equal(got, sample()) {
		t.Fatalf("a good archive reads as %v, %v", got, err)
	}
	for size := range whole {
		if _, err := read(whole[:size]); err == nil {
			t.Errorf("the first %d bytes of %d pass for the whole", size, len(whole))
		}
	}
	for bit := range 8 * len(whole) {
		flipped := bytes.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := read(flipped); err == nil && !equal(got, sample()) {
			t.Errorf("with bit %d flipped it reads as %v", bit, got)
		}
	}
	if _, err := read(append(whole, whole...)); !errors.Is(err, ErrDamaged) {
		t.Errorf("two archives in one file give %v", err)
	}
}

func TestAnEditThatIsCompressedAgainIsNoticed(t *testing.T) {
	t.Parallel()
	line, stream, _ := bytes.Cut(mustWrite(t, &Header{LastJobId: 9}, sample()), []byte("\n"))
	plain, err := zstd.DecodeTo(nil, stream)
	if err != nil {
		t.Fatal(err)
	}
	edited := zstd.EncodeTo(append(bytes.Clone(line), '\n'), bytes.Replace(plain, []byte("island"), []byte("inland"), 1))
	if _, err := read(edited); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "SHA-256") {
		t.Errorf("it gives %v", err)
	}
}

func TestWhatALaterReleaseAdds(t *testing.T) {
	t.Parallel()
	if _, err := read(mustWrite(t, &Header{RequiredFeatures: []string{"volumes"}}, nil)); !errors.Is(err, ErrTooNew) || !strings.Contains(err.Error(), "volumes") {
		t.Errorf("an unknown feature gives %v", err)
	}
	later := file("/root/a", 0)
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	got, err := read(mustWrite(t, &Header{}, records{later}))
	if err == nil {
		err = inventoryOf(t, got).Check(inventoryOf(t, records{file("/root/a", 0)}))
	}
	if err != nil {
		t.Errorf("an optional field gives %v", err)
	}
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	t.Parallel()
	inFolder := func(e *Entry) records { return records{&Job{Id: 1}, &Folder{HostPath: []byte("/src")}, e, &Outcome{}} }
	for name, all := range map[string]records{
		"a file of the image":       {file("/etc/passwd", 0)},
		"a way out of /root":        {file("/root/../etc/passwd", 0)},
		"a top that is a file":      {file("/tmp", 0)},
		"a way out of a folder":     inFolder(file("../x", 0)),
		"an absolute result":        inFolder(file("/root/x", 0)),
		"a link out of a folder":    inFolder(&Entry{Path: []byte("x"), Mode: abi.S_IFREG, Link: []byte("../y")}),
		"data beyond the end":       {file("/root/a", 1), &Data{Bytes: []byte("ab")}},
		"data of no file":           {&Data{Bytes: []byte("a")}},
		"data that overlaps":        {file("/root/a", 9), &Data{Bytes: []byte("ab")}, &Data{Offset: 1, Bytes: []byte("c")}},
		"a job with no outcome":     {&Job{Id: 1}},
		"one id for two jobs":       {&Job{Id: 1}, &Outcome{}, &Job{Id: 1}, &Outcome{}},
		"an id that is yet to come": {&Job{Id: 10}, &Outcome{}},
	} {
		if _, err := write(&Header{LastJobId: 9}, all); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func inventoryOf(t *testing.T, all records) *Inventory {
	inventory := new(Inventory)
	for _, record := range all {
		if err := inventory.Put(record); err != nil {
			t.Fatal(err)
		}
	}
	return inventory
}

func TestAnInventoryNamesWhatDiffers(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(records) records{
		"/root/\xff differs": func(r records) records { r[1].(*Data).Offset += PageSize; return r },
		"job 9 differs":      func(r records) records { r[3].(*Output).Stderr = false; return r },
		"job 9 is missing":   func(r records) records { return r[:2] },
		"/tmp/x is extra":    func(r records) records { return append(records{file("/tmp/x", 0)}, r...) },
	} {
		if err := inventoryOf(t, sample()).Check(inventoryOf(t, change(sample()))); err == nil || err.Error() != want {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzReader(f *testing.F) {
	_, stream, _ := bytes.Cut(mustWrite(f, &Header{LastJobId: 9}, sample()), []byte("\n"))
	plain, _ := zstd.DecodeTo(nil, stream)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, plain []byte) {
		_, err := read(zstd.EncodeTo([]byte(magic+"1\n"), plain))
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrTooNew) {
			t.Errorf("an error of no known kind: %v", err)
		}
	})
}
