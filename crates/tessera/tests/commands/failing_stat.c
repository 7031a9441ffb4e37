// The first `statx` of a path that has $FAILING_STAT in it ends with EIO, as on a network mount that times out.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    static int has_failed;
    if (path && strstr(path, getenv("FAILING_STAT")) && !has_failed++) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_statx, folder, path, flags, mask, found);
}
