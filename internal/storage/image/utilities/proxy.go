package utilities

import "rookery/internal/abi"

// The memory of SyscallProxy has a request at ProxyRequestAt, and room for its answer after that.
const (
	ProxyRequestAt = 0x1000_0000
	// ProxyBufferSize is the most that a request, or an answer, can have.
	ProxyBufferSize = 1<<20 + 128<<10
)

// A ProxyCall is one system call of a request.
type ProxyCall struct {
	Number uint64
	Args   [6]uint64
	// OutputAt is the offset, in this struct, of the argument that is to point to the call's output. With none, it is its own offset.
	OutputAt uint64
	// A call that succeeds has OutputSize + OutputPerResult*result bytes of output.
	OutputSize, OutputPerResult uint64
}

// SyscallProxy returns a program that makes the system calls which it reads from stdin. Through it the host can use the files of
// a chip of any release, with any image or none.
//
// A request is its length, the offset of its first ProxyCall, any data that the calls point to, and the calls. The answer is its
// length, and then each call's result and output. All numbers have 64 bits. A request may be sent once the last has been answered.
func SyscallProxy() []byte { return assemble(syscallProxy) }

func syscallProxy(p *program) {
	const (
		requestEnd, call, answerEnd = argument, file, length

		outputAt, outputSize, outputPerResult, callSize = 56, 64, 72, 80
	)
	p.set(buffer, ProxyRequestAt)
	for i, arg := range []int32{ProxyRequestAt, 2 * ProxyBufferSize, abi.PROT_READ | abi.PROT_WRITE, abi.MAP_PRIVATE | abi.MAP_ANONYMOUS | abi.MAP_FIXED, -1, 0} {
		p.set(a0+register(i), arg)
	}
	p.call(sysMmap)
	p.branch(ifUnequal, a0, buffer, "failed")

	p.label("request")
	p.addi(requestEnd, buffer, 0)
	p.label("read")
	p.set(a0, 0)
	p.addi(a1, requestEnd, 0)
	p.set(a2, ProxyRequestAt+ProxyBufferSize)
	p.sub(a2, a2, requestEnd)
	p.call(sysRead)
	p.branch(ifEqual, a0, zero, "done")
	p.branch(ifLess, a0, zero, "failed")
	p.add(requestEnd, requestEnd, a0)
	p.addi(t0, buffer, 8)
	p.branch(ifLess, requestEnd, t0, "read")
	p.load(t0, buffer, 0)
	p.add(t0, t0, buffer)
	p.branch(ifLess, requestEnd, t0, "read")

	p.load(call, buffer, 8)
	p.add(call, call, buffer)
	p.set(from, ProxyRequestAt+ProxyBufferSize)
	p.addi(answerEnd, from, 8)
	p.label("call")
	p.branch(ifNotBelow, call, requestEnd, "answer")
	p.addi(answerEnd, answerEnd, 8)
	p.load(t0, call, outputAt)
	p.add(t0, t0, call)
	p.store(answerEnd, t0, 0)
	p.load(a7, call, 0)
	for i := range int32(6) {
		p.load(a0+register(i), call, 8+8*i)
	}
	p.emit(opSystem, 0, 0, 0, 0, 0)
	p.store(a0, answerEnd, -8)
	p.branch(ifLess, a0, zero, "next")
	p.load(t0, call, outputPerResult)
	p.mul(t0, t0, a0)
	p.add(answerEnd, answerEnd, t0)
	p.load(t0, call, outputSize)
	p.add(answerEnd, answerEnd, t0)
	p.label("next")
	p.addi(call, call, callSize)
	p.jump(zero, "call")

	p.label("answer")
	p.sub(length, answerEnd, from)
	p.store(length, from, 0)
	p.jump(ra, "write")
	p.jump(zero, "request")
	end(p, "rookery-files")
}
