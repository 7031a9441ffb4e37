// While the link $FLAKY_FILES exists, the files whose paths have some words in them fail, hang or lie.
// Its target is "WORDS PERCENT ERRNO MILLISECONDS". So many calls in a hundred wait so long, and then fail with that error.
// With the error 0 they only wait. With -1, reads get a wrong bit.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
#define DESCRIPTORS 4096

static char *_Atomic paths[DESCRIPTORS];

static int fault_at(const char *path) {
    char rule[256] = "", words[128];
    int percent, error, milliseconds;
    if (!path || readlink(getenv("FLAKY_FILES"), rule, sizeof rule - 1) < 0) return 0;
    sscanf(rule, "%127s %d %d %d", words, &percent, &error, &milliseconds);
    if (!strstr(path, words) || random() % 100 >= percent) return 0;
    usleep(milliseconds * 1000);
    return errno = error;
}

static int fault_of(int file) { return file >= 0 && file < DESCRIPTORS ? fault_at(paths[file]) : 0; }

static void note(int file, char *path) {
    free(file >= 0 && file < DESCRIPTORS ? __atomic_exchange_n(&paths[file], path, __ATOMIC_SEQ_CST) : path);
}

static ssize_t spoil(int fault, char *bytes, ssize_t count) {
    if (fault < 0 && count > 0) bytes[random() % count] ^= 1;
    return count;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    int file = fault_at(path) > 0 ? -1 : REAL(open64)(path, flags, mode);
    if (file >= 0) note(file, strdup(path));
    return file;
}

int close(int file) {
    note(file, NULL);
    return REAL(close)(file);
}

DIR *opendir(const char *path) { return fault_at(path) > 0 ? NULL : REAL(opendir)(path); }

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    return fault_at(path) > 0 ? -1 : REAL(statx)(folder, path, flags, mask, found);
}

int fsync(int file) { return fault_of(file) > 0 ? -1 : REAL(fsync)(file); }

int fdatasync(int file) { return fault_of(file) > 0 ? -1 : REAL(fdatasync)(file); }

ssize_t read(int file, void *bytes, size_t count) {
    int fault = fault_of(file);
    return fault > 0 ? -1 : spoil(fault, bytes, REAL(read)(file, bytes, count));
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    int fault = fault_of(file);
    return fault > 0 ? -1 : spoil(fault, bytes, REAL(pread64)(file, bytes, count, offset));
}

// One that fails has written half.
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    int fault = fault_of(file);
    ssize_t written = REAL(pwrite64)(file, bytes, fault > 0 ? count / 2 : count, offset);
    return fault > 0 ? (errno = fault, -1) : written;
}
