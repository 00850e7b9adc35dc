// Lend makes each call of package guest/rookery, and prints what came of it.
package main

import (
	"fmt"
	"log"
	"syscall"

	"rookery/guest/rookery"
)

func main() {
	root, err := syscall.Open("/tmp/lent", syscall.O_RDWR|syscall.O_CREAT, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	loan, err := rookery.CapDerive(root, rookery.Read|rookery.Map)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(rookery.CapRights(root))
	fmt.Println(rookery.CapRights(loan))
	fmt.Println(rookery.CapRevoke(root))
	fmt.Println(rookery.CapRights(loan))
}
