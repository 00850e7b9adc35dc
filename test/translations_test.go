package test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rookery/internal/riscv/jit"
	"rookery/internal/storage/store"
)

// spoilFiles damages every file below a folder where it lies, each in one of four ways, and returns how many there were.
func spoilFiles(dir string, r *rand.Rand) (count int) {
	filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return nil
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return nil // it has been renamed
		}
		defer f.Close()
		info, _ := f.Stat()
		switch count++; r.IntN(4) {
		case 0:
			os.Remove(path)
		case 1:
			f.Truncate(r.Int64N(info.Size()/2 + 1))
		case 2:
			f.Write(make([]byte, info.Size()))
		case 3:
			noise := make([]byte, info.Size())
			rand.NewChaCha8([32]byte{}).Read(noise)
			f.Write(noise)
		}
		return nil
	})
	return count
}

// The translation cache is the one place where instances share files that can be written.
func TestDamagedTranslationsHarmNoKernel(t *testing.T) {
	t.Parallel()
	if jit.New("") == nil {
		t.Skip("this host has no translator")
	}
	home, dir := t.TempDir(), t.TempDir()
	cache := must(store.Open(home))(t).Translations()
	program := compile(t, crossCompiler, "testdata/sorter.c")
	want := run(t, rookery(t).With("ROOKERY_ENGINE", "interpreter").Command(within(t, 1), "run", "--kernels", "3", program, "1"))
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3")
	before := status(t, chip)

	// Kernels 0 and 1 run it as it was carried in, and kernel 2 a copy that it has written, as after a build.
	var jobs []*session
	for _, via := range []string{"0", "1", "2"} {
		jobs = append(jobs, begin(t, on(t, chip, "exec", "--via", via, "--dir", dir, program, map[bool]string{false: "0", true: "copy"}[via == "2"])))
	}
	mapped := func() bool { images, _ := filepath.Glob(cache + "/*-[012]"); return len(images) >= 2 }
	if !eventually(mapped) {
		t.Fatal("the two programs were not translated")
	}
	r, lines := rand.New(rand.NewPCG(1, 1)), 0
	for spoiled := 0; spoiled < 100; {
		for _, job := range jobs { // each goes on after each damage
			if !eventually(func() bool { return strings.Count(job.stdout.String(), "\n") > lines }) {
				t.Fatalf("a job stands still after %d files were damaged:\n%s", spoiled, run(t, on(t, chip, "status")))
			}
		}
		spoiled += max(1, spoilFiles(cache, r))
		time.Sleep(10 * time.Millisecond)
		for _, job := range jobs {
			lines = max(lines, strings.Count(job.stdout.String(), "\n"))
		}
	}
	for _, job := range jobs {
		job.stdin.Close()
		if wrong := strings.ReplaceAll(job.ends(0), want, ""); wrong != "" {
			t.Errorf("among lines that should all be %q were %.300q", want, wrong)
		}
	}
	unharmed(t, chip, before)
}
