package insight

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Printable keeps what a guest has named from steering the user's terminal. It escapes, as Go does, each character that has no
// shape of its own, and each byte that is not UTF-8.
func Printable(text string) string {
	var out strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		char := text[:size]
		if !unicode.IsGraphic(r) || !utf8.ValidString(char) {
			char = strings.Trim(strconv.Quote(char), `"`)
		}
		out.WriteString(char)
		text = text[size:]
	}
	return out.String()
}

// Grouped writes a number with commas between its thousands.
func Grouped[N int | uint64](n N) string {
	if n < 1000 {
		return strconv.FormatUint(uint64(n), 10)
	}
	return fmt.Sprintf("%s,%03d", Grouped(n/1000), n%1000)
}

func seconds(s float64) time.Duration {
	d, grain := time.Duration(s*1e9), time.Duration(1)
	for d/grain >= 10000 {
		grain *= 10
	}
	return d.Round(grain)
}

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }
