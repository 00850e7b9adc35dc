package store

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describe lists a tree, one node a line.
func describe(s Store, h image.Hash) string {
	disk := s.Disk()
	tree := disk.Tree(h)
	var lines []string
	for n := image.Node(1); int(n) < tree.Len(); n++ {
		line := fmt.Sprintf("%s %o %s", tree.Path(n), tree.Mode(n), tree.Target(n))
		if tree.Content(n) != (image.Hash{}) {
			line += string(disk.Content(tree.Content(n)))
		}
		lines = append(lines, strings.TrimSpace(line))
	}
	return strings.Join(lines, "\n")
}

func TestTakeIn(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(dir + "/store"))
	check(t, os.MkdirAll(dir+"/sub", 0o700))
	check(t, os.WriteFile(dir+"/sub/a", []byte("text"), 0o600))
	check(t, os.WriteFile(dir+"/empty", nil, 0o700))
	check(t, os.Symlink("/etc", dir+"/link"))
	check(t, syscall.Mkfifo(dir+"/fifo", 0o600))
	want := "empty 100700\nlink 120777 /etc\nsub 40700\nsub/a 100600 text"
	if got := describe(s, must(s.TakeInImage(dir))); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	if _, err := s.TakeInImage(dir + "/missing"); err == nil {
		t.Error("a missing folder was taken in")
	}
}

// A write that keeps size and mtime must be seen, whether it comes at once or after the stamp settled.
func TestTakeInSeesEveryWrite(t *testing.T) {
	s, dir := must(Open(t.TempDir())), t.TempDir()
	for i := range 40 {
		text := fmt.Sprintf("%02d", i)
		check(t, os.WriteFile(dir+"/a", []byte(text), 0o600))
		check(t, os.Chtimes(dir+"/a", time.Time{}, time.Unix(1, 0)))
		if i%10 == 0 {
			awaitSettled(t, dir)
		}
		if got := describe(s, must(s.TakeInImage(dir))); got != "a 100600 "+text {
			t.Fatalf("wrote %s and took in %q", text, got)
		}
	}
}

// Only the first store to a mapped page moves the file's times. Linkers write their output so.
func TestTakeInSeesStoresToAMapping(t *testing.T) {
	dir := t.TempDir()
	seesStores(t, t.TempDir(), dir, halfWritten(t, dir))
}

// Linux does not tell whether another user's file has a writer.
func TestTakeInSeesStoresOfAnotherUser(t *testing.T) {
	need.Root(t, "to be two users")
	const nobody = 65534
	dir, home := t.TempDir(), t.TempDir()
	mapped := halfWritten(t, dir)
	check(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.Chown(home, nobody, nobody)))
	check(t, syscall.Seteuid(nobody))
	defer func() { check(t, syscall.Seteuid(os.Getuid())) }()
	if _, err := os.Stat(dir); err != nil {
		t.Skip(err)
	}
	seesStores(t, home, dir, mapped)
}

// A container's files are on overlayfs, where a lease does not show a mapping. ramfs stands for any file system that is not known.
func TestTakeInSeesStoresOnOtherFileSystems(t *testing.T) {
	for _, kind := range []string{"overlay", "ramfs"} {
		t.Run(kind, func(t *testing.T) {
			dir, options := t.TempDir(), ""
			if kind == "overlay" {
				options = fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,volatile", t.TempDir(), t.TempDir(), t.TempDir())
			}
			if err := syscall.Mount(kind, dir, kind, 0, options); err != nil {
				t.Skip("mounting: ", err)
			}
			defer func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) }()
			seesStores(t, t.TempDir(), dir, halfWritten(t, dir))
		})
	}
}

// halfWritten makes a file in dir that is mapped and not open, and whose stamp has settled.
func halfWritten(t *testing.T, dir string) []byte {
	f := must(os.OpenFile(dir+"/a", os.O_RDWR|os.O_CREATE, 0o600))
	check(t, errors.Join(f.Chmod(0o644), f.Truncate(4)))
	mapped := must(syscall.Mmap(int(f.Fd()), 0, 4, syscall.PROT_WRITE, syscall.MAP_SHARED))
	check(t, f.Close())
	copy(mapped, "half")
	awaitSettled(t, dir)
	return mapped
}

