package hostnet

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// On several hosts the date is the median of the clocks of those that answer, and the earlier one where two
// are in the middle. Each host's exchange reads the others' clocks, works that out, and tells its instances.
//
// Invariant: the date is never later than the clocks of two hosts. So no one host can move it forward, which is
// the direction that would leave a mark. The exception is a host that can run the chip without any other.

const (
	// Each other host's clock is read once in soundEvery, or less often where that would be more than
	// one reading in soundGap. A host that does not know the date tries every soundAgain.
	soundEvery = time.Second
	soundGap   = 20 * time.Millisecond
	soundAgain = 200 * time.Millisecond
	// ClockTolerance is how far a clock may be from the date before people are told.
	ClockTolerance = time.Second
)

// clocks is what a host knows of all hosts' clocks, each as how far it is ahead of this host's uptime.
type clocks struct {
	here int
	// selfSufficient says that this host's instances need no others.
	selfSufficient bool

	mu     sync.Mutex
	ahead  map[int]int64 // by host, for those that answer
	silent []int         // the hosts that have ever failed to
	date   Offset        // ahead of uptime
	// doubted says that the date is one host's word against another's.
	doubted bool
	told    time.Duration // how far ahead people were last told that this host's clock is
}

// heard takes a reading of a host's clock that was made between two uptimes. An estimate that fits it stands,
// so a slow answer changes nothing. Otherwise the estimate moves as little as it must.
func (c *clocks) heard(host int, reading, asked, answered int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least, most := reading-answered, reading-asked
	estimate, known := c.ahead[host]
	if !known {
		estimate = least
	}
	c.ahead[host] = max(least, min(estimate, most))
	if len(c.ahead) > 1 {
		all := slices.Sorted(maps.Values(c.ahead))
		c.date.Set(all[(len(all)-1)/2])
		c.doubted = len(all) == 2 && time.Duration(all[1]-all[0]) > ClockTolerance
	}
}

// lost forgets a host that does not answer. With no other left, the date runs on from what it was.
func (c *clocks) lost(host int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.silent, host) {
		c.silent = append(c.silent, host)
	}
	if delete(c.ahead, host); !c.date.Known && c.selfSufficient {
		c.date.Set(c.ahead[c.here])
	}
}

// census returns the hosts that have been asked for their clocks, and those of them that answer.
func (c *clocks) census() (tried, heard map[int]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	tried, heard = map[int]bool{}, map[int]bool{}
	for _, host := range c.silent {
		tried[host] = true
	}
	for host := range c.ahead {
		tried[host], heard[host] = true, true
	}
	return tried, heard
}

// A ToldDate is what an exchange tells its instances.
type ToldDate struct {
	AheadOfUptime int64
	Doubted       bool
}

// dateNotice is notice, once the instances may have it.
func (x *exchange) dateNotice() parcel {
	notice := x.clocks.notice()
	if notice == nil || !x.mayTellDate() {
		return nil
	}
	return notice
}

// notice is the parcel that tells an instance the date, or nil while that is not known.
func (c *clocks) notice() parcel {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.date.Known {
		return nil
	}
	frame, _ := binary.Append(AppendAddress(nil, Everyone, Everyone, replica.Urgent), binary.LittleEndian, ToldDate{c.date.Ahead, c.doubted}) // it fails only for other types
	return AppendFrame(nil, frame)
}

// warn logs when this host's clock has gone wrong, and when it is right again.
func (c *clocks) warn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	off := time.Duration(c.ahead[c.here] - c.date.Ahead)
	switch wrong := off.Abs() > ClockTolerance; {
	case !c.date.Known:
	case wrong && (off-c.told).Abs() > ClockTolerance:
		c.told = off
		log.Printf("this host's clock is %s the chip's, which follows the other hosts: set it right", AheadOrBehind(off))
	case !wrong && c.told != 0:
		c.told = 0
		log.Print("this host's clock agrees with the chip's again")
	}
}

