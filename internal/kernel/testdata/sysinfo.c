/* Kernel 3 hears nothing from kernel 0 from the first second on. */
#include "../../../guest/base.h"

#include <sys/sysinfo.h>

#define MILLISECONDS(call) ({ int64_t began = now_ns(); OK(call); (now_ns() - began) / 1000000; })

int main(void) {
    struct sysinfo info;
    find_cpus(), on_cpu(0), sleep_ms(1000);
    CHECK(MILLISECONDS(sysconf(_SC_PHYS_PAGES)) < 10);
    CHECK(MILLISECONDS(sysinfo(&info)) > 2900);
    CHECK(MILLISECONDS(sysinfo(&info)) < 100 && info.procs == 1);
    char text[100] = "";
    CHECK(MILLISECONDS(read(open("/proc/loadavg", O_RDONLY), text, sizeof text - 1)) < 100 && strstr(text, " 1/1 "));
}