func seesStores(t *testing.T, home, dir string, mapped []byte) {
	s := must(Open(home))
	must(s.TakeInImage(dir))
	copy(mapped, "done")
	check(t, syscall.Munmap(mapped))
	if got := describe(s, must(s.TakeInImage(dir))); got != "a 100644 done" {
		t.Errorf("took in %q", got)
	}
}

// Being careful must not mean reading everything.
func TestTakeInRemembersOwnFiles(t *testing.T) {
	s, dir := must(Open(t.TempDir())), t.TempDir()
	var system syscall.Statfs_t
	if check(t, syscall.Statfs(dir, &system)); system.Type != 0xef53 {
		t.Skip("not on ext4")
	}
	check(t, syscall.Munmap(halfWritten(t, dir)))
	must(s.TakeInImage(dir))
	if known := s.readStamps(dir); len(known) != 1 {
		t.Errorf("it remembers %d files of 1", len(known))
	}
}

// Earlier builds remembered files that were still being written, under the hash of the folder's path.
func TestTakeInForgetsWhatAnOlderBuildRemembered(t *testing.T) {
	s, dir := must(Open(t.TempDir())), t.TempDir()
	mapped := halfWritten(t, dir)
	var st unix.Stat_t
	check(t, unix.Stat(dir+"/a", &st))
	half := found{entry: image.Entry{Content: must(s.Put([]byte("half")))}, stamp: stampOf(&st)}
	check(t, s.writeStamps(dir, []found{half}, time.Now().Add(time.Hour)))
	check(t, os.Rename(s.stampsPath(dir), s.path("folders", image.Sum([]byte(dir)).String())))
	copy(mapped, "done")
	check(t, syscall.Munmap(mapped))
	if got := describe(s, must(s.TakeInImage(dir))); got != "a 100644 done" {
		t.Errorf("took in %q", got)
	}
}