// AheadOrBehind words the distance of one clock from another, whose name is to follow.
func AheadOrBehind(d time.Duration) string {
	size := d.Abs().Round(time.Second / 10).String()
	if d < 0 {
		return size + " behind"
	}
	return size + " ahead of"
}

// keepDate starts what keeps the instances told of the date, until ctx is done.
func (x *exchange) keepDate(ctx context.Context, chip Chip) {
	local := 0
	for id := range chip.Size() {
		if chip.IsLocal(id) {
			local++
		}
	}
	replicated := len(chip.Layout().Seats(0)) > 1
	x.clocks = &clocks{here: x.here, ahead: map[int]int64{}, selfSufficient: 2*local > chip.Kernels || !replicated}
	if len(chip.Hosts) < 2 {
		x.reload(ctx)
		return
	}
	x.readOwnClock()
	x.reload(ctx)
	go func() {
		for wait.Sleep(ctx, soundEvery) {
			x.readOwnClock()
			x.tellDate()
			x.clocks.warn()
		}
	}()
}

func (x *exchange) readOwnClock() {
	asked := rawio.Uptime()
	reading := x.chip().Clock().UnixNano()
	x.clocks.heard(x.here, reading, asked, rawio.Uptime())
}

func (x *exchange) tellDate() {
	notice := x.dateNotice()
	for _, d := range x.doors {
		if notice != nil && d.open.Load() > 0 {
			d.lanes[replica.Urgent].Put(notice)
		}
	}
}

// sound reads another host's clock again and again. The first readings after a connection are told at once.
func (x *exchange) sound(ctx context.Context, host int, every time.Duration) {
	for again := every; x.awaitConcern(ctx, host); wait.Sleep(ctx, again) {
		var conn net.Conn
		connect := func() (err error) {
			conn, err = x.chip().callVia(ctx, direct, host, request{Clock: true})
			return err
		}
		read := func() error { return x.readClock(conn, host, deadAfter) }
		if x.expect(ctx, host, connect) == nil {
			for first := true; x.expect(ctx, host, read) == nil; first = false {
				if first {
					x.tellDate()
				}
				if t := time.Now(); !wait.Sleep(ctx, every-t.Sub(t.Truncate(every))) { // all readings share a wake-up
					break
				}
			}
			conn.Close()
		}
		if via, _ := x.links[host].way(); via == direct {
			untold := x.dateNotice() == nil
			if x.clocks.lost(host); untold {
				x.tellDate()
			}
		}
		if again = every; x.dateNotice() == nil {
			again = soundAgain
		}
	}
}

func (x *exchange) readClock(conn net.Conn, host int, patience time.Duration) error {
	var reading [16]byte
	asked := rawio.Uptime()
	_ = conn.SetDeadline(time.Now().Add(patience)) // it fails only if the write will
	_, err := conn.Write(reading[:1])
	if err == nil {
		_, err = io.ReadFull(conn, reading[:])
	}
	if err == nil {
		answered := rawio.Uptime()
		if steady := int64(binary.LittleEndian.Uint64(reading[8:])); steady != 0 {
			x.chip().RaiseSteady(steady - answered)
		}
		x.clocks.heard(host, int64(binary.LittleEndian.Uint64(reading[:])), asked, answered)
	}
	return err
}

// serveClock answers each byte with a reading of this host's clock, and one of its monotonic time or zero.
func (c Chip) serveClock(conn net.Conn) {
	for buf := make([]byte, 16); ; {
		if _, err := conn.Read(buf[:1]); err != nil {
			return
		}
		steady, known := c.Steady()
		if known {
			steady += rawio.Uptime()
		}
		binary.LittleEndian.PutUint64(buf, uint64(c.Clock().UnixNano()))
		binary.LittleEndian.PutUint64(buf[8:], uint64(steady))
		if _, err := conn.Write(buf); err != nil {
			return
		}
	}
}
