package main

import (
	"fmt"
	"os"
	"time"
)

// showProgress keeps a line up to date on a terminal, once the work has taken long enough to need it. It leaves
// the cursor where it is, so that a guest's unfinished line is kept.
func showProgress(what string) (done func()) {
	if !inForeground(os.Stderr) {
		return func() {}
	}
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
				printText(os.Stderr, "\x1b7rookery: %s (%.0f s)\x1b[K\x1b8", what, time.Since(began).Seconds())
			}
		}
	}()
	return func() {
		stop <- struct{}{}
		<-stop
	}
}

// overProgress writes whole lines to stderr while showProgress is at work.
type overProgress struct{}

func (overProgress) Write(line []byte) (int, error) {
	_, err := fmt.Fprintf(os.Stderr, "\x1b[K%s", line)
	return len(line), err
}
