// The maker is a guest that builds as make does: it copies each of its arguments to the next, if that is missing or
// older. It prints its clock, and then the names that it wrote.
package main

import (
	"fmt"
	"log"
	"os"
	"time"
)

func main() {
	fmt.Print(time.Now().UnixNano())
	for i, target := range os.Args[2:] {
		if err := update(os.Args[1+i], target); err != nil {
			log.Fatal(err)
		}
	}
}

func update(source, target string) error {
	from, err := os.Stat(source)
	if err != nil {
		return err
	}
	if to, err := os.Stat(target); err == nil && !from.ModTime().After(to.ModTime()) {
		return nil
	}
	text, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	fmt.Print(" ", target)
	return os.WriteFile(target, text, 0o644)
}
