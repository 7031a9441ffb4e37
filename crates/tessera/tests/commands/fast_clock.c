// Preloaded into a node, this sets its clock an hour ahead while the file that $FAST_CLOCK names exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int is_fast = clock == CLOCK_REALTIME && access(getenv("FAST_CLOCK"), F_OK) == 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec += is_fast ? 3600 : 0;
    return result;
}
