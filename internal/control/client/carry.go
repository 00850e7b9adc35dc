package client

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
)

// carry returns a tree that holds the job's program, if that is a riscv64 file of the host.
// A file of the job's own folders comes first, and so needs no carrying. Where the way to it cannot be followed from here, the kernel finds it.
func (s *session) carry() (image.Hash, error) {
	program := s.job.Args[0]
	if machine, ok := machineOf(program); !ok || machine != elf.EM_RISCV || strings.Contains(program, "/") && s.isInFolder(program) {
		return image.Hash{}, nil
	}
	const maxProgram = 8 << 30
	if info, err := os.Stat(program); err == nil && info.Size() > maxProgram {
		return image.Hash{}, fmt.Errorf("carrying %s in: it is larger than the limit of %d GiB: give its folder with --dir", program, maxProgram>>30)
	}
	file, err := filepath.EvalSymlinks(program)
	if err != nil {
		return image.Hash{}, err
	}
	e, err := s.chip.Files().ForFolders().PutFile(file)
	if err != nil {
		return image.Hash{}, fmt.Errorf("carrying %s in: %w", program, err)
	}
	e.Mtime = 0 // so that the same program is the same tree
	var b image.Builder
	if err := b.Add(filepath.Base(program), e); err != nil {
		return image.Hash{}, err
	}
	return s.chip.Files().ForFolders().PutTree(&b)
}

// machineOf reads the start of a regular file on the host. It is ok if that looks like an ELF file.
func machineOf(name string) (machine elf.Machine, ok bool) {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return 0, false
	}
	f, err := os.Open(name)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	var head [20]byte
	_, _ = io.ReadFull(f, head[:]) // what is missing reads as zeros
	return elf.Machine(binary.LittleEndian.Uint16(head[18:])), string(head[:4]) == elf.ELFMAG
}

// refuse records why the job did not start, with what only the host can know.
func (s *session) refuse(m message.Refused) {
	program := s.start.Args[0]
	s.result.Status, s.pathTaken, s.anchorIsFull = m.Status, m.PathTaken, m.Full
	if !m.Absent || s.start.Emulated != nil || s.start.Carried != (image.Hash{}) || s.isInFolder(program) {
		s.note("%s", m.Reason)
		return
	}
	machine, isELF := machineOf(program)
	_, missing := os.Stat(program)
	switch {
	case isELF:
		s.result.Status = message.CannotExecute
		s.note("%s is not on the chip, and the host's file cannot be carried in: %s", program, describeMachine(machine))
	case missing == nil && strings.Contains(program, "/"):
		s.note("%s; the host's file is not a riscv64 program, so it was not carried in: give its folder with --dir", m.Reason)
	case s.chip.ImageName == "":
		s.note("%s; this chip has no image: make one with `rookery image debian NAME`, and give it with --image", m.Reason)
	default:
		s.note("%s", m.Reason)
	}
}

func describeMachine(machine elf.Machine) string {
	name, known := strings.CutPrefix(machine.String(), "EM_")
	if machine == elf.EM_NONE || !known || strings.Contains(name, "+") {
		return "it is a corrupt ELF file"
	}
	return fmt.Sprintf("it is an ELF file of the wrong architecture (%s); build it for riscv64",
		strings.ReplaceAll(strings.ToLower(name), "_", "-"))
}
