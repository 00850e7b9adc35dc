package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

var (
	intruderSeed = flag.Uint64("intruder-seed", 1, "what the intruders' choices follow from")
	intrusion    = flag.Duration("intrusion", 10*time.Second, "how long the intruders go on")
)

// An intruder knows one thing of the protocols: that a frame is its length in four bytes, and then its bytes.
// The rest it learns by listening in. It tells no lies of its own making, since instances trust each other.
type intruder struct {
	*rand.Rand
	mutex sync.Mutex
	heard []*overheard
}

// overheard is what one caller sent.
type overheard struct {
	address string
	transcript
}

// relay passes each call on to an address, and keeps what the caller says.
func (in *intruder) relay(t *testing.T, l net.Listener, network, address string) {
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far, err := net.Dial(network, address)
			if err != nil {
				near.Close()
				continue
			}
			call := &overheard{address: address}
			in.mutex.Lock()
			in.heard = append(in.heard, call)
			in.mutex.Unlock()
			go func() { io.Copy(far, io.TeeReader(near, call)); far.Close() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
}

func framed(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func framesOf(stream []byte) (frames [][]byte) {
	for len(stream) >= 4 && len(stream)-4 >= int(binary.LittleEndian.Uint32(stream)) {
		end := 4 + int(binary.LittleEndian.Uint32(stream))
		frames, stream = append(frames, stream[4:end]), stream[end:]
	}
	return frames
}

func (in *intruder) noise() []byte {
	noise := make([]byte, in.IntN(1<<in.IntN(18)))
	for i := range noise {
		noise[i] = byte(in.Uint32())
	}
	return noise
}

// spoil makes something to send out of what a real caller sent.
func (in *intruder) spoil(stream []byte) []byte {
	frames := framesOf(stream)
	if len(frames) == 0 {
		frames = [][]byte{stream}
	}
	hello, some := framed(frames[0]), func() []byte { return frames[in.IntN(len(frames))] }
	many := func(frame func() []byte) []byte {
		for range 200 {
			hello = append(hello, framed(frame())...)
		}
		return hello
	}
	switch in.IntN(9) {
	case 0:
		return in.noise()
	case 1:
		return stream
	case 2:
		return stream[:in.IntN(len(stream)+1)]
	case 3: // a frame that promises up to 4 GiB
		return append(binary.LittleEndian.AppendUint32(hello[:len(hello)*in.IntN(2)], in.Uint32()>>in.IntN(10)), in.noise()...)
	case 4:
		return many(in.noise)
	case 5:
		return many(some)
	case 6:
		return many(func() []byte { frame := some(); return frame[:in.IntN(len(frame)+1)] })
	case 7:
		return many(func() []byte { return append(slices.Clone(some()), 1+byte(in.IntN(255))) })
	}
	return append(hello, framed(bytes.Repeat([]byte{byte(in.Uint32())}, 20<<20>>in.IntN(8)))...)
}

// pester calls again and again while `rookery check` tries the chip, and wants every promise kept. It leaves its
// last few calls open, and reads no answer.
func (in *intruder) pester(t *testing.T, chip *rig.Chip, dial func(*overheard) (net.Conn, error)) {
	before := status(t, chip)
	in.mutex.Lock()
	heard := slices.Clone(in.heard)
	in.mutex.Unlock()
	streams, frames := make([][]byte, len(heard)), 0
	for i, call := range heard {
		streams[i] = []byte(call.String())
		frames += len(framesOf(streams[i]))
	}
	checker := begin(t, chip.Binary.Command(within(t, 3+int(*intrusion / *patience)),
		"check", "--state", chip.State, "--duration", intrusion.String(), "--patience", patience.String()))
	var open [32]net.Conn
	calls, sent := 0, 0
	for end := time.Now().Add(*intrusion); time.Now().Before(end) || calls < 100; time.Sleep(5 * time.Millisecond) {
		i := in.IntN(len(heard))
		if in.IntN(2) == 0 { // most calls only ask for the status: favour those that said more
			for range 8 {
				if other := in.IntN(len(heard)); len(streams[other]) > len(streams[i]) {
					i = other
				}
			}
		}
		conn := must(dial(heard[i]))(t)
		conn.SetDeadline(time.Now().Add(time.Second))
		n, _ := conn.Write(in.spoil(streams[i])) // it may well be hung up on
		if old := open[calls%len(open)]; old != nil {
			old.Close()
		}
		open[calls%len(open)], calls, sent = conn, calls+1, sent+n
	}
	for _, conn := range open {
		conn.Close()
	}
	t.Logf("%d calls with %d MiB, made of %d overheard calls with %d frames", calls, sent>>20, len(heard), frames)
	checker.ends(0)
	t.Log(&checker.stdout)
	unharmed(t, chip, before)
}

func socket(chip *rig.Chip, id int) string { return fmt.Sprint(chip.State, "/sockets/", id) }

// overhear listens in on each instance in turn, while another rejoins and two jobs add a line each to /tmp/count.
func (in *intruder) overhear(t *testing.T, chip *rig.Chip, kernels int) {
	for id := range kernels {
		must(0, os.Rename(socket(chip, id), socket(chip, id)+".real"))(t)
		tap := must(net.ListenUnix("unix", &net.UnixAddr{Name: socket(chip, id)}))(t)
		tap.SetUnlinkOnClose(false)
		in.relay(t, tap, "unix", socket(chip, id)+".real")
		for _, fault := range []string{"wipe", "restart"} {
			run(t, on(t, chip, "fault", fault, strconv.Itoa((id+1)%kernels)))
		}
		awaitWhole(t, chip)
		for _, via := range []int{(id + 1) % kernels, id} { // so that the restarted one calls first, and then a client
			run(t, on(t, chip, "exec", "--via", strconv.Itoa(via), "sh", "-c", "for n in 0 1 2; do taskset -c $n cp /bin/ls /tmp; done; echo >>/tmp/count"))
		}
		must(0, os.Rename(socket(chip, id)+".real", socket(chip, id)))(t)
	}
}

// TestIntruderOnEverySocket sends instances garbage, and what their peers and clients have sent before: whole, cut short,
// lengthened and out of order. No instance may crash, no promise be broken, and no job be run again.
func TestIntruderOnEverySocket(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip, in := up(t, kernels), &intruder{Rand: rand.New(rand.NewPCG(*intruderSeed, 0))}
	if mode := must(os.Stat(chip.State + "/sockets"))(t).Mode(); mode.Perm() != 0o700 {
		t.Errorf("the sockets are in a folder of mode %v", mode)
	}
	in.overhear(t, chip, kernels)
	in.pester(t, chip, func(call *overheard) (net.Conn, error) {
		if in.IntN(4) == 0 {
			return net.Dial("unix", socket(chip, in.IntN(kernels)))
		}
		return net.Dial("unix", call.address[:len(call.address)-len(".real")])
	})
	expect(t, "the jobs' count", run(t, on(t, chip, "exec", "cat", "/tmp/count")), strings.Repeat("\n", 2*kernels))
}

// TestIntruderWithoutTheKey does the like to the ports of hosts, in the clear and inside TLS.
func TestIntruderWithoutTheKey(t *testing.T) {
	t.Parallel()
	root, in := t.TempDir(), &intruder{Rand: rand.New(rand.NewPCG(*intruderSeed, 1))}
	file, addresses := "[[cores]]\ntype = 'a'\ncount = 3\n", []string{freeAddress(t), freeAddress(t), freeAddress(t)}
	for i, address := range addresses {
		file += hostEntry(i, address)
	}
	must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	must(0, os.WriteFile(root+"/chip.toml.key", bytes.Repeat([]byte{7}, 32), 0o600))(t)
	var hosts []*session
	for i := range addresses {
		host := &rig.Chip{Binary: rookery(t), State: fmt.Sprint(root, "/", i)}
		hosts = append(hosts, begin(t, on(t, host, "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--durability", "crash")))
	}
	hosts[0].awaitSaid("ready")
	chip := &rig.Chip{Binary: rookery(t), State: root + "/0"}

	// The chip's certificate is no secret: a host shows it to all who call.
	var stolen [][]byte
	_, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	own := [][]byte{must(x509.CreateCertificate(nil, template, template, private.Public(), private))(t)}
	disguised := func(conn net.Conn, certificate [][]byte) *tls.Conn {
		conn.SetDeadline(time.Now().Add(*patience))
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: certificate, PrivateKey: private}, nil
		}})
	}
	for _, certificate := range []*[][]byte{new([][]byte), &own, &stolen} {
		conn := disguised(must(net.Dial("tcp", addresses[1]))(t), *certificate)
		conn.Write(framed([]byte("{}"))) // one who had the key would be told that this names no build
		if answer, _ := io.ReadAll(conn); len(answer) > 0 {
			t.Errorf("a caller without the key was told %q", answer)
		}
		stolen = [][]byte{conn.ConnectionState().PeerCertificates[0].Raw}
		conn.Close()
	}

	for _, address := range addresses {
		tap := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		in.relay(t, tap, "tcp", address)
		conn := disguised(must(net.Dial("tcp", tap.Addr().String()))(t), stolen)
		conn.Write(framed([]byte("{}")))
		io.ReadAll(conn)
		conn.Close()
	}
	in.pester(t, chip, func(call *overheard) (net.Conn, error) {
		conn, err := net.Dial("tcp", call.address)
		if err == nil && in.IntN(2) == 0 {
			conn = disguised(conn, [][][]byte{nil, own, stolen}[in.IntN(3)])
		}
		return conn, err
	})
	run(t, on(t, chip, "down"))
	for _, host := range hosts {
		host.ends(0)
	}
}
