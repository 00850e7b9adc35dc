// Command guest makes, describes and changes files on a chip, for the tests of package upgrade.
package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	switch args := os.Args[2:]; os.Args[1] {
	case "populate":
		populate()
	case "describe":
		for _, top := range args {
			check(os.Chdir(top))
			describe(top, ".")
		}
	case "inheritance":
		var cpu unix.Rlimit
		check(unix.Getrlimit(unix.RLIMIT_CPU, &cpu))
		fmt.Println(signal.Ignored(unix.SIGUSR1), cpu, must(os.Readlink("/proc/self/fd/0")))
	case "many":
		many(must(strconv.Atoi(args[0])))
	case "extents":
		fmt.Print(extentsOf(must(os.Open(args[0]))))
	case "write":
		write(args[0], args[1])
	case "read-all":
		for _, e := range must(os.ReadDir(".")) {
			must(os.ReadFile(e.Name()))
		}
	case "remove":
		for _, name := range args {
			check(os.Remove(name))
		}
	case "link":
		for _, name := range args[1:] {
			check(os.Link(args[0], name))
		}
	case "talk":
		for i := range 3 {
			fmt.Fprintf(os.Stdout, "out %d \xff\n", i)
			fmt.Fprintf(os.Stderr, "err %d\n", i)
		}
		os.Exit(7)
	case "sync-output", "patch-output": // once its client has gone
		write("/tmp/"+os.Args[1], "")
		await("/tmp/go")
		fmt.Print("head")
		check(os.Stdout.Sync())
		fmt.Print("tail")
		if os.Args[1] == "patch-output" {
			must(os.Stdout.WriteAt([]byte("HEAD"), 0))
		}
	case "flood":
		for i := range 50 {
			os.Stdout.Write(bytes.Repeat([]byte{byte(i)}, 60_000))
		}
	case "count": // until its folder has a file called stop
		file := must(os.Create("counted"))
		for line := 1; ; line++ {
			must(fmt.Fprintln(io.MultiWriter(file, os.Stdout), line))
			if _, err := os.Stat("stop"); err == nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	case "sleep":
		fmt.Println("asleep")
		time.Sleep(time.Hour)
	case "await":
		await(args[0])
		write("/root/awaited", "done")
	case "leave-server":
		server := exec.Command("/proc/self/exe", "server")
		ready := must(server.StdoutPipe())
		check(server.Start())
		must(ready.Read(make([]byte, 1)))
	case "server":
		terminated := make(chan os.Signal, 1)
		signal.Notify(terminated, unix.SIGTERM)
		fmt.Println()
		<-terminated
		write("/root/farewell", "saved")
	case "build-later": // once it has fetched its folders
		for _, top := range []string{".", "/data"} {
			check(filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
				_, _ = os.ReadFile(path)
				return err
			}))
		}
		write("/tmp/fetched", "")
		await("/tmp/go")
		build()
	case "append":
		await("/tmp/go")
		fmt.Fprint(must(os.OpenFile("log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)), "once")
	case "patch-later": // the tests make what it expects
		for _, name := range []string{"clashes", "calm", "source", "steady", "edited-afterwards", "doomed"} {
			must(os.ReadFile(name))
		}
		write("/tmp/fetched", "")
		await("/tmp/go")
		for _, name := range []string{"clashes", "calm"} {
			f := must(os.OpenFile(name, os.O_WRONLY, 0))
			must(f.WriteAt([]byte("JOB"), 1))
			check(f.Close())
		}
		check(os.Rename("clashes", "clashed"))
		for _, name := range []string{"source", "steady", "edited-afterwards", "doomed", "appears", "never"} {
			_, _ = os.ReadFile(name)
		}
	case "append-later":
		must(os.ReadDir(filepath.Dir(args[0])))
		write("/tmp/fetched", "")
		await("/tmp/go")
		fmt.Fprint(must(os.OpenFile(args[0], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)), args[1])
	case "hold-and-change":
		appended := must(os.OpenFile("appended", os.O_WRONLY|os.O_APPEND, 0))
		open := func(name string) *os.File { return must(os.OpenFile(name, os.O_RDWR, 0)) }
		written, cut, opened := open("written"), open("cut"), open("opened")
		must(io.ReadAll(written))
		write("/tmp/fetched", "")
		awaitInFolder("/tmp/go")
		must(appended.WriteString("job"))
		must(written.WriteString("job"))
		check(cut.Truncate(0))
		check(opened.Chmod(0o644))
	case "hold-and-append":
		log := must(os.OpenFile("log", os.O_WRONLY|os.O_APPEND, 0))
		write("/tmp/fetched", "")
		awaitInFolder("/tmp/go")
		must(log.WriteString("PASS"))
	case "hold-and-patch": // the last of the files, which is fetched with its neighbours
		var last string
		for _, entry := range must(os.ReadDir(".")) {
			last = entry.Name()
			must(os.ReadFile(last))
		}
		file := must(os.OpenFile(last, os.O_WRONLY, 0))
		write("/tmp/fetched", "")
		awaitInFolder("/tmp/go")
		must(file.WriteString("J"))
	case "trigger":
		await("/tmp/fetched")
		fmt.Println("armed")
		must(io.ReadAll(os.Stdin))
		write("/tmp/go", "")
	case "leave-reader":
		check(exec.Command("/proc/self/exe", "reader").Start())
	case "reader": // until its folder has a file called stop
		for {
			for _, e := range must(os.ReadDir(".")) {
				if must(os.ReadFile(e.Name())); e.Name() == "stop" {
					return
				}
				write("progress", "")
			}
		}
	case "leave-logger":
		check(exec.Command("/proc/self/exe", "logger").Start())
	case "logger":
		terminated := make(chan os.Signal, 1)
		signal.Notify(terminated, unix.SIGTERM)
		await("/tmp/go")
		log := must(os.Create("log"))
		fmt.Fprint(log, "hello")
		<-terminated
		fmt.Fprint(log, ", goodbye")
	case "bulk":
		for i := range 60 {
			write(fmt.Sprint("/root/bulk-", i), strings.Repeat(fmt.Sprintf("%7d", i), 150_000))
		}
		write("/root/bulk-3-large", strings.Repeat("0123456789abcdef!", 1_200_000))
		check(os.Link("/root/bulk-0", "/var/tmp/bulk"))
	case "sprinkle":
		for i := range 5 {
			write(fmt.Sprint("file-", i), "whole")
		}
		time.Sleep(time.Hour)
	case "spray":
		for i := range 3000 {
			write(fmt.Sprint("file-", i), fmt.Sprint(i))
		}
	case "noise": // of so many MiB
		must(io.CopyN(must(os.Create(args[0])), rand.NewChaCha8([32]byte{}), int64(must(strconv.Atoi(args[1])))<<20))
	case "store":
		f := must(os.OpenFile(args[0], os.O_RDWR, 0))
		must(unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED))[0]++
	case "rename-later":
		for _, name := range []string{"config", "config.new", "src/main.c", "replaced"} {
			must(os.ReadFile(name))
		}
		write("/tmp/fetched", "")
		await("/tmp/go")
		check(os.Rename("config.new", "config"))
		for _, name := range []string{"config", "src/main.c", "replaced"} {
			must(os.ReadFile(name))
		}
		check(os.Rename("src", "built"))
	case "leave":
		for _, dir := range args {
			leave(dir)
		}
	case "rework-image":
		reworkImage()
	case "churn":
		for f, i := must(os.Create(args[0])), 0; ; i++ {
			must(f.WriteAt(fmt.Append(nil, i), 0))
			time.Sleep(time.Millisecond)
		}
	case "leave-churner":
		write(args[0]+"-ballast", strings.Repeat("slow to read", 1<<20))
		check(exec.Command("/proc/self/exe", "churn", args[0]).Start())
		await(args[0])
	case "leave-steps":
		check(exec.Command("/proc/self/exe", append([]string{"steps"}, args...)...).Start())
	case "steps":
		for _, step := range args {
			takeStep(strings.Fields(step))
		}
	case "build":
		build()
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func await(name string) {
	for _, err := os.Stat(name); err != nil; _, err = os.Stat(name) {
		time.Sleep(20 * time.Millisecond)
	}
}

// awaitInFolder is await, and keeps the heartbeat of its folder going meanwhile.
func awaitInFolder(name string) {
	for _, err := os.Stat(name); err != nil; _, err = os.Stat(name) {
		must(os.Stat("."))
		time.Sleep(time.Millisecond)
	}
}

func write(name, text string) { check(os.WriteFile(name, []byte(text), 0o644)) }

// populate makes a file of every kind, and with every sort of attribute.
func populate() {
	check(os.Chdir("/root"))
	write("plain", "result\n")
	write("empty", "")
	write("odd \xff\n-name", "odd")
	write("large", strings.Repeat("0123456789abcdef!", 150_000))
	write("zeros", strings.Repeat("\x00", 10_000))
	write("/dev/shm/segment", "shm")
	write("/var/tmp/cache", "cache")
	check(os.Link("plain", "/tmp/second-name"))
	check(os.Symlink("nowhere/\xfe", "dangling"))
	check(os.Lchown("dangling", 5, 6))
	check(os.Link("dangling", "dangling-too"))
	check(unix.Mkfifo("fifo", 0o640))
	check(unix.Bind(must(unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)), &unix.SockaddrUnix{Name: "socket"}))

	write("setuid", "program")
	check(os.Chown("setuid", 1000, 2000))
	check(unix.Chmod("setuid", 0o6751))
	check(unix.Setxattr("setuid", "user.a=b", []byte("\x00\x01"), 0))
	check(unix.Setxattr("setuid", "user.empty", nil, 0))
	check(unix.Setxattr("setuid", "trusted.large", bytes.Repeat([]byte("x"), 3000), 0))
	check(unix.Setxattr("setuid", "security.capability", append([]byte{1, 0, 0, 2, 0, 32}, make([]byte, 14)...), 0))
	check(os.Chtimes("setuid", time.Unix(-86400, 5), time.Unix(4e9, 123456789)))

	sparse := must(os.Create("sparse"))
	for _, offset := range []int64{5, 3 << 12, 1 << 20, 1 << 40} {
		must(sparse.WriteAt([]byte("island"), offset))
	}
	check(sparse.Truncate(2 << 40))

	check(os.MkdirAll("closed/inner", 0o755))
	write("closed/inner/file", "hidden")
	write("closed.txt", "sorts between a directory and its files")
	check(os.Chown("closed", 7, 8))
	check(unix.Setxattr("closed", "user.dir", []byte("yes"), 0))
	check(unix.Chmod("closed", 0o2000))
	check(os.Mkdir("/tmp/many", 0o755))
	for i := range 300 {
		check(os.Mkdir(fmt.Sprintf("/tmp/many/%0200d", i), 0o755))
	}
	check(os.Chdir("/var/tmp"))
	for range 18 { // past the longest path that a call takes
		check(os.Mkdir(strings.Repeat("d", 250), 0o755))
		check(os.Chdir(strings.Repeat("d", 250)))
	}
	write("deep", "deep")
	check(os.Link("deep", "/var/tmp/shallow"))
	check(unix.Chmod("/root", 0o750))
}

var firstNames = map[uint64]string{}

// describe prints all that a program can learn of a name in the working directory, and of what is below it, but inode numbers and ctimes.
func describe(path, name string) {
	var st unix.Stat_t
	check(unix.Lstat(name, &st))
	short := fmt.Sprintf("%.40q#%08x", path, crc32.ChecksumIEEE([]byte(path)))
	if firstNames[st.Ino] == "" {
		firstNames[st.Ino] = short
	}
	fmt.Printf("%s %o %d:%d links=%d mtime=%d atime=%d", short, st.Mode, st.Uid, st.Gid, st.Nlink, st.Mtim.Nano(), st.Atim.Nano())
	if firstNames[st.Ino] != short {
		fmt.Printf(" is %s", firstNames[st.Ino])
	}
	buffer := make([]byte, 4096)
	keys := strings.Split(string(buffer[:must(unix.Llistxattr(name, buffer))]), "\x00")
	for _, key := range slices.Sorted(slices.Values(keys))[1:] {
		fmt.Printf(" %s=%08x", key, crc32.ChecksumIEEE(buffer[:must(unix.Lgetxattr(name, key, buffer))]))
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		fmt.Printf(" -> %q", must(os.Readlink(name)))
	case unix.S_IFREG:
		f := must(os.OpenFile(name, os.O_RDONLY|unix.O_NOATIME, 0))
		fmt.Printf(" size=%d sparse=%v sum=%.8x", st.Size, st.Blocks*512 < st.Size, sumPages(f))
		f.Close()
	}
	fmt.Println()
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		dir := must(os.OpenFile(name, os.O_RDONLY|unix.O_NOATIME, 0))
		for _, child := range slices.Sorted(slices.Values(must(dir.Readdirnames(0)))) {
			check(dir.Chdir())
			describe(path+"/"+child, child)
		}
		dir.Close()
	}
}

