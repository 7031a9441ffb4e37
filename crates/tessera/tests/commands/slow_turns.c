// Preloaded into a node, this holds up its turns while the folder that $SLOW_TURNS names has a file called as its process id.

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char thread[16], path[4096];
    if (clock == CLOCK_REALTIME && prctl(PR_GET_NAME, thread) == 0 && strcmp(thread, "core") == 0) {
        snprintf(path, sizeof path, "%s/%d", getenv("SLOW_TURNS"), getpid());
        if (access(path, F_OK) == 0) usleep(1000);
    }
    return syscall(SYS_clock_gettime, clock, time);
}
