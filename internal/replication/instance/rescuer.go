package instance

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
)

// An instance has its rescuer's work done by a child process, which stays while it is needed. Orders and reports cross a socket as JSON.
const (
	// The child gives a sign of life every rescuerPulse. After rescuerSilence without one, another takes its place, rescuerRetry later.
	rescuerPulse, rescuerSilence, rescuerRetry = 500 * time.Millisecond, 3 * time.Second, 250 * time.Millisecond
	// The child may only have waited for a core, and the next would wait longer. So both times double with each that has done nothing.
	mostRescuerDoublings = 4
	rescuerIdle          = 5 * time.Second
)

// rescueMessage is an order, its report or, with neither, a sign of life.
type rescueMessage struct {
	Number uint64
	Order  *commit.RescueOrder  `json:",omitempty"`
	Report *commit.RescueReport `json:",omitempty"`
}

// rescuer is the instance's end.
type rescuer struct {
	start func(conn *os.File) (kill func(), err error)

	mu     sync.Mutex
	issued uint64
	// pending has the orders that have had no report. Each child is given all of them.
	pending []pendingOrder
	// isTended says that a goroutine sees to those, and conn reaches its child, if there is one now.
	isTended bool
	conn     *os.File
}

type pendingOrder struct {
	rescueMessage
	report chan *commit.RescueReport
}

// rescue is replica.Config's Rescue.
func (s *server) rescue(o commit.RescueOrder, done func(*commit.RescueReport)) {
	var report *commit.RescueReport
	s.Background(func() error { report = s.rescuer.do(o); return nil }, func(error) { done(report) })
}

func (r *rescuer) do(o commit.RescueOrder) *commit.RescueReport {
	r.mu.Lock()
	r.issued++
	p := pendingOrder{rescueMessage{Number: r.issued, Order: &o}, make(chan *commit.RescueReport, 1)}
	r.pending = append(r.pending, p)
	if !r.isTended {
		r.isTended = true
		go r.tend()
	}
	conn := r.conn
	r.mu.Unlock()
	if conn != nil {
		_ = json.NewEncoder(conn).Encode(p.rescueMessage) // if it fails, the next child gets it
	}
	return <-p.report
}

func (r *rescuer) tend() {
	for complained, doublings := false, 0; ; time.Sleep(rescuerRetry << doublings) {
		hasHelped, err := r.useChild(rescuerSilence << doublings)
		if err != nil && !complained {
			log.Printf("the rescuer has failed, and will be started again: %v", err)
			complained = true
		}
		if doublings = min(doublings+1, mostRescuerDoublings); hasHelped || err == nil {
			doublings = 0
		}
		r.mu.Lock()
		r.conn, r.isTended = nil, len(r.pending) > 0
		goOn := r.isTended
		r.mu.Unlock()
		if !goOn {
			return
		}
	}
}

// useChild returns when a child has failed, or has had nothing to do for a while.
func (r *rescuer) useChild(silence time.Duration) (hasHelped bool, _ error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return hasHelped, err
	}
	conn, far := os.NewFile(uintptr(fds[0]), "rescuer"), os.NewFile(uintptr(fds[1]), "rescuer")
	defer conn.Close()
	kill, err := r.start(far)
	if far.Close(); err != nil {
		return hasHelped, err
	}
	defer kill()
	r.mu.Lock()
	r.conn = conn
	waiting := slices.Clone(r.pending)
	r.mu.Unlock()
	go func() {
		for _, p := range waiting {
			_ = json.NewEncoder(conn).Encode(p.rescueMessage) // as in do
		}
	}()
	for reports, usedAt := json.NewDecoder(conn), time.Now(); time.Since(usedAt) < rescuerIdle; {
		var m rescueMessage
		if err := errors.Join(conn.SetReadDeadline(time.Now().Add(silence)), reports.Decode(&m)); err != nil {
			return hasHelped, err
		}
		if hasHelped = hasHelped || m.Report != nil; r.deliver(m) {
			usedAt = time.Now()
		}
	}
	return hasHelped, nil
}

