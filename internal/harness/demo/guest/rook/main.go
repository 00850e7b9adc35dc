// Command rook is what the demo builds on the chip. It passes a picture through many packages of the
// standard library, each of which was just compiled there, and prints it if it comes out whole.
package main

import (
	"bytes"
	"compress/lzw"
	"container/heap"
	"container/list"
	"container/ring"
	"encoding/ascii85"
	"encoding/base32"
	"encoding/csv"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"hash/adler32"
	"hash/crc64"
	"hash/fnv"
	"html"
	"io"
	"log"
	"mime/quotedprintable"
	"os"
	"regexp"
	"runtime"
	"sort"
	"strings"
	"text/scanner"
	"text/tabwriter"
	"unicode/utf16"
)

const picture = `
      ,--.
     ( o  >===     Compiled and linked on the chip,
     /    \        and now running on it.
    / /|   |
   /_/ |__/
  //    ||
        ^^
`

// A coding turns text into something else and back.
type coding struct {
	writer func(io.Writer) io.WriteCloser
	reader func(io.Reader) io.Reader
}

var codings = []coding{
	{
		func(w io.Writer) io.WriteCloser { return lzw.NewWriter(w, lzw.LSB, 8) },
		func(r io.Reader) io.Reader { return lzw.NewReader(r, lzw.LSB, 8) },
	},
	{ascii85.NewEncoder, ascii85.NewDecoder},
	{
		func(w io.Writer) io.WriteCloser { return base32.NewEncoder(base32.StdEncoding, w) },
		func(r io.Reader) io.Reader { return base32.NewDecoder(base32.StdEncoding, r) },
	},
	{
		func(w io.Writer) io.WriteCloser { return quotedprintable.NewWriter(w) },
		func(r io.Reader) io.Reader { return quotedprintable.NewReader(r) },
	},
}

func main() {
	text := shuffleAndSort(throughText(throughCodings(picture)))
	if text != picture {
		log.Fatalf("the picture came back as\n%s", text)
	}
	fmt.Print(text, "\n")
	sum := fnv.New32a()
	sum.Write([]byte(text))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "  machine\t%s/%s with %d CPUs\n", runtime.GOOS, runtime.GOARCH, runtime.NumCPU())
	fmt.Fprintf(table, "  checksums\t%s %08x %016x\n", hex.EncodeToString(sum.Sum(nil)),
		adler32.Checksum([]byte(text)), crc64.Checksum([]byte(text), crc64.MakeTable(crc64.ISO)))
	check(table.Flush())
}

func throughCodings(text string) string {
	data := []byte(text)
	for _, c := range codings {
		var buf bytes.Buffer
		w := c.writer(&buf)
		_, err := w.Write(data)
		check(err)
		check(w.Close())
		data = buf.Bytes()
	}
	block, _ := pem.Decode(pem.EncodeToMemory(&pem.Block{Type: "ROOK", Bytes: data}))
	var r io.Reader = bytes.NewReader(block.Bytes)
	for i := range codings {
		r = codings[len(codings)-1-i].reader(r)
	}
	data, err := io.ReadAll(r)
	check(err)
	return string(data)
}

func throughText(text string) string {
	var buf bytes.Buffer
	check(csv.NewWriter(&buf).WriteAll([][]string{{html.EscapeString(text)}}))
	record, err := csv.NewReader(&buf).Read()
	check(err)
	var s scanner.Scanner
	s.Init(strings.NewReader(html.UnescapeString(record[0])))
	var runes []rune
	for s.Peek() != scanner.EOF {
		runes = append(runes, s.Next())
	}
	return string(utf16.Decode(utf16.Encode(runes)))
}

type lines struct{ sort.StringSlice }

func (l *lines) Push(x any) { l.StringSlice = append(l.StringSlice, x.(string)) }

func (l *lines) Pop() any {
	last := l.StringSlice[l.Len()-1]
	l.StringSlice = l.StringSlice[:l.Len()-1]
	return last
}

// shuffleAndSort numbers the lines, mixes them up and puts them back in order.
func shuffleAndSort(text string) string {
	mixed := list.New()
	for i, line := range strings.SplitAfter(text, "\n") {
		mixed.PushFront(fmt.Sprintf("%02d:%s", i, line))
	}
	circle := ring.New(mixed.Len())
	for e := mixed.Front(); e != nil; e, circle = e.Next(), circle.Next() {
		circle.Value = e.Value
	}
	sorted := new(lines)
	circle.Move(3).Do(func(line any) { heap.Push(sorted, line) })
	var out strings.Builder
	for number := regexp.MustCompile(`^\d+:`); sorted.Len() > 0; {
		out.WriteString(number.ReplaceAllString(heap.Pop(sorted).(string), ""))
	}
	return out.String()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
