// Preloaded into a node, this hides when files were born, as some file systems do.

#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *found) {
    int status = syscall(SYS_statx, directory, path, flags, mask, found);
    if (status == 0) found->stx_mask &= ~STATX_BTIME;
    return status;
}
