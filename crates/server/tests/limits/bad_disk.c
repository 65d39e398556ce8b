/* Preloaded into a node. While $BAD_DISK_MARKERS/full exists, a write is cut short and then fails;
 * while $BAD_DISK_MARKERS/failing exists, every sync fails. If $BAD_DISK_MARKERS/size exists, each log
 * seems to be alone on a disk of as many bytes as that file says. While $BAD_DISK_MARKERS/no-drafts
 * exists, files whose names end in .new get no block. $BAD_DISK_MARKERS/only-thinning is like full, but
 * leaves room to compact the log. While $BAD_DISK_MARKERS/stalled exists, syncs wait, and while
 * $BAD_DISK_MARKERS/no-inodes exists, the disk says that it has none. */

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK 4096

static int is(const char *fault) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("BAD_DISK_MARKERS"), fault);
    return access(path, F_OK) == 0;
}

static int ends_in(int file, const char *suffix) {
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t end = readlink(link, path, sizeof path), length = strlen(suffix);
    return end > length && !memcmp(path + end - length, suffix, length);
}

static int fail(int why) {
    errno = why;
    return -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (is("full") || (is("only-thinning") && !ends_in(file, "thinned"))) {
        if (length <= BLOCK)
            return fail(ENOSPC);
        length = BLOCK;
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

ssize_t write(int file, const void *bytes, size_t length) {
    if (is("no-drafts") && ends_in(file, ".new"))
        return fail(ENOSPC);
    return syscall(SYS_write, file, bytes, length);
}

int fdatasync(int file) {
    while (is("stalled"))
        usleep(10000);
    return is("failing") ? fail(EIO) : syscall(SYS_fdatasync, file);
}

/* Of a log's files, and of those of its cold rows. */
static long bytes_in(int parent, const char *name, int is_cold) {
    DIR *files = fdopendir(openat(parent, name, O_RDONLY | O_DIRECTORY));
    long bytes = 0;
    struct stat about;
    for (struct dirent *file; files && (file = readdir(files));) {
        if (fstatat(dirfd(files), file->d_name, &about, 0))
            continue;
        bytes += about.st_size;
        if (S_ISDIR(about.st_mode) && (is_cold ? file->d_name[0] != '.' : !strcmp(file->d_name, "cold")))
            bytes += bytes_in(dirfd(files), file->d_name, 1);
    }
    if (files)
        closedir(files);
    return bytes;
}

int fstatvfs(int directory, struct statvfs *out) {
    long left = LONG_MAX / 2;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/size", getenv("BAD_DISK_MARKERS"));
    FILE *size = fopen(path, "r");
    if (size) {
        fscanf(size, "%ld", &left);
        fclose(size);
    }
    *out = (struct statvfs){.f_frsize = 1, .f_blocks = left, .f_files = is("no-inodes")};
    left -= bytes_in(directory, ".", 0);
    out->f_bavail = left > 0 ? left : 0;
    return 0;
}
