// Preloaded into a node, this sets its clock an hour ahead while the file that $FAST_CLOCK names exists.
// $FAST_CLOCK_HOURS can name more.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int is_fast = clock == CLOCK_REALTIME && access(getenv("FAST_CLOCK"), F_OK) == 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *hours = getenv("FAST_CLOCK_HOURS");
    time->tv_sec += is_fast ? 3600 * (hours ? atol(hours) : 1) : 0;
    return result;
}
