// Command heir says on stderr what it has inherited, raises signals of its own, and names the first that it is told of.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"rookery/internal/control/self"
)

func main() {
	others, all := make(chan os.Signal), make(chan os.Signal, 1)
	if err := self.NotifyOfOthers(others, syscall.SIGIO, syscall.SIGURG, syscall.SIGPROF); err != nil {
		panic(err)
	}
	signal.Notify(all, syscall.SIGIO)
	_ = syscall.Kill(os.Getpid(), syscall.SIGIO)
	<-all
	const standard = 1<<31 - 1
	got := self.Inherited()
	fmt.Fprintf(os.Stderr, "%#x %#x %v\n", got.Ignored&standard, got.Blocked&standard, got.Closed)
	fmt.Fprintln(os.Stderr, <-others)
}
