/* How the cores are described: /sys, the auxiliary vector and the vDSO. test/testdata/vectors.c has the cases for mixed cores. */
#include "check.h"
#include "text.h"

#include <elf.h>
#include <sys/auxv.h>

#define CPU "/sys/devices/system/cpu/cpu%d/"

static cpu_set_t from_mask(const char *text) {
    cpu_set_t set;
    CPU_ZERO(&set);
    for (int i = strlen(text) - 2, cpu = 0; i >= 0; i--) {
        if (text[i] == ',') continue;
        int digit = strtol((char[]){text[i], 0}, NULL, 16);
        for (int bit = 0; bit < 4; bit++, cpu++)
            if (digit >> bit & 1) CPU_SET(cpu, &set);
    }
    return set;
}

static cpu_set_t from_list(char *text) {
    cpu_set_t set;
    CPU_ZERO(&set);
    do {
        int first = strtol(text, &text, 10), last = *text == '-' ? strtol(text + 1, &text, 10) : first;
        for (int cpu = first; cpu <= last; cpu++) CPU_SET(cpu, &set);
    } while (*text++ == ',');
    return set;
}

CASE(topology_has_masks_that_agree_with_its_lists) {
    const char *groups[] = {"core_cpus", "thread_siblings", "package_cpus", "core_siblings"};
    for (int i = 0; i < cpus; i++)
        for (int g = 0; g < COUNT(groups); g++) {
            cpu_set_t mask = from_mask(contents(CPU "topology/%s", cpu_ids[i], groups[g]));
            cpu_set_t list = from_list(contents(CPU "topology/%s_list", cpu_ids[i], groups[g]));
            CHECK(CPU_ISSET(cpu_ids[i], &mask) && CPU_EQUAL(&mask, &list));
        }
}

CHIP_CASE(chip_is_one_package_and_one_node) {
    cpu_set_t node = from_mask(contents(CPU "node0/cpumap", cpus - 1)), package = from_mask(contents(CPU "topology/package_cpus", 0));
    CHECK(CPU_COUNT(&node) == cpus && CPU_EQUAL(&node, &package));
    CHECK_EQ(atoi(contents("/sys/devices/system/node/node0/cpu%d/topology/core_id", cpus - 1)), cpus - 1);
    long fastest = atol(contents(CPU "cpufreq/cpuinfo_max_freq", 0)), last = atol(contents(CPU "cpufreq/scaling_cur_freq", cpus - 1));
    CHECK_EQ(atoi(contents(CPU "cpu_capacity", cpus - 1)), 1024 * last / fastest);
}

CHIP_CASE(cache_line_has_one_size) {
    CHECK_EQ(sysconf(_SC_LEVEL1_DCACHE_LINESIZE), 64);
    CHECK_EQ(sysconf(_SC_LEVEL2_CACHE_SIZE), 0);
    CHECK_STR(contents(CPU "cache/index0/coherency_line_size", 0), "64\n");
}

/* Finds a function of the vDSO through its dynamic section, as a loader does. */
static void *vdso_function(const char *name) {
    char *base = (char *)getauxval(AT_SYSINFO_EHDR), *tables[DT_NUM] = {0};
    CHECK(base && !memcmp(base, ELFMAG, SELFMAG));
    Elf64_Phdr *segment = (Elf64_Phdr *)(base + ((Elf64_Ehdr *)base)->e_phoff);
    while (segment->p_type != PT_DYNAMIC) segment++;
    for (Elf64_Dyn *d = (Elf64_Dyn *)(base + segment->p_offset); d->d_tag; d++)
        if (d->d_tag < DT_NUM) tables[d->d_tag] = base + d->d_un.d_ptr;
    Elf64_Sym *symbols = (Elf64_Sym *)tables[DT_SYMTAB];
    for (unsigned i = 0; i < ((unsigned *)tables[DT_HASH])[1]; i++)
        if (!strcmp(tables[DT_STRTAB] + symbols[i].st_name, name)) return base + symbols[i].st_value;
    FAIL("the vDSO has no %s", name);
}

static void *volatile returns_to;

static void note_return(int signal) { (void)signal, returns_to = __builtin_return_address(0); }

CHIP_CASE(vdso_is_a_library) {
    unsigned cpu = -1;
    on_cpu(cpus - 1);
    CHECK_EQ(((int (*)(unsigned *, void *, void *))vdso_function("__vdso_getcpu"))(&cpu, NULL, NULL), 0);
    CHECK_EQ(cpu, cpus - 1);
    signal(SIGUSR1, note_return);
    raise(SIGUSR1);
    CHECK(returns_to == vdso_function("__vdso_rt_sigreturn"));
    CHECK(strstr(contents("/proc/self/maps"), " [vdso]\n"));
}
