// What two instructions of a designer's own do. docs/cores.md has their chip file.
#include <stdint.h>

// The sum of the products of eight pairs of signed bytes, added to rd.
int64_t dot8(uint64_t rs1, uint64_t rs2, int64_t rd) {
    for (int bit = 0; bit < 64; bit += 8) rd += (int8_t)(rs1 >> bit) * (int8_t)(rs2 >> bit);
    return rd;
}

// Each four bits of rs1 through a table, and then rs2 mixed in.
uint64_t substitute(uint64_t rs1, uint64_t rs2) {
    static const uint8_t table[16] = {12, 5, 6, 11, 9, 0, 10, 13, 3, 14, 15, 8, 4, 7, 1, 2};
    uint64_t result = 0;
    for (int bit = 0; bit < 64; bit += 4) result |= (uint64_t)table[rs1 >> bit & 15] << bit;
    return result ^ rs2 * 0x9e3779b97f4a7c15;
}
