/* Reading the files of /proc and /sys. Include it after check.h. */
#ifndef TEXT_H
#define TEXT_H

/* Gives a whole file, in a buffer that the next call reuses. */
__attribute__((format(printf, 1, 2))) static inline char *contents(const char *format, ...) {
    static char text[1 << 18];
    char path[PATH_MAX];
    va_list args;
    va_start(args, format);
    vsnprintf(path, sizeof path, format, args);
    va_end(args);
    int fd = open(path, O_RDONLY), size = 0;
    if (fd < 0) FAIL("open %s: %m", path);
    for (int n; (n = OK(read(fd, text + size, sizeof text - 1 - size))) > 0;) size += n;
    text[size] = 0;
    OK(close(fd));
    return text;
}

static inline char *link_target(const char *path) {
    static char target[PATH_MAX];
    target[OK(readlink(path, target, sizeof target - 1))] = 0;
    return target;
}

/* Gives the number that follows a label. */
static inline long field(const char *text, const char *label) {
    const char *at = strstr(text, label);
    if (!at) FAIL("no %s in:\n%s", label, text);
    return atol(at + strlen(label));
}

#endif
