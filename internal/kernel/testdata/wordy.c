/* Fails to exec, with a long path and many long arguments, again and again. */
#include <string.h>
#include <unistd.h>

int main(void) {
    static char word[4096];
    char *args[34] = {0};
    memset(word, 'x', sizeof word - 1);
    for (int i = 0; i < 33; i++) args[i] = word;
    for (int i = 0; i < 200; i++) execv(word, args);
    return 0;
}
