// Preloaded into a node, this makes its disk look slow.
//
//   SLOW_READ_MICROS  added to every read that misses the page cache
//   STALL_TEXT        a read for a write whose data holds this text takes half a second more
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static const useconds_t STALL_MICROS = 500000;
static useconds_t slow_micros;
static const char *stall_text;

__attribute__((constructor)) static void read_settings(void) {
  const char *micros = getenv("SLOW_READ_MICROS");
  slow_micros = micros ? (useconds_t)atoi(micros) : 0;
  stall_text = getenv("STALL_TEXT");
}

static int is_for_a_write(void) {
  char thread[16];
  return prctl(PR_GET_NAME, thread) == 0 && strstr(thread, "read-for-write") == thread;
}

ssize_t pread(int file, void *buffer, size_t count, off_t offset) {
  struct iovec whole = {buffer, count};
  ssize_t got = preadv2(file, &whole, 1, offset, RWF_NOWAIT);
  if (got != (ssize_t)count) {
    if (slow_micros > 0) {
      usleep(slow_micros);
    }
    got = syscall(SYS_pread64, file, buffer, count, offset);
  }
  if (got > 0 && stall_text && memmem(buffer, (size_t)got, stall_text, strlen(stall_text)) &&
      is_for_a_write()) {
    fputs("A read stalls\n", stderr);
    usleep(STALL_MICROS);
  }
  return got;
}

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) {
  return pread(file, buffer, count, offset);
}
