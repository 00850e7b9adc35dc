// Watches its arguments with inotify. For each line of its input, which has a number, it waits for so many events and prints them
// with any others that it has by then.
#include <poll.h>
#include <stdio.h>
#include <sys/inotify.h>
#include <unistd.h>

static const struct {
	unsigned mask;
	const char *name;
} kinds[] = {
	{IN_MODIFY, "modify"},         {IN_ATTRIB, "attrib"},       {IN_CLOSE_WRITE, "close"}, {IN_MOVED_FROM, "from"},
	{IN_MOVED_TO, "to"},           {IN_CREATE, "create"},       {IN_DELETE, "delete"},     {IN_MOVE_SELF, "moved"},
	{IN_DELETE_SELF, "deleted"},   {IN_IGNORED, "ignored"},
};

int main(int argc, char **argv) {
	static _Alignas(struct inotify_event) char events[1 << 16];
	int fd = inotify_init();
	for (int i = 1; i < argc; i++)
		if (inotify_add_watch(fd, argv[i], IN_ALL_EVENTS & ~(IN_ACCESS | IN_OPEN | IN_CLOSE_NOWRITE)) != i) return 1;
	setlinebuf(stdout);
	puts("watching");
	for (int due; scanf("%d", &due) == 1; puts("."))
		while (poll(&(struct pollfd){fd, POLLIN}, 1, due > 0 ? 20000 : 0) > 0) {
			char *end = events + read(fd, events, sizeof events);
			for (char *at = events; at < end; due--) {
				struct inotify_event *e = (void *)at;
				for (unsigned k = 0; k < sizeof kinds / sizeof *kinds; k++)
					if (e->mask & kinds[k].mask) printf("%s%s%s:%s ", argv[e->wd], e->len ? "/" : "", e->len ? e->name : "", kinds[k].name);
				at += sizeof *e + e->len;
			}
		}
}
