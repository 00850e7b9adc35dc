// nbody SEED STEPS moves bodies under gravity, and prints where they end, to the last bit.
#include <stdio.h>
#include <stdlib.h>

enum { BODIES = 256 };

static struct { double at[3], speed[3], mass; } body[BODIES];

static void pull(int i, int j, double dt) {
	double d[3], square = 0.01;
	for (int k = 0; k < 3; k++) {
		d[k] = body[j].at[k] - body[i].at[k];
		square += d[k] * d[k];
	}
	double root;
	__asm__("fsqrt.d %0, %1" : "=f"(root) : "f"(square)); // so as to need no libm
	double force = dt / (square * root);
	for (int k = 0; k < 3; k++) {
		body[i].speed[k] += d[k] * force * body[j].mass;
		body[j].speed[k] -= d[k] * force * body[i].mass;
	}
}

int main(int argc, char **argv) {
	if (argc != 3) return 2;
	const double dt = 0.001;
	srand48(atol(argv[1]));
	for (int i = 0; i < BODIES; i++) {
		body[i].mass = drand48();
		for (int k = 0; k < 3; k++) body[i].at[k] = 10 * drand48();
	}
	for (long steps = atol(argv[2]); steps > 0; steps--) {
		for (int i = 0; i < BODIES; i++)
			for (int j = 0; j < i; j++) pull(i, j, dt);
		for (int i = 0; i < BODIES; i++)
			for (int k = 0; k < 3; k++) body[i].at[k] += dt * body[i].speed[k];
	}
	for (int i = 0; i < BODIES; i++) printf("%a %a %a\n", body[i].at[0], body[i].at[1], body[i].at[2]);
}