func extentsOf(f *os.File) (extents [][2]int64) {
	for end := int64(0); ; {
		start, err := f.Seek(end, unix.SEEK_DATA)
		if err != nil {
			return extents
		}
		end = must(f.Seek(start, unix.SEEK_HOLE))
		extents = append(extents, [2]int64{start, end})
	}
}

// sumPages leaves out pages of zeros, since the first release counts a hole as data once another kernel has read it.
func sumPages(f *os.File) []byte {
	sum := sha256.New()
	for _, extent := range extentsOf(f) {
		data, offset := make([]byte, extent[1]-extent[0]), extent[0]
		must(f.ReadAt(data, offset))
		for page := range slices.Chunk(data, 4096) {
			if len(bytes.Trim(page, "\x00")) > 0 {
				fmt.Fprintf(sum, "%d %s", offset, page)
			}
			offset += 4096
		}
	}
	return sum.Sum(nil)
}

// build changes its folder and /data in every way. The tests make what it expects there.
func build() {
	write("new", "made by the job")
	write("edited", "the job's")
	write("contested", "the job's")
	write("emptied", "")
	write("was-empty", "filled")
	write("made-twice", "the job's")
	check(os.Remove("removed"))
	check(os.Remove("removed-but-edited"))
	check(os.RemoveAll("tree"))
	check(os.Rename("renamed", "moved"))
	check(os.Chmod("script", 0o755))
	check(os.Remove("becomes-dir"))
	check(os.MkdirAll("becomes-dir/sub", 0o755))
	write("becomes-dir/sub/file", "inside")
	check(os.Chmod("becomes-dir/sub", 0o555))
	check(os.RemoveAll("becomes-file"))
	write("becomes-file", "a file now")
	check(os.Remove("link"))
	check(os.Symlink("new", "link"))
	check(os.Link("new", "new-too"))
	check(unix.Setxattr("new", "user.note", []byte("kept"), 0))
	check(os.Chtimes("new", time.Unix(1e9, 0), time.Unix(1e9, 0)))
	sparse := must(os.Create("sparse"))
	must(sparse.WriteAt([]byte("island"), 1<<20))
	check(sparse.Truncate(2 << 20))
	write("/data/out", "in the mount")
	fmt.Println("built")
}

