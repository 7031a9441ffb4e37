// Preloaded into a node, this makes each sync take a tenth of a second while the file that $SLOW_SYNC names exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    if (access(getenv("SLOW_SYNC"), F_OK) == 0) usleep(100000);
    return syscall(SYS_fdatasync, file);
}
