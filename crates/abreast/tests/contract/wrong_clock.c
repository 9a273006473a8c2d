// For LD_PRELOAD: puts the wall clock ahead by as many seconds as the link $CLOCK_ERROR spells.

#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time), saved = errno;
    char seconds[32] = {0};
    const char *link = clock == CLOCK_REALTIME ? getenv("CLOCK_ERROR") : NULL;
    if (link && readlink(link, seconds, sizeof seconds - 1) > 0) time->tv_sec += atol(seconds);
    errno = saved;
    return outcome;
}