// leave makes files of the kinds that `cp` copies, and one that it does not.
func leave(dir string) {
	check(os.MkdirAll(dir+"/left/inner", 0o750))
	write(dir+"/left/inner/result", "of "+dir)
	write(dir+"/left/odd \xff", "")
	write(dir+"/left/large", strings.Repeat("0123456789abcdef!", 100_000))
	check(os.Link(dir+"/left/large", dir+"/left/large-too"))
	check(os.Symlink("inner/result", dir+"/left/link"))
	check(os.Chmod(dir+"/left/inner/result", 0o400))
	check(os.Chtimes(dir+"/left/large", time.Unix(1e9, 0), time.Unix(1e9, 5)))
	sparse := must(os.Create(dir + "/left/sparse"))
	must(sparse.WriteAt([]byte("island"), 1<<20))
	check(sparse.Truncate(3 << 20))
	check(unix.Mkfifo(dir+"/fifo", 0o600))
}

// reworkImage changes /opt in every way. The tests make what it expects there.
func reworkImage() {
	check(os.Chdir("/opt"))
	write("edited", "the job's")
	check(os.Remove("removed"))
	check(os.RemoveAll("tree"))
	check(os.Rename("renamed", "moved"))
	check(os.Chmod("script", 0o755))
	check(os.Remove("becomes-dir"))
	check(os.MkdirAll("becomes-dir/sub", 0o755))
	check(os.RemoveAll("becomes-file"))
	write("becomes-file", "a file now")
	check(unix.Renameat2(unix.AT_FDCWD, "one", unix.AT_FDCWD, "other", unix.RENAME_EXCHANGE))
	leave("/new")
	leave("/root")
}

