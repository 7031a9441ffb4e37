// Preloaded into a node, this gives it a clock, a disk and an address of its own. The harness
// steers it through a shared file, so the server needs no hooks and the harness no privileges.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

// In the order of `Dial` in src/shim.rs.
enum {
    ADDRESS, CLOCK_S, DISK_DELAY_US, DISK_STALLED, DISK_FULL, SYNCS_FAIL, JOURNAL_SYNCS_FAILED,
    JOURNAL_WRITES_LEFT, STORE_WRITES_LEFT, STORE_SYNCS_LEFT, CALLS_FAILED, READS_FAIL, BAD_INODE, BAD_BYTE, DIALS
};
enum { FILES_MAX = 1 << 16, PAGE_BYTES = 4096 };

static _Atomic long long untouched[DIALS], *dials = untouched;
// By descriptor: a write was thrown away, and the next sync must say so.
static atomic_bool lost[FILES_MAX];
static const char *anchors;

#define REAL(name)                                 \
    ({                                             \
        static void *_Atomic real;                 \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        (typeof(&name))real;                       \
    })

__attribute__((constructor)) static void attach(void) {
    anchors = getenv("TESSERA_ANCHORS");
    int file = open(getenv("HARNESS_DIALS"), O_RDWR);
    dials = mmap(NULL, sizeof untouched, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (dials == MAP_FAILED) abort();
    close(file);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += dials[CLOCK_S];
    return result;
}

// The proxies tell who is calling by the address.
int connect(int socket, __CONST_SOCKADDR_ARG to, socklen_t length) {
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr = {htonl(dials[ADDRESS])}};
    if (bind(socket, (struct sockaddr *)&from, sizeof from)) return -1;
    return REAL(connect)(socket, to, length);
}

// An anchor is in memory, which no fault of the disk touches. It goes by the path, since the data may be in memory too.
static int is_anchor(int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, anchors, strlen(anchors));
}

static int on_disk(int file) {
    struct stat status;
    if (file <= STDERR_FILENO || fstat(file, &status)) return 0;
    return (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) && !is_anchor(file);
}

static int in_journal(int file) {
    return file < FILES_MAX && fcntl(file, F_GETFL) & O_DIRECT;
}

// Comes before the work, so that a node killed while it waits has not done it.
static void await_disk(int file) {
    if (!(dials[DISK_DELAY_US] || dials[DISK_STALLED]) || !on_disk(file)) return;
    usleep(dials[DISK_DELAY_US]);
    while (dials[DISK_STALLED]) usleep(1000);
}

static int full(int file) {
    return dials[DISK_FULL] && on_disk(file) && (errno = ENOSPC);
}

// Counts a call down, and says whether it is the one that fails.
static int is_last(int countdown) {
    long long left = dials[countdown];
    while (left > 0 && !atomic_compare_exchange_weak(&dials[countdown], &left, left - 1)) {}
    return left == 1 && ++dials[CALLS_FAILED];
}

// Such a write leaves a part of its bytes behind, in whole pages if the journal needs that.
static int is_torn(int file, size_t *length) {
    if (!(dials[JOURNAL_WRITES_LEFT] || dials[STORE_WRITES_LEFT]) || !on_disk(file)) return 0;
    if (!is_last(in_journal(file) ? JOURNAL_WRITES_LEFT : STORE_WRITES_LEFT)) return 0;
    *length = in_journal(file) ? *length / 2 / PAGE_BYTES * PAGE_BYTES : *length / 2;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t length) {
    await_disk(file);
    if (is_torn(file, &length)) return REAL(write)(file, bytes, length), errno = EIO, -1;
    return full(file) ? -1 : REAL(write)(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    await_disk(file);
    if (dials[SYNCS_FAIL] && in_journal(file)) return lost[file] = 1, length;
    if (is_torn(file, &length)) return REAL(pwrite64)(file, bytes, length, offset), errno = EIO, -1;
    return full(file) ? -1 : REAL(pwrite64)(file, bytes, length, offset);
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t offset) {
    return pwrite64(file, bytes, length, offset);
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    struct stat status;
    int is_bad = dials[BAD_INODE] && offset <= dials[BAD_BYTE] && dials[BAD_BYTE] < offset + (off64_t)length &&
                 !fstat(file, &status) && status.st_ino == (ino_t)dials[BAD_INODE];
    if (is_bad || (dials[READS_FAIL] && on_disk(file))) return ++dials[CALLS_FAILED], errno = EIO, -1;
    return REAL(pread64)(file, bytes, length, offset);
}

ssize_t pread(int file, void *bytes, size_t length, off_t offset) {
    return pread64(file, bytes, length, offset);
}

static int sync_fails(int file) {
    await_disk(file);
    if (dials[STORE_SYNCS_LEFT] && !in_journal(file) && is_last(STORE_SYNCS_LEFT)) return errno = EIO;
    if (!(file < FILES_MAX && atomic_exchange(&lost[file], 0)) && !dials[SYNCS_FAIL]) return 0;
    dials[JOURNAL_SYNCS_FAILED] += in_journal(file);
    return errno = EIO;
}

int fsync(int file) {
    return sync_fails(file) ? -1 : REAL(fsync)(file);
}

int fdatasync(int file) {
    return sync_fails(file) ? -1 : REAL(fdatasync)(file);
}