// deliver reports whether any order was pending.
func (r *rescuer) deliver(m rescueMessage) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasBusy := len(r.pending) > 0
	if i := slices.IndexFunc(r.pending, func(p pendingOrder) bool { return p.Number == m.Number }); i >= 0 {
		r.pending[i].report <- m.Report
		r.pending = slices.Delete(r.pending, i, i+1)
	}
	return wasBusy
}

// ServeRescues is the life of the process that Config.StartRescuer starts. It returns when conn has closed, and
// leaves goroutines that wait for a disk. memo returns that of an instance, or zero.
func ServeRescues(chip hostnet.Chip, conn io.ReadWriter, memo func(id int) replica.Memo) error {
	boot, err := chip.Boot()
	if err != nil {
		return err
	}
	r := &replica.Rescuer{Layout: chip.Layout(), Chip: chip.Name(), Boot: boot, Folders: rescueFolders{chip, memo}}
	tell := func(m rescueMessage) error { return json.NewEncoder(conn).Encode(m) }
	go func() {
		for tell(rescueMessage{}) == nil {
			time.Sleep(rescuerPulse)
		}
	}()
	throttles := map[commit.RescueTask]throttle{} // so that no copy waits behind the syncs that it is to replace
	for orders := json.NewDecoder(conn); ; {
		var m rescueMessage
		if orders.Decode(&m) != nil || m.Order == nil {
			return nil
		}
		task := m.Order.Task
		if throttles[task] == nil {
			throttles[task] = make(throttle, ordersAtOnce)
		}
		go throttles[task].do(func() {
			_ = tell(rescueMessage{Number: m.Number, Report: r.Do(*m.Order)}) // it fails only if nobody waits
		})
	}
}

// On a slow disk all instances seem silent, and each may have a rescuer sync all the others. Every such call takes a thread, and the
// host would run out of those. So a rescuer does ordersAtOnce of a kind, beside those that have taken orderPatience and may hang.
const ordersAtOnce, orderPatience = 8, 10 * time.Second

// A throttle has a place for each order that may be under way.
type throttle chan struct{}

func (t throttle) do(order func()) {
	t <- struct{}{}
	leave := sync.OnceFunc(func() { <-t })
	defer leave()
	defer time.AfterFunc(orderPatience, leave).Stop()
	order()
}

// rescueFolders is a replica.RescueFolders.
type rescueFolders struct {
	chip hostnet.Chip
	memo func(id int) replica.Memo
}

func (f rescueFolders) Memo(id int) replica.Memo { return f.memo(id) }

func (f rescueFolders) Instance(id int) (replica.Disk, func(), error) {
	dir, err := os.OpenFile(f.chip.Dir(id), readOnly, 0)
	if err != nil {
		return nil, nil, err
	}
	return othersDisk{&disk{dir: dir}}, func() { dir.Close() }, nil
}

func (f rescueFolders) Spare(name string) (replica.Disk, func(), error) {
	// The state folder may have been removed, and is not to be made again.
	if err := os.Mkdir(rescueDir(f.chip), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, nil, err
	}
	d, err := openDisk(filepath.Join(rescueDir(f.chip), name))
	if err != nil {
		return nil, nil, err
	}
	return d, d.close, nil
}

func (f rescueFolders) Spares() (names []string, err error) {
	entries, err := os.ReadDir(rescueDir(f.chip))
	for _, e := range entries {
		names = append(names, e.Name())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (f rescueFolders) RemoveSpare(name string) error {
	return os.RemoveAll(filepath.Join(rescueDir(f.chip), name))
}

func rescueDir(c hostnet.Chip) string { return filepath.Join(c.State, "rescue") }

// readOnly writes no time of access, which would wait for a disk that hangs.
const readOnly = unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOATIME

// othersDisk is the folder of an instance that may be running. Its files can be read and synced.
type othersDisk struct{ *disk }

func (d othersDisk) Open(name string) (replica.File, error) {
	fd, err := unix.Openat(int(d.dir.Fd()), name, readOnly, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: d.Path(name), Err: err}
	}
	return &file{File: os.NewFile(uintptr(fd), d.Path(name))}, nil
}