// takeStep is as the commands of those names. "make" writes a file's path into it, and "dig" makes a path too long for an archive.
func takeStep(words []string) {
	switch args := words[1:]; words[0] {
	case "make":
		check(os.MkdirAll(filepath.Dir(args[0]), 0o755))
		write(args[0], args[0])
	case "await":
		await(args[0])
	case "list":
		must(os.ReadDir(args[0]))
	case "mv":
		check(os.Rename(args[0], args[1]))
	case "ln":
		check(os.Symlink(args[0], args[1]))
	case "rm":
		check(os.RemoveAll(args[0]))
	case "mkfifo":
		check(unix.Mkfifo(args[0], 0o600))
	case "umount":
		check(unix.Unmount(args[0], unix.MNT_DETACH))
	case "pin": // to kernel 0
		runtime.LockOSThread()
		check(unix.SchedSetaffinity(0, &unix.CPUSet{1}))
	case "dig":
		for range 140 {
			check(os.Mkdir(strings.Repeat("d", 250), 0o755))
			check(os.Chdir(strings.Repeat("d", 250)))
		}
	}
}

// many has each of three kernels make so many files in a directory of its own. A few more, small and large, take turns in one directory.
func many(count int) {
	runtime.LockOSThread()
	for kernel := range 3 {
		var cpus unix.CPUSet
		cpus.Set(kernel)
		check(unix.SchedSetaffinity(0, &cpus))
		dir := fmt.Sprint("/root/", kernel)
		check(os.Mkdir(dir, 0o755))
		for i := range count {
			write(fmt.Sprint(dir, "/", i), fmt.Sprint(kernel, i))
		}
		for i := range 40 {
			write(fmt.Sprint("/root/mixed-", i, "-", kernel), strings.Repeat(fmt.Sprint(kernel, i), 1<<(i%20)/8))
		}
		check(unix.Setxattr(dir+"/0", "user.kernel", []byte(dir), 0))
	}
}
