// Writes numbered lines, every third to stderr, then copies a line of stdin to a file and exits with 7.
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	for (int line = 0; line < atoi(argv[1]); line++)
		dprintf(line % 3 == 2 ? 2 : 1, "%0*d\n", 1 + line % 7 * 1000, line);
	char said[16];
	FILE *file = fopen("said", "w");
	return fgets(said, sizeof said, stdin) && fputs(said, file) >= 0 && fclose(file) == 0 ? 7 : 1;
}
