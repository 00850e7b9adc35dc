package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image/utilities"
)

const proxyName = "rookery-files"

// ProxyPath is where the proxy finds its own program.
const ProxyPath = carriedDir + "/" + proxyName

func isProxy(j message.Job) bool { return len(j.Args) == 1 && filepath.Base(j.Args[0]) == proxyName }

// withProxy runs the system call proxy, with some volumes, on a chip that has some jobs, for as long as use takes.
// It makes no volume, and is not the first job of any.
func withProxy(ctx context.Context, s Source, jobs []message.Job, volumes []string, use func(*chipfiles.Proxy) error) error {
	return withNthProxy(ctx, s, jobs, volumes, 0, use)
}

// withNthProxy is for one of several that run at once. They get different kernels, where they can.
func withNthProxy(ctx context.Context, s Source, jobs []message.Job, volumes []string, n int, use func(*chipfiles.Proxy) error) error {
	// A kernel that holds too many finished jobs refuses new ones.
	held := make([]int, s.Chip().Kernels())
	for _, j := range jobs {
		held[j.Kernel]++
	}
	var roomiest []int
	least := slices.Min(held)
	for kernel, count := range held {
		if count == least {
			roomiest = append(roomiest, kernel)
		}
	}
	kernel := roomiest[n%len(roomiest)]

	return RunProxy(s.Chip(), volumes, use, func(program string, stdin io.Reader, stdout io.Writer) error {
		return s.Exec(ctx, program, kernel, volumeMounts(volumes, true), stdin, stdout)
	})
}

func volumeMounts(names []string, existing bool) (mounts []client.VolumeMount) {
	for _, name := range names {
		mounts = append(mounts, client.VolumeMount{Name: name, Guest: archive.VolumesDir + name, Existing: existing})
	}
	return mounts
}

// RunProxy has exec run the proxy's program, which has some volumes, for as long as use takes.
func RunProxy(c *chip.Chip, names []string, use func(*chipfiles.Proxy) error, exec func(program string, stdin io.Reader, stdout io.Writer) error) error {
	dir, err := os.MkdirTemp(c.Store.Scratch(), "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, proxyName)
	// Any user of the chip's may have to run it.
	if err := errors.Join(os.WriteFile(program, utilities.SyscallProxy(), 0o700), os.Chmod(program, 0o755)); err != nil {
		return err
	}
	stdin, requests := io.Pipe()
	answers, stdout := io.Pipe()
	exited := make(chan error, 1)
	go func() {
		err := exec(program, stdin, stdout)
		ended := fmt.Errorf("the program that reaches the chip's files has ended: %w", cmp.Or(err, io.ErrUnexpectedEOF))
		stdin.CloseWithError(ended)
		stdout.CloseWithError(ended)
		exited <- err
	}()
	err = use(chipfiles.NewProxy(requests, answers, names...))
	requests.Close()
	answers.Close()
	return cmp.Or(err, <-exited)
}
