// Package utilities has the programs of a chip with no image: the few that tests of all kinds start, to see that a process
// can be started. They take hardly any options. They are assembled here, so that Rookery needs no compiler for riscv64 and carries no binary.
package utilities

import "rookery/internal/abi"

// An Account is a user or a group.
type Account struct {
	Name string
	ID   int32
}

// All returns each as an ELF file, by its name. id knows the names of just these users and groups.
func All(users, groups []Account) map[string][]byte {
	return map[string][]byte{
		"true":     assemble(func(p *program) { p.exit(0) }),
		"false":    assemble(func(p *program) { p.exit(1) }),
		"pwd":      assemble(pwd),
		"echo":     assemble(echo),
		"cat":      assemble(cat),
		"sleep":    assemble(sleep),
		"uname":    assemble(uname),
		"hostname": assemble(hostname),
		"id":       assemble(func(p *program) { id(p, users, groups) }),
	}
}

// The numbers of the calls.
const (
	sysGetcwd    = 17
	sysOpenat    = 56
	sysClose     = 57
	sysRead      = 63
	sysWrite     = 64
	sysExit      = 94
	sysNanosleep = 101
	sysUname     = 160
	sysGetuid    = 174
	sysGetgid    = 176
	sysMmap      = 222
)

// The registers that keep their meanings. The buffer is below the arguments, on the stack.
const (
	argument = s0 // where the pointer to the current one is
	buffer   = s1
	from     = s2 // what write is to write
	length   = s3
	file     = s4

	bufferSize = 64 << 10
)

func begin(p *program) {
	p.addi(argument, sp, 8)
	p.set(t0, bufferSize)
	p.sub(sp, sp, t0)
	p.addi(buffer, sp, 0)
}

// end adds what the programs share: "write" is a subroutine, and "done" and "failed" exit.
func end(p *program, name string) {
	p.label("done")
	p.exit(0)

	p.label("write")
	p.branch(ifEqual, length, zero, "written")
	p.set(a0, 1)
	p.addi(a1, from, 0)
	p.addi(a2, length, 0)
	p.call(sysWrite)
	p.branch(ifLess, a0, zero, "failed")
	p.add(from, from, a0)
	p.sub(length, length, a0)
	p.jump(zero, "write")
	p.label("written")
	p.ret()

	p.label("failed")
	complaint := name + " failed. With no image it is a minimal one, which lacks most options\n"
	p.addi(t1, buffer, 0)
	putText(p, complaint)
	p.set(a0, 2)
	p.addi(a1, buffer, 0)
	p.set(a2, int32(len(complaint)))
	p.call(sysWrite)
	p.exit(1)
}

// putText stores it at t1, and moves that on.
func putText(p *program, text string) {
	for i := range len(text) {
		p.set(t0, int32(text[i]))
		p.storeByte(t0, t1, int32(i))
	}
	p.addi(t1, t1, int32(len(text)))
}

// nextArgument loads it into a register, which is zero after the last.
func nextArgument(p *program, into register) {
	p.addi(argument, argument, 8)
	p.load(into, argument, 0)
}

func pwd(p *program) {
	begin(p)
	p.addi(a0, buffer, 0)
	p.set(a1, bufferSize)
	p.call(sysGetcwd)
	p.branch(ifLess, a0, zero, "failed")
	p.add(t1, buffer, a0)
	p.addi(from, buffer, 0)
	endLine(p)
	end(p, "pwd")
}

// echo writes the arguments where they lie, one after another, with the zero at the end of each replaced.
func echo(p *program) {
	begin(p)
	nextArgument(p, from)
	p.addi(t1, from, 0)
	p.branch(ifUnequal, from, zero, "scan")
	p.addi(from, buffer, 0)
	p.addi(t1, buffer, 1)
	p.jump(zero, "last")

	p.label("scan")
	p.loadByte(t0, t1, 0)
	p.addi(t1, t1, 1)
	p.branch(ifUnequal, t0, zero, "scan")
	p.set(t0, ' ')
	p.storeByte(t0, t1, -1)
	nextArgument(p, t0)
	p.branch(ifUnequal, t0, zero, "scan")

	p.label("last")
	endLine(p)
	end(p, "echo")
}

