package rig

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
)

// WriteOtherVersion copies a rookery binary, and changes one byte of its build id and one of the source that it embeds.
func WriteOtherVersion(binary, path string) error {
	program, err := os.ReadFile(binary)
	if err != nil {
		return err
	}
	// The second is written so that neither this file's text nor its constants match it.
	for _, before := range []string{"\x04\x00\x00\x00Go\x00\x00", fmt.Sprintf("// Package %s names ", "release")} {
		at := bytes.Index(program, []byte(before))
		if at < 0 {
			return fmt.Errorf("%s has no %q", binary, before)
		}
		program[at+len(before)] ^= 1
	}
	// A child writes it, since another child could inherit this process's descriptor, and keep the file busy.
	write := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, path)
	write.Stdin = bytes.NewReader(program)
	_, err = Output(write)
	return err
}
