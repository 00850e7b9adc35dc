// Netuser uses the network in the way that its first argument names.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func number(arg int) int64 { return must(strconv.ParseInt(os.Args[arg], 10, 64)) }
func dial() *net.TCPConn   { return must(net.Dial("tcp", os.Args[2])).(*net.TCPConn) }

// noise is the same endless stream each time.
func noise() io.Reader { return rand.NewChaCha8([32]byte{}) }

// A checker dies unless it is written noise.
type checker struct{ want io.Reader }

func (c checker) Write(got []byte) (int, error) {
	want := make([]byte, len(got))
	if must(c.want.Read(want)); !bytes.Equal(got, want) {
		log.Fatal("wrong bytes")
	}
	return len(got), nil
}

func cause(err error) any {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	} else if dns, ok := errors.AsType[*net.DNSError](err); ok {
		return dns.Err
	}
	return err
}

var modes = map[string]func(){
	// dial ADDRESS... prints what comes of reading from each.
	"dial": func() {
		for _, address := range os.Args[2:] {
			var said []byte
			conn, err := net.Dial("tcp", address)
			if err == nil {
				said, err = io.ReadAll(conn)
			}
			fmt.Printf("%q %v\n", said, cause(err))
		}
	},
	// echo ADDRESS CONNECTIONS BYTES wants back all that it sends, after a half-close.
	"echo": func() {
		var open, all sync.WaitGroup
		open.Add(int(number(3)))
		for range number(3) {
			all.Go(func() {
				conn := dial()
				open.Done()
				open.Wait()
				go func() {
					must(io.CopyN(conn, noise(), number(4)))
					must(0, conn.CloseWrite())
				}()
				if got := must(io.Copy(checker{noise()}, conn)); got != number(4) {
					log.Fatalf("%d bytes came back", got)
				}
			})
		}
		all.Wait()
	},
	// talk ADDRESS has noise echoed until stdin has a byte. It connects again after an error.
	"talk": func() {
		stop := make(chan bool, 1)
		go func() { stop <- must(os.Stdin.Read(make([]byte, 1))) > 0 }()
		for len(stop) == 0 {
			conn, out, in := dial(), noise(), checker{noise()}
			var err error
			for round := 0; err == nil && len(stop) == 0; round++ {
				if _, err = io.CopyN(conn, out, 20000); err == nil {
					_, err = io.CopyN(in, conn, 20000)
				}
				if time.Sleep(time.Millisecond); round == 0 {
					fmt.Println("talking")
				}
			}
			fmt.Println(cause(err))
			conn.Close()
		}
	},
	// send ADDRESS BYTES exits as soon as it has written.
	"send": func() { must(io.CopyN(dial(), noise(), number(3))) },
	// flood ADDRESS reads nothing, and writes until it is held up. It prints how much, and then what ends the wait.
	"flood": func() {
		conn, block, total := dial(), make([]byte, 1<<20), 0
		for count := 0; total == 0 || count > 0 && total < 1<<28; total += count {
			must(0, conn.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
			count, _ = conn.Write(block)
		}
		fmt.Println(total)
		must(0, conn.SetWriteDeadline(time.Time{}))
		_, err := io.Copy(conn, noise())
		fmt.Println(cause(err))
	},
	// serve ADDRESS echoes.
	"serve": func() {
		l := must(net.Listen("tcp", os.Args[2]))
		for fmt.Println("listening"); ; {
			conn := must(l.Accept())
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	},
	// ping ADDRESS COUNT prints the median microseconds of a round trip.
	"ping": func() {
		conn, b, times := dial(), make([]byte, 100), make([]time.Duration, number(3))
		for i := range times {
			began := time.Now()
			must(conn.Write(b))
			must(io.ReadFull(conn, b))
			times[i] = time.Since(began)
		}
		slices.Sort(times)
		fmt.Println(times[len(times)/2].Microseconds())
	},
	// pour ADDRESS BYTES writes, then reads to the end, and prints the megabytes a second.
	"pour": func() {
		conn, block, began, total := dial(), make([]byte, 256<<10), time.Now(), 0
		for total < int(number(3)) {
			total += must(conn.Write(block))
		}
		must(0, conn.CloseWrite())
		for count := 1; count > 0; total += count {
			count, _ = conn.Read(block)
		}
		fmt.Println(int64(total) / time.Since(began).Microseconds())
	},
}

func main() { modes[os.Args[1]]() }
