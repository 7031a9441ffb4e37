// Preloaded into a node, this fails the sync of RocksDB's manifest that follows the adoption of a table.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread int linked;

int link(const char *from, const char *to) {
    linked = 1;
    return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

int fdatasync(int file) {
    char name[32], path[4096] = "";
    sprintf(name, "/proc/self/fd/%d", file);
    if (linked && readlink(name, path, sizeof path - 1) > 0 && strstr(path, "MANIFEST")) {
        linked = 0, errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, file);
}
