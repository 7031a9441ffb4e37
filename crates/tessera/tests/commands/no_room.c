// Preloaded into a node, this fails each call that needs room in the folder NO_ROOM_IN once, with ENOSPC and EDQUOT in
// turn. After a rename, the same call on the same path counts as a new one. The journal and the store are left alone,
// apart from the first write to the journal after a rename, and the first batch on a disk that was taken back.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char failed[1 << 20];
static _Atomic int renames, failures, is_taken_back;

static int is_watched(const char *path) {
    const char *folder = getenv("NO_ROOM_IN");
    if (strncmp(path, folder, strlen(folder))) return 0;
    return !strstr(path, "/current/journal") && !strstr(path, "/current/store");
}

static int fails(const char *call, const char *path) {
    if (!is_watched(path)) return 0;
    char key[PATH_MAX + 64];
    snprintf(key, sizeof key, "<%d %s %s>", renames, call, path);
    pthread_mutex_lock(&lock);
    int is_new = !strstr(failed, key);
    if (is_new) strcat(failed, key);
    pthread_mutex_unlock(&lock);
    return is_new && (errno = failures++ % 2 ? EDQUOT : ENOSPC);
}

static int fails_on(const char *call, int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && fails(call, path);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    return flags & O_CREAT && fails("create", path) ? -1 : REAL(open64)(path, flags, mode);
}

int mkdir(const char *path, mode_t mode) {
    return access(path, F_OK) && fails("mkdir", path) ? -1 : REAL(mkdir)(path, mode);
}

int rename(const char *from, const char *to) {
    if (fails("rename", to)) return -1;
    renames += is_watched(to);
    is_taken_back |= !!strstr(from, "/set-aside/");
    return REAL(rename)(from, to);
}

ssize_t write(int file, const void *bytes, size_t length) {
    return fails_on("write", file) ? -1 : REAL(write)(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    int is_journal = fcntl(file, F_GETFL) & O_DIRECT;
    char thread[16] = {0};
    pthread_getname_np(pthread_self(), thread, sizeof thread);
    const char *call = is_taken_back && !strcmp(thread, "journal") ? "batch" : "journal";
    return is_journal && fails(call, getenv("NO_ROOM_IN")) ? -1 : REAL(pwrite64)(file, bytes, length, offset);
}

int fsync(int file) {
    if (fails_on("sync", file)) return -1;
    struct stat synced, folder;
    int is_found = !fstat(file, &synced) && !stat(getenv("NO_ROOM_IN"), &folder);
    if (is_found && synced.st_dev == folder.st_dev && synced.st_ino == folder.st_ino) dprintf(2, "NO_ROOM_IN is synced\n");
    return REAL(fsync)(file);
}
