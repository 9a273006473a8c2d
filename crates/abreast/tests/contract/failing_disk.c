// For LD_PRELOAD: once the file $DISK_FAILS exists, writes at an offset and syncs give EIO, and an
// ordinary exit never ends, as when a library's destructor waits for a thread that is stuck.

#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_failed(void) {
    if (access(getenv("DISK_FAILS"), F_OK) != 0) return 0;
    errno = EIO;
    return 1;
}

ssize_t pwrite64(int file, const void *bytes, size_t len, off_t offset) {
    return has_failed() ? -1 : syscall(SYS_pwrite64, file, bytes, len, offset);
}

int fdatasync(int file) { return has_failed() ? -1 : syscall(SYS_fdatasync, file); }

__attribute__((destructor)) static void hang(void) {
    while (has_failed()) pause();
}
