// Preloaded into a node, this fails reads of the last sector of the file whose inode is $BAD_INODE, as Linux does:
// with the error $BAD_ERRNO under O_DIRECT, and with EIO through the page cache.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t start) {
    struct stat file;
    int is_bad = fstat(descriptor, &file) == 0 && file.st_ino == strtoull(getenv("BAD_INODE"), NULL, 10);
    if (!is_bad || start >= file.st_size || start + (off64_t)count <= file.st_size - 4096) {
        return syscall(SYS_pread64, descriptor, buffer, count, start);
    }
    errno = fcntl(descriptor, F_GETFL) & O_DIRECT ? atoi(getenv("BAD_ERRNO")) : EIO;
    return -1;
}