// On tmpfs, no store at all moves the times once the page has been read through the mapping.
func TestTakeInSeesStoresOnTmpfs(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "rookery-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	s := must(Open(t.TempDir()))
	check(t, os.WriteFile(dir+"/a", []byte("old"), 0o600))
	awaitSettled(t, dir)
	must(s.TakeInImage(dir))
	f := must(os.OpenFile(dir+"/a", os.O_RDWR, 0))
	mapped := must(syscall.Mmap(int(f.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	copy(mapped, bytes.ToUpper(mapped))
	check(t, errors.Join(syscall.Munmap(mapped), f.Close()))
	if got := describe(s, must(s.TakeInImage(dir))); got != "a 100600 OLD" {
		t.Errorf("took in %q", got)
	}
}

func writeTar(t *testing.T, headers ...tar.Header) string {
	var buf bytes.Buffer
	zip := gzip.NewWriter(&buf)
	w := tar.NewWriter(zip)
	for _, h := range headers {
		check(t, w.WriteHeader(&h))
		must(w.Write(bytes.Repeat([]byte("x"), int(h.Size))))
	}
	check(t, w.Close())
	check(t, zip.Close())
	path := filepath.Join(t.TempDir(), "a.tar.gz")
	check(t, os.WriteFile(path, buf.Bytes(), 0o600))
	return path
}

func (s Store) importTar(path string) (image.Hash, error) {
	return s.Compose(func(d *Draft) error { return Decompress(bytes.NewReader(must(os.ReadFile(path))), d.AddTar) })
}

func TestImportTar(t *testing.T) {
	s := must(Open(t.TempDir()))
	h := must(s.importTar(writeTar(t,
		tar.Header{Name: "./usr/a", Mode: 0o4755, Size: 2},
		tar.Header{Name: "/b", Typeflag: tar.TypeLink, Linkname: "usr/a"},
		tar.Header{Name: "c", Typeflag: tar.TypeSymlink, Linkname: "../../x"},
		tar.Header{Name: "null", Typeflag: tar.TypeChar},
	)))
	if got, want := describe(s, h), "b 104755 xx\nc 120777 ../../x\nusr 40755\nusr/a 104755 xx"; got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	for name, headers := range map[string][]tar.Header{
		"dots":           {{Name: "../a"}},
		"through a link": {{Name: "l", Typeflag: tar.TypeSymlink, Linkname: "/etc"}, {Name: "l/a"}},
		"link outside":   {{Name: "l", Typeflag: tar.TypeLink, Linkname: "/etc/passwd"}},
	} {
		if _, err := s.importTar(writeTar(t, headers...)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	cut := writeTar(t, tar.Header{Name: "a", Size: 9})
	check(t, os.Truncate(cut, must(os.Stat(cut)).Size()-4))
	if _, err := s.importTar(cut); err == nil {
		t.Error("a truncated archive was accepted")
	}
}

func TestReplacedImageStaysUsable(t *testing.T) {
	s := must(Open(t.TempDir()))
	old := must(s.importTar(writeTar(t, tar.Header{Name: "a", Size: 1})))
	check(t, s.SetName("x", old))
	check(t, s.SetName("x", must(s.importTar(writeTar(t, tar.Header{Name: "b", Size: 2})))))
	if before, after := describe(s, old), describe(s, must(s.Resolve("x"))); before != "a 100000 x" || after != "b 100000 xx" {
		t.Errorf("before: %q, after: %q", before, after)
	}
	if s.SetName("../x", old) == nil {
		t.Error("a name with a slash was accepted")
	}
}

func TestContentWithAndWithoutMappings(t *testing.T) {
	s := must(Open(t.TempDir()))
	mappingBudget := hostfile.Mappings().Store
	for _, used := range []int64{0, mappingBudget / 2, mappingBudget} {
		disk := s.Disk()
		disk.mappings = new(atomic.Int64)
		disk.mappings.Store(used)
		for _, size := range []int{1, image.PageSize, smallFile + 1} {
			want := bytes.Repeat([]byte{7}, size)
			got := disk.Content(must(s.Put(want)))
			padding := got[len(got):cap(got)]
			if !bytes.Equal(got, want) || cap(got)%image.PageSize != 0 || len(bytes.Trim(padding, "\x00")) != 0 ||
				uintptr(unsafe.Pointer(&got[0]))%image.PageSize != 0 {
				t.Errorf("with %d mappings used, a file of %d bytes came back wrong", used, size)
			}
		}
		if disk.mappings.Load() > mappingBudget {
			t.Errorf("%d mappings", disk.mappings.Load())
		}
	}
}

func BenchmarkTakeInUnchanged(b *testing.B) {
	s, dir := must(Open(b.TempDir())), b.TempDir()
	for i := range 100_000 {
		sub := fmt.Sprintf("%s/d%d", dir, i/100)
		check(b, os.MkdirAll(sub, 0o700))
		check(b, os.WriteFile(fmt.Sprintf("%s/f%d.c", sub, i), fmt.Append(nil, i), 0o600))
	}
	awaitSettled(b, dir)
	began := time.Now()
	must(s.TakeInImage(dir))
	first := time.Since(began)
	for b.Loop() {
		must(s.TakeInImage(dir))
	}
	b.ReportMetric(first.Seconds(), "s/first")
}

func TestPruneKeepsWhatIsNeeded(t *testing.T) {
	s, dir, state := must(Open(t.TempDir())), t.TempDir(), t.TempDir()
	check(t, s.SetName("x", must(s.importTar(writeTar(t, tar.Header{Name: "a", Size: 1})))))
	check(t, os.WriteFile(dir+"/b", []byte("job"), 0o600))
	awaitSettled(t, dir)
	job := must(s.TakeInImage(dir))

	check(t, s.NeededBy(state))
	if _, err := s.Prune(); err == nil || !s.Has(job) {
		t.Fatal("pruned under a chip")
	}
	check(t, os.Remove(state))
	other := must(os.Open(s.path("users")))
	check(t, syscall.Flock(int(other.Fd()), syscall.LOCK_SH))
	if _, err := s.Prune(); err == nil || !s.Has(job) {
		t.Fatal("pruned under another command")
	}
	other.Close()
	if freed := must(s.Prune()); freed == 0 || s.Has(job) {
		t.Errorf("freed %d bytes", freed)
	}
	if got := describe(s, must(s.Named("x"))) + ", " + describe(s, must(s.TakeInImage(dir))); got != "a 100000 x, b 100600 job" {
		t.Errorf("afterwards: %q", got)
	}
}

func TestExchangeKeepsOnlyWholeFiles(t *testing.T) {
	from, to := must(Open(t.TempDir())), must(Open(t.TempDir()))
	hashes := []image.Hash{must(from.Put([]byte("whole"))), image.Sum([]byte("absent")), must(from.Put([]byte("cut short")))}
	var wire bytes.Buffer
	check(t, from.Send(&wire, hashes))
	wire.Truncate(wire.Len() - 1)
	if err := to.Receive(&wire, hashes); err == nil || !slices.Equal(to.Lacking(hashes), hashes[1:]) {
		t.Errorf("%v, and it lacks %v", err, to.Lacking(hashes))
	}
}

func TestADamagedFileIsRefusedAndCanBeTakenInAgain(t *testing.T) {
	for _, size := range []int{100, checkedEachTime + 1} {
		s, dir, content := must(Open(t.TempDir())), t.TempDir(), make([]byte, size)
		check(t, os.WriteFile(dir+"/a", content, 0o600))
		awaitSettled(t, dir)
		must(s.TakeInImage(dir))
		h := image.Sum(content)
		must(s.Disk().Read(h))            // which leaves a receipt
		time.Sleep(20 * time.Millisecond) // a tick of the file system's clock
		content[size/2] ^= 1
		check(t, os.Chmod(s.object(h), 0o600))
		check(t, os.WriteFile(s.object(h), content, 0))
		if _, err := s.Disk().Read(h); !errors.Is(err, errDamaged) {
			t.Errorf("reading %d damaged bytes gave the error %v", size, err)
		}
		must(s.TakeInImage(dir))
		if image.Sum(must(s.Disk().Read(h))) != h {
			t.Errorf("%d bytes are still damaged", size)
		}
	}
}

// Until it is removed, such an image fails every listing and every prune.
func TestADamagedImageCanBeRemoved(t *testing.T) {
	s := must(Open(t.TempDir()))
	h := must(s.importTar(writeTar(t, tar.Header{Name: "a", Size: 1})))
	check(t, s.SetName("x", h))
	s.putAside(h, must(os.Stat(s.object(h))))
	check(t, s.RemoveName("x"))
	must(s.Prune())
	if err := s.RemoveName("x"); !errors.Is(err, ErrNoImage) {
		t.Errorf("removing it again gave %v", err)
	}
}

func TestPruneFreesWhatWasUnpacked(t *testing.T) {
	s := must(Open(t.TempDir()))
	check(t, os.MkdirAll(s.path("rig", "root", "bin"), 0o700))
	check(t, os.WriteFile(s.path("rig", "root", "bin", "a"), make([]byte, 100_000), 0o600))
	if freed := must(s.Prune()); freed != 100_000 || len(must(os.ReadDir(s.path("rig")))) != 0 {
		t.Errorf("freed %d bytes, and left %v", freed, must(os.ReadDir(s.path("rig"))))
	}
}

// A command that still runs can get in between the removal of all that is in the store and that of its folder.
func TestAStoreThatWasEmptiedUnderACommandIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Chmod(dir, 0o700))
	t.Setenv(HomeVariable, dir)
	check(t, errors.Join(os.Mkdir(dir+"/objects", 0o700), os.WriteFile(Store(dir).object(image.Sum([]byte("late"))), []byte("late"), 0o400)))
	if _, err := Default(); err == nil {
		t.Fatal("a folder with no identity is taken for a store")
	}
	Store(dir).Identity()
	_, err := Default()
	check(t, err)
}

// A removal fails on a part into which a command has just put a file, and takes all the rest.
func TestAStoreThatWasHalfRemovedIsMadeAgain(t *testing.T) {
	for _, left := range parts {
		dir := t.TempDir() + "/store"
		t.Setenv(HomeVariable, dir)
		_, err := Default()
		check(t, errors.Join(err, os.WriteFile(dir+"/"+left+"/late", nil, 0o600)))
		for _, name := range append([]string{signName}, parts...) {
			os.Remove(dir + "/" + name)
		}
		_, err = Default()
		check(t, err)
	}
}

func TestADiskPutsBackOnlyWhatIsWhole(t *testing.T) {
	s, err := Open(t.TempDir() + "/store")
	check(t, err)
	disk := s.Disk()
	disk.mappings = new(atomic.Int64) // the stories may have used up the process's, and only a mapping shows damage
	read := func(letter string) image.Hash {
		h, err := s.Put(bytes.Repeat([]byte(letter), 3*image.PageSize))
		check(t, errors.Join(err, os.Chmod(s.object(h), 0o600)))
		disk.Content(h)
		return h
	}
	whole, cut, changed := read("a"), read("b"), read("c")
	check(t, errors.Join(os.Truncate(s.object(cut), 1), os.WriteFile(s.object(changed), make([]byte, 3*image.PageSize), 0), os.RemoveAll(string(s))))
	if disk.PutBack(0, disk.Unstored()...) == nil || !s.Has(whole) || s.Has(cut) || s.Has(changed) || len(disk.Unstored()) > 0 {
		t.Errorf("the store lacks %v, and %v are to be tried again", s.Lacking([]image.Hash{whole, cut, changed}), disk.Unstored())
	}
}

func TestAFileThatIsHeldIsCheckedAtItsFirstUse(t *testing.T) {
	s, err := Open(t.TempDir() + "/store")
	check(t, err)
	disk := s.Disk()
	disk.mappings = new(atomic.Int64) // only a mapping shows damage
	hold := func(letter string) image.Hash {
		h, err := s.Put(bytes.Repeat([]byte(letter), 3*image.PageSize))
		check(t, errors.Join(err, os.Chmod(s.object(h), 0o600)))
		disk.Hold(h)
		return h
	}
	lost, cut, changed := hold("a"), hold("b"), hold("c")
	check(t, errors.Join(os.Remove(s.object(lost)), os.Truncate(s.object(cut), 1), os.WriteFile(s.object(changed), make([]byte, 3*image.PageSize), 0)))
	if data, err := disk.Read(lost); err != nil || image.Sum(data) != lost {
		t.Errorf("a file that was held is lost with the store's: %v", err)
	}
	if disk.CanGive(cut) || disk.CanGive(changed) {
		t.Error("a file that was damaged under its mapping is given")
	}
}

// A FIFO stands for a damaged file that takes long to read.
func TestAFileThatIsMendedWhileItIsCheckedStays(t *testing.T) {
	s := must(Open(t.TempDir()))
	h := image.Sum([]byte("good"))
	check(t, unix.Mkfifo(s.object(h), 0o600))
	removed := make(chan bool)
	go func() { removed <- s.removeIfDamaged(h) }()
	damaged := must(os.OpenFile(s.object(h), os.O_WRONLY, 0))
	must(damaged.WriteString("evil"))
	check(t, os.WriteFile(s.path("tmp", "good"), []byte("good"), 0o444))
	check(t, os.Rename(s.path("tmp", "good"), s.object(h)))
	check(t, damaged.Close())
	if <-removed || !s.Has(h) {
		t.Error("the good copy has been put aside")
	}
}
