// Preloaded into a node, this fails the FAIL_AT-th opening of a path that contains FAIL_PATH, with FAIL_ERRNO.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static _Atomic int calls;

static int fails(const char *path) {
    if (!strstr(path, getenv("FAIL_PATH")) || ++calls != atoi(getenv("FAIL_AT"))) return 0;
    dprintf(2, "FAILING %s\n", path);
    return errno = atoi(getenv("FAIL_ERRNO"));
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    return fails(path) ? -1 : REAL(open64)(path, flags, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));
