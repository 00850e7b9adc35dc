package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"rookery/internal/progress"
)

// showProgress keeps a line up to date on a terminal, once the work has taken long enough to need it. It leaves
// the cursor where it is, so that a guest's unfinished line is kept.
func showProgress(what string) (done func()) {
	if !inForeground(os.Stderr) {
		return func() {}
	}
	progress.Say("")
	stop := make(chan struct{})
	go func() {
		began := time.Now()
		for shown := false; ; shown = true {
			select {
			case <-stop:
				if shown {
					fmt.Fprint(os.Stderr, "\x1b[K")
				}
				stop <- struct{}{}
				return
			case <-time.After(500 * time.Millisecond):
				text := strings.TrimSuffix(what+": "+progress.Report(), ": ")
				// It is cut off at the edge, and does not wrap.
				printText(os.Stderr, "\x1b7\x1b[?7lrookery: %s (%.0f s)\x1b[K\x1b[?7h\x1b8", text, time.Since(began).Seconds())
			}
		}
	}()
	return func() {
		stop <- struct{}{}
		<-stop
	}
}

// textLines takes one whole line in each write, and escapes the control characters in it.
type textLines struct {
	to           io.Writer
	overProgress bool // showProgress is at work
}

func (l textLines) Write(line []byte) (int, error) {
	text := sprintText("%s\n", strings.TrimSuffix(string(line), "\n"))
	if l.overProgress {
		text = "\x1b[K" + text
	}
	_, err := io.WriteString(l.to, text)
	return len(line), err
}
