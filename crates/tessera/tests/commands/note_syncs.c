// Preloaded into a command, this adds a line to the file that $SYNCS names for each new folder, rename and sync.

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int note(int result, const char *call, const char *path, const char *other) {
    if (result != 0) return result;
    int log = open(getenv("SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%s %s %s\n", call, path, other);
    close(log);
    return 0;
}

int mkdir(const char *path, mode_t mode) { return note(mkdirat(AT_FDCWD, path, mode), "mkdir", path, "-"); }

int rename(const char *from, const char *to) {
    return note(renameat(AT_FDCWD, from, AT_FDCWD, to), "rename", to, from);
}

int fsync(int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) abort();
    return note(syscall(SYS_fsync, file), "fsync", path, "-");
}
