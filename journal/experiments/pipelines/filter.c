/* filter BLOCK ROUNDS [MIB]: mixes stdin into stdout. With MIB it is the source; with -1 the sink. With $TEXT its output compresses as text does. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static uint64_t b[1 << 17], x;
int main(int c, char **v) {
    long size = atol(v[1]), rounds = atol(v[2]), left = c > 3 ? atol(v[3]) << 20 : 0, source = left > 0, sink = left < 0, text = !!getenv("TEXT");
    for (;;) {
        long n = 0, got;
        if (source) n = left > 0 ? size : 0, left -= size;
        else while (n < size && (got = read(0, (char *)b + n, size - n)) > 0) n += got;
        if (!n) break;
        for (long i = 0; i < n / 8; i++) {
            x += b[i];
            for (long r = rounds; r--;) x = (x ^ x >> 29) * 0x9e3779b97f4a7c15 + 1;
            b[i] = text ? x & 0x0101010101 : x;
        }
        if (!sink && write(1, b, n) != n) return 1;
    }
    if (sink) printf("%lx\n", x);
}
