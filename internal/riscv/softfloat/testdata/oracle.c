// Runs floating-point instructions for TestAgainstQEMU. The argument names the instruction.
// Each request on standard input gets one answer on standard output.
#include <stdint.h>
#include <stdio.h>
#include <string.h>

struct request { uint64_t round, a, b, c; };
struct answer { uint64_t result, flags; };

// The operands are in ft0, ft1 and ft2, and the first is in t0 too. The result ends up in t0.
#define TRY(name, move, code)                                                              \
	if (strcmp(instruction, name) == 0) {                                                  \
		asm volatile("fscsr %2; mv t0, %3;" move " ft0, %3;" move " ft1, %4;" move " ft2, %5;" \
		             code "; mv %0, t0; frflags %1"                                        \
		             : "=r"(out->result), "=r"(out->flags)                                 \
		             : "r"(in->round << 5), "r"(in->a), "r"(in->b), "r"(in->c)             \
		             : "t0", "ft0", "ft1", "ft2");                                         \
		return 1;                                                                          \
	}
#define TO_FLOAT(name, move, operands) TRY(name, move, name " ft0, " operands "; fmv.x.d t0, ft0")
#define TO_INT(name, move, operands) TRY(name, move, name " t0, " operands)

#define FORMAT(f, other, move)                 \
	TO_FLOAT("fadd." f, move, "ft0, ft1")      \
	TO_FLOAT("fsub." f, move, "ft0, ft1")      \
	TO_FLOAT("fmul." f, move, "ft0, ft1")      \
	TO_FLOAT("fdiv." f, move, "ft0, ft1")      \
	TO_FLOAT("fmadd." f, move, "ft0, ft1, ft2") \
	TO_FLOAT("fsqrt." f, move, "ft0")          \
	TO_FLOAT("fmin." f, move, "ft0, ft1")      \
	TO_FLOAT("fmax." f, move, "ft0, ft1")      \
	TO_FLOAT("fcvt." other "." f, move, "ft0") \
	TO_FLOAT("fcvt." f ".l", move, "t0")       \
	TO_FLOAT("fcvt." f ".lu", move, "t0")      \
	TO_INT("feq." f, move, "ft0, ft1")         \
	TO_INT("flt." f, move, "ft0, ft1")         \
	TO_INT("fle." f, move, "ft0, ft1")         \
	TO_INT("fclass." f, move, "ft0")           \
	TO_INT("fcvt.w." f, move, "ft0")           \
	TO_INT("fcvt.wu." f, move, "ft0")          \
	TO_INT("fcvt.l." f, move, "ft0")           \
	TO_INT("fcvt.lu." f, move, "ft0")

static int run(const char *instruction, const struct request *in, struct answer *out) {
	FORMAT("d", "s", "fmv.d.x")
	FORMAT("s", "d", "fmv.w.x")
	return 0;
}

int main(int argc, char **argv) {
	struct request in;
	struct answer out;
	while (fread(&in, sizeof in, 1, stdin) == 1) {
		if (argc != 2 || !run(argv[1], &in, &out))
			return 1;
		fwrite(&out, sizeof out, 1, stdout);
	}
	return 0;
}