func cat(p *program) {
	begin(p)
	p.set(file, 0)
	p.load(t0, argument, 8)
	p.branch(ifEqual, t0, zero, "copy")

	p.label("next")
	nextArgument(p, a1)
	p.branch(ifEqual, a1, zero, "done")
	p.set(a0, abi.AT_FDCWD)
	p.set(a2, abi.O_RDONLY)
	p.call(sysOpenat)
	p.branch(ifLess, a0, zero, "failed")
	p.addi(file, a0, 0)

	p.label("copy")
	p.addi(a0, file, 0)
	p.addi(a1, buffer, 0)
	p.set(a2, bufferSize)
	p.call(sysRead)
	p.branch(ifLess, a0, zero, "failed")
	p.branch(ifEqual, a0, zero, "copied")
	p.addi(from, buffer, 0)
	p.addi(length, a0, 0)
	p.jump(ra, "write")
	p.jump(zero, "copy")

	p.label("copied")
	p.addi(a0, file, 0)
	p.call(sysClose)
	p.jump(zero, "next")
	end(p, "cat")
}

// sleep takes a decimal number of seconds, or anything that begins with the i of "infinity".
func sleep(p *program) {
	const seconds, fraction, worth, ten = a0, a1, a2, s4 // worth is the nanoseconds in the last digit after the point
	begin(p)
	nextArgument(p, t1)
	p.branch(ifEqual, t1, zero, "failed")
	p.set(ten, 10)
	p.set(fraction, 0)
	p.set(seconds, 1<<30)
	p.loadByte(t0, t1, 0)
	p.addi(t0, t0, -'i')
	p.branch(ifEqual, t0, zero, "sleep")
	p.set(seconds, 0)
	p.set(worth, 0)

	p.label("next")
	p.loadByte(t0, t1, 0)
	p.addi(t1, t1, 1)
	p.branch(ifEqual, t0, zero, "sleep")
	p.addi(t0, t0, -'.')
	p.branch(ifUnequal, t0, zero, "digit")
	p.set(worth, 1e9)
	p.jump(zero, "next")

	p.label("digit")
	p.addi(t0, t0, '.'-'0')
	p.branch(ifNotBelow, t0, ten, "failed")
	p.branch(ifUnequal, worth, zero, "after the point")
	p.mul(seconds, seconds, ten)
	p.add(seconds, seconds, t0)
	p.jump(zero, "next")

	p.label("after the point")
	p.div(worth, worth, ten)
	p.mul(t0, t0, worth)
	p.add(fraction, fraction, t0)
	p.branch(ifUnequal, worth, zero, "next")

	p.label("sleep")
	p.store(seconds, buffer, 0)
	p.store(fraction, buffer, 8)
	p.addi(a0, buffer, 0)
	p.set(a1, 0)
	p.call(sysNanosleep)
	end(p, "sleep")
}

// fieldSize is that of each string in a struct utsname.
const fieldSize = 65

// uname takes -a, or one of -s, -n, -r, -v and -m, which is the order of the fields.
func uname(p *program) {
	const option, source = s4, a1
	begin(p)
	p.addi(a0, buffer, 0)
	p.call(sysUname)
	p.set(option, 's')
	nextArgument(p, t1)
	p.branch(ifEqual, t1, zero, "fields")
	p.loadByte(option, t1, 1)
	p.loadByte(t0, t1, 2)
	nextArgument(p, t1)
	p.add(t0, t0, t1)
	p.branch(ifUnequal, t0, zero, "failed") // there is more than one letter

	p.label("fields")
	p.addi(from, buffer, 6*fieldSize)
	p.addi(t1, from, 0)
	for i, letter := range "snrvm" {
		copying, passed := "copy "+string(letter), "passed "+string(letter)
		p.addi(source, buffer, int32(i*fieldSize))
		p.set(t0, 'a')
		p.branch(ifEqual, t0, option, copying)
		p.set(t0, letter)
		p.branch(ifUnequal, t0, option, passed)
		p.label(copying)
		p.loadByte(t0, source, 0)
		p.storeByte(t0, t1, 0)
		p.addi(source, source, 1)
		p.addi(t1, t1, 1)
		p.branch(ifUnequal, t0, zero, copying)
		p.set(t0, ' ')
		p.storeByte(t0, t1, -1)
		p.label(passed)
	}
	p.branch(ifEqual, t1, from, "failed")
	endLine(p)
	end(p, "uname")
}

