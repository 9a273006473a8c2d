// For LD_PRELOAD: the thread that deletes expired keys does not wake while the file $IDLE_SWEEPER exists.

#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    int outcome = syscall(SYS_clock_nanosleep, clock, flags, time, left) ? errno : 0;
    char thread[16] = {0};
    const char *file = getenv("IDLE_SWEEPER");
    prctl(PR_GET_NAME, thread);
    while (file && strcmp(thread, "expire") == 0 && access(file, F_OK) == 0)
        syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &(struct timespec){0, 10000000}, NULL);
    return outcome;
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    return (errno = clock_nanosleep(CLOCK_MONOTONIC, 0, time, left)) ? -1 : 0;
}
