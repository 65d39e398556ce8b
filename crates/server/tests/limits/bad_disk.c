/* Preloaded into a node. While $BAD_DISK_MARKERS/full exists, a write is cut short and then fails;
 * while $BAD_DISK_MARKERS/failing exists, every sync fails. */

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK 4096

static int is(const char *fault) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("BAD_DISK_MARKERS"), fault);
    return access(path, F_OK) == 0;
}

static int fail(int why) {
    errno = why;
    return -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (is("full")) {
        if (length <= BLOCK)
            return fail(ENOSPC);
        length = BLOCK;
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int fdatasync(int file) {
    return is("failing") ? fail(EIO) : syscall(SYS_fdatasync, file);
}