func hostname(p *program) {
	begin(p)
	nextArgument(p, t0)
	p.branch(ifUnequal, t0, zero, "failed")
	p.addi(a0, buffer, 0)
	p.call(sysUname)
	p.addi(from, buffer, fieldSize)
	p.addi(t1, from, 0)
	p.label("scan")
	p.loadByte(t0, t1, 0)
	p.addi(t1, t1, 1)
	p.branch(ifUnequal, t0, zero, "scan")
	endLine(p)
	end(p, "hostname")
}

// id shows the user and the group, or with -u or -g the number of one. They are the real ones.
func id(p *program, users, groups []Account) {
	const option = s4
	begin(p)
	p.addi(from, buffer, 0)
	nextArgument(p, t1)
	p.branch(ifEqual, t1, zero, "both")
	p.loadByte(option, t1, 1)
	p.loadByte(t0, t1, 2)
	nextArgument(p, t1)
	p.add(t0, t0, t1)
	p.branch(ifUnequal, t0, zero, "failed")
	p.addi(t1, buffer, 0)
	p.call(sysGetuid)
	p.set(t0, 'u')
	p.branch(ifEqual, t0, option, "one")
	p.call(sysGetgid)
	p.set(t0, 'g')
	p.branch(ifUnequal, t0, option, "failed")
	p.label("one")
	putNumber(p, "the one")
	p.jump(zero, "last")

	p.label("both")
	p.addi(t1, buffer, 0)
	putAccount(p, "uid=", sysGetuid, users)
	putAccount(p, " gid=", sysGetgid, groups)
	p.label("last")
	p.addi(t1, t1, 1)
	endLine(p)
	end(p, "id")
}

func putAccount(p *program, heading string, call int32, known []Account) {
	putText(p, heading)
	p.call(call)
	putNumber(p, heading)
	for _, account := range known {
		other := heading + account.Name
		p.set(t0, account.ID)
		p.branch(ifUnequal, t0, a0, other)
		putText(p, "("+account.Name+")")
		p.label(other)
	}
}

// putNumber stores a0 in decimal at t1, and moves that on. name keeps its labels apart from others.
func putNumber(p *program, name string) {
	const worth, rest, ten = a1, a2, a7
	grow, digit := name+" grow", name+" digit"
	p.set(ten, 10)
	p.set(worth, 1)
	p.addi(rest, a0, 0)
	p.label(grow)
	p.mul(worth, worth, ten)
	p.branch(ifNotBelow, rest, worth, grow)
	p.div(worth, worth, ten)
	p.label(digit)
	p.div(t0, rest, worth)
	p.addi(t0, t0, '0')
	p.storeByte(t0, t1, 0)
	p.addi(t1, t1, 1)
	p.addi(t0, t0, -'0')
	p.mul(t0, t0, worth)
	p.sub(rest, rest, t0)
	p.div(worth, worth, ten)
	p.branch(ifUnequal, worth, zero, digit)
}

// endLine writes the bytes from "from" up to t1, with a newline in the place of the last.
func endLine(p *program) {
	p.set(t0, '\n')
	p.storeByte(t0, t1, -1)
	p.sub(length, t1, from)
	p.jump(ra, "write")
}
