// Preloaded into a node, this takes away its syncs and its direct I/O. A test of power cuts that
// such a node passes proves nothing.
//
//     cc -shared -fPIC -o unsynced.so unsynced.c && LD_PRELOAD=./unsynced.so tessera serve ...

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <unistd.h>

int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
int sync_file_range(int file, off64_t offset, off64_t length, unsigned flags) { return 0; }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    return openat(AT_FDCWD, path, flags & ~(O_DIRECT | O_SYNC), mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));
