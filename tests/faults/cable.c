/* A network cable with delay: cable OUTER INNER MICROS. It makes two TAP devices, and holds each frame from the inner one for that long. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

static struct frame {
    struct frame *next;
    int64_t due;
    int size;
    char bytes[];
} *first, *last;

static int tap(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    if (fd < 0 || ioctl(fd, TUNSETIFF, &request)) {
        perror("/dev/net/tun");
        exit(1);
    }
    return fd;
}

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int count, char **words) {
    struct pollfd ends[2] = {{tap(words[1]), POLLIN}, {tap(words[2]), POLLIN}};
    int outer = ends[0].fd, inner = ends[1].fd, delay = atoi(words[3]), size;
    static char buffer[1 << 16];
    puts("ready");
    fflush(stdout);
    for (;;) {
        /* A frame that cannot be written is lost, as on any cable. */
        while ((size = read(outer, buffer, sizeof buffer)) > 0) (void)!write(inner, buffer, size);
        while ((size = read(inner, buffer, sizeof buffer)) > 0) {
            struct frame *frame = malloc(sizeof *frame + size);
            *frame = (struct frame){0, now() + delay, size};
            memcpy(frame->bytes, buffer, size);
            *(first ? &last->next : &first) = frame;
            last = frame;
        }
        for (struct frame *frame; (frame = first) && frame->due <= now(); free(frame)) {
            (void)!write(outer, frame->bytes, frame->size);
            first = frame->next;
        }
        int64_t wait = first ? first->due - now() : 1000000;
        if (wait > 0) ppoll(ends, 2, &(struct timespec){wait / 1000000, wait % 1000000 * 1000}, 0);
        /* So it is until both devices are up. */
        if ((ends[0].revents | ends[1].revents) & POLLERR) usleep(1000);
    }
}
