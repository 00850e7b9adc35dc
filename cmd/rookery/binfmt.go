package main

import "golang.org/x/sys/unix"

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
