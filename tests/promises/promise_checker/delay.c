/* delay FROM TO FILE: passes frames from one device to another, late. Not every kernel has netem.
   FILE holds the delay in ms, as an int. Frames to or from the clients, and all that are not IP, pass at once. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

/* Offsets in a frame. It begins with a virtio header, which keeps large segments whole. */
enum { PROTOCOL = 10 + 12, SOURCE = 10 + 14 + 12, TARGET = SOURCE + 4 };

struct frame { struct frame *next; long due; int size; char bytes[]; };

static long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static int open_device(const char *name, int protocol) {
    int fd = socket(AF_PACKET, SOCK_RAW, 0), yes = 1, room = 32 << 20;
    struct sockaddr_ll device = {AF_PACKET, htons(protocol), if_nametoindex(name)};
    setsockopt(fd, SOL_PACKET, PACKET_VNET_HDR, &yes, sizeof yes);
    setsockopt(fd, SOL_PACKET, PACKET_IGNORE_OUTGOING, &yes, sizeof yes);
    if (setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room)) setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
    if (bind(fd, (void *)&device, sizeof device)) abort();
    return fd;
}

static int is_spared(const char *frame) {
    const char clients[] = {10, 77, 0, 100};
    return memcmp(frame + PROTOCOL, "\x08\x00", 2) || !memcmp(frame + SOURCE, clients, 4) || !memcmp(frame + TARGET, clients, 4);
}

int main(int count, char **args) {
    int from = open_device(args[1], ETH_P_ALL), to = open_device(args[2], 0);
    volatile int *delay = mmap(0, sizeof *delay, PROT_READ, MAP_SHARED, open(args[3], O_RDONLY), 0);
    static char bytes[1 << 17];
    struct frame *head = 0, *tail = 0;
    for (;;) {
        while (head && head->due <= now()) {
            struct frame *frame = head;
            send(to, frame->bytes, frame->size, 0);
            head = frame->next;
            free(frame);
        }
        struct pollfd waiting = {from, POLLIN};
        long patience = head ? head->due - now() : 1000;
        int size = poll(&waiting, 1, patience < 0 ? 0 : patience) == 1 ? recv(from, bytes, sizeof bytes, 0) : -1;
        if (size < 0) continue;
        if (is_spared(bytes) || (!head && !*delay)) {
            send(to, bytes, size, 0);
            continue;
        }
        struct frame *frame = malloc(sizeof *frame + size);
        *frame = (struct frame){0, now() + *delay, size};
        memcpy(frame->bytes, bytes, size);
        *(head ? &tail->next : &head) = frame;
        tail = frame;
    }
}
