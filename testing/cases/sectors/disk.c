// A disk in memory, as the one file of a FUSE mount, to put under a loop device. It has a volatile write cache and bad sectors.
// Usage: disk MOUNTPOINT BYTES. Commands on stdin, each answered with a number:
//   bad BLOCK | flaky N (one read in N fails; 0 = none) | wflaky N (writes, but not of the journal) | mend | cut (power: some unflushed writes are lost, and all I/O fails) | on | errors
// As on a real disk, writing a bad sector mends it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define B 4096
static char *data, *bad; static long size, flaky, wflaky, off, errors, undos, room; static int fd;
static struct undo { long block; char old[B]; } *undo;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static void reply(struct fuse_in_header *in, int error, void *body, size_t n) {
  struct fuse_out_header out = {sizeof out + n, -error, in->unique};
  if (writev(fd, (struct iovec[]){{&out, sizeof out}, {body, n}}, 2) < 0) {}
}
static void *serve(void *_) {
  char *buffer = malloc(2 << 20);
  for (;;) {
    if (read(fd, buffer, 2 << 20) < 0) { if (errno == ENODEV) exit(0); continue; }
    struct fuse_in_header *in = (void *)buffer; void *arg = in + 1;
    pthread_mutex_lock(&lock);
    switch (in->opcode) {
    case FUSE_INIT: { struct fuse_init_out o = {7, 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES, .max_write = 1 << 20, .max_pages = 256}; reply(in, 0, &o, sizeof o); break; }
    case FUSE_GETATTR: case FUSE_SETATTR: { struct fuse_attr_out o = {3600, .attr = {.ino = 1, .size = size, .mode = S_IFREG | 0600, .nlink = 1, .blksize = B}}; reply(in, 0, &o, sizeof o); break; }
    case FUSE_OPEN: { struct fuse_open_out o = {.open_flags = FOPEN_DIRECT_IO}; reply(in, 0, &o, sizeof o); break; }
    case FUSE_STATFS: { struct fuse_statfs_out o = {.st = {.bsize = B}}; reply(in, 0, &o, sizeof o); break; }
    case FUSE_READ: { struct fuse_read_in *r = arg; long n = r->offset >= size ? 0 : r->offset + r->size > size ? size - r->offset : r->size;
      int fails = off || (flaky && random() % flaky == 0);
      for (long b = r->offset / B; b * B < r->offset + n; b++) fails |= bad[b];
      errors += fails; reply(in, fails ? EIO : 0, data + r->offset, fails ? 0 : n); break; }
    case FUSE_WRITE: { struct fuse_write_in *w = arg; struct fuse_write_out o = {w->size};
      if (off || (wflaky && w->offset / B > 6000 && random() % wflaky == 0)) { errors++; reply(in, EIO, 0, 0); break; }
      for (long b = w->offset / B; b * B < w->offset + w->size; b++) {
        if (undos == room) undo = realloc(undo, (room = 2 * room + 64) * sizeof *undo);
        undo[undos].block = b; memcpy(undo[undos++].old, data + b * B, B); bad[b] = 0;
      }
      memcpy(data + w->offset, w + 1, w->size); reply(in, 0, &o, sizeof o); break; }
    case FUSE_FSYNC: if (!off && getenv("DISK_FLUSH_US")) { pthread_mutex_unlock(&lock); usleep(atoi(getenv("DISK_FLUSH_US"))); pthread_mutex_lock(&lock); }
      if (!off) undos = 0; reply(in, off ? EIO : 0, 0, 0); break;
    case FUSE_FLUSH: case FUSE_RELEASE: case FUSE_DESTROY: reply(in, 0, 0, 0); break;
    case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: break;
    default: reply(in, ENOSYS, 0, 0);
    }
    pthread_mutex_unlock(&lock);
  }
}
int main(int argc, char **argv) {
  char line[256]; pthread_t thread; size = atol(argv[2]); srandom(time(0) ^ getpid());
  data = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0); bad = calloc(size / B + 1, 1);
  sprintf(line, "fd=%d,rootmode=100000,user_id=0,group_id=0,allow_other", fd = open("/dev/fuse", O_RDWR));
  if (mount("case-disk", argv[1], "fuse", 0, line)) return perror("mount"), 1;
  pthread_create(&thread, 0, serve, 0); puts("0"); fflush(stdout);
  while (fgets(line, sizeof line, stdin)) {
    long n, result = 0; pthread_mutex_lock(&lock);
    if (sscanf(line, "bad %ld", &n) == 1) bad[n] = 1;
    else if (sscanf(line, "flaky %ld", &n) == 1) flaky = n;
    else if (sscanf(line, "wflaky %ld", &n) == 1) wflaky = n;
    else if (!strncmp(line, "mend", 4)) memset(bad, 0, size / B), flaky = wflaky = 0;
    else if (!strncmp(line, "on", 2)) off = 0;
    else if (!strncmp(line, "errors", 6)) result = errors;
    else if (!strncmp(line, "cut", 3)) {
      long lose = (long[]){100, 50, 50, 10}[random() % 4];
      for (off = 1; undos > 0; undos--) if (random() % 100 < lose) memcpy(data + undo[undos - 1].block * B, undo[undos - 1].old, B), result++;
    }
    pthread_mutex_unlock(&lock); printf("%ld\n", result); fflush(stdout);
  }
  umount2(argv[1], MNT_DETACH);
}
