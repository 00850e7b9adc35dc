/* One store to each line of 512 by 512 longs, and two sums: by rows, or with an argument by columns. */
enum { SIDE = 512 };
static volatile long matrix[SIDE][SIDE];
int main(int count, char **arguments) {
    long sum = 0;
    for (int y = 0; y < SIDE; y++)
        for (int x = 0; x < SIDE; x += 8) matrix[y][x] = 1;
    for (int pass = 0; pass < 2; pass++)
        for (int i = 0; i < SIDE; i++)
            if (count > 1) for (int j = 0; j < SIDE; j++) sum += matrix[j][i];
            else for (int j = 0; j < SIDE; j++) sum += matrix[i][j];
    return sum != 2 * SIDE * SIDE / 8;
}
