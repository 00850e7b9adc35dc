package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func init() { commands = append(commands, binfmtCommand) }

func binfmtCommand() *cobra.Command {
	// A 64-bit ELF file for RISC-V, of any ABI, that is a program or is position-independent.
	const (
		magic = `\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\xf3\x00`
		mask  = `\xff\xff\xff\xff\xff\xff\xff\x00\xff\xff\xff\xff\xff\xff\xff\xff\xfe\xff\xff\xff`
	)
	return &cobra.Command{
		Use:   "binfmt",
		Short: "Print the rule by which Linux starts riscv64 programs with this one",
		Example: `  rookery binfmt | sudo tee /proc/sys/fs/binfmt_misc/register
  rookery binfmt | sudo tee /etc/binfmt.d/rookery.conf`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			self, err := os.Executable()
			if err != nil {
				return err
			} else if strings.ContainsAny(self, ":\n") {
				return fmt.Errorf("a rule cannot name %q: move the program to a path with no colon", self)
			}
			// P keeps argv[0], and F has the rule work in a chroot that lacks this program.
			_, err = fmt.Printf(":rookery-riscv64:M::%s:%s:%s:PF\n", magic, mask, self)
			return err
		},
	}
}

// binfmtArguments returns the emulator's arguments, if Linux says that it has started this process as an interpreter of binfmt_misc.
// It does for the flags P and O. With neither, the arguments are those that a user would type.
func binfmtArguments(argv []string) (args []string, is bool) {
	const atExecFD, atFlags, preserveArgv0 = 2, 8, 1
	aux, _ := unix.Auxv() // which is missing only in a library
	for _, entry := range aux {
		switch key, value := entry[0], entry[1]; {
		case key == atFlags && value&preserveArgv0 != 0 && len(argv) > 2:
			args, is = append([]string{"-0", argv[2], "--", argv[1]}, argv[3:]...), true
		case key == atExecFD:
			unix.Close(int(value)) // or else the program would inherit a descriptor of itself
			is = true
		}
	}
	if is && args == nil {
		args = append([]string{"--"}, argv[1:]...)
	}
	return args, is
}
