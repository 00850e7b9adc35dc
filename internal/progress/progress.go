// Package progress lets long work say how far it has got. A command shows one thing at a time, so the process has one report.
package progress

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
)

var latest atomic.Pointer[func() string]

// Follow makes describe the report. It may be called from any goroutine.
func Follow(describe func() string) { latest.Store(&describe) }

// Say makes a text the report.
func Say(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	Follow(func() string { return text })
}

// Report is empty if there is none.
func Report() string {
	if describe := latest.Load(); describe != nil {
		return (*describe)()
	}
	return ""
}

// A Counter is an io.Writer that only counts.
type Counter struct{ bytes atomic.Int64 }

// Count makes a new Counter the report. A total of 0 is unknown.
func Count(what string, total int64) *Counter {
	c := new(Counter)
	Follow(func() string {
		done := c.bytes.Load()
		if total <= 0 {
			return fmt.Sprintf("%s %d MiB", what, done>>20)
		}
		return fmt.Sprintf("%s %d of %d MiB, %d%%", what, done>>20, total>>20, 100*done/total)
	})
	return c
}

// CountFile is Count for one reading of a file, or of a pipe.
func CountFile(f *os.File) *Counter {
	var size int64
	if info, err := f.Stat(); err == nil {
		size = info.Size()
	}
	return Count("read", size)
}

func (c *Counter) Write(data []byte) (int, error) {
	c.bytes.Add(int64(len(data)))
	return len(data), nil
}

// A FileCounter counts files and their bytes. Nil counts nothing.
type FileCounter struct{ files, bytes atomic.Int64 }

// CountFiles makes a new FileCounter the report. With a total, that has a bar.
func CountFiles(what string, total int) *FileCounter {
	const width = 20
	c := new(FileCounter)
	Follow(func() string {
		done := int(c.files.Load())
		text := fmt.Sprintf("%s, %d files", what, done)
		if total > 0 {
			full := min(done, total) * width / total
			text = fmt.Sprintf("%s [%s%s] %d of %d files", what, strings.Repeat("#", full), strings.Repeat("-", width-full), done, total)
		}
		if mib := c.bytes.Load() >> 20; mib > 0 {
			text += fmt.Sprintf(", %d MiB", mib)
		}
		return text
	})
	return c
}

// Add counts files.
func (c *FileCounter) Add(files int) {
	if c != nil {
		c.files.Add(int64(files))
	}
}

// AddBytes counts some of their bytes.
func (c *FileCounter) AddBytes(bytes int) { c.bytes.Add(int64(bytes)) }
