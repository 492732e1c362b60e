// The least that a default read can cost on a network: two round trips over plain TCP.
//
//   two-trips serve HOST PORT [NEXT_HOST NEXT_PORT]   echoes, after a round trip to the next if any
//   two-trips time SECONDS HOST PORT [HOST PORT]...   asks each in turn, and prints percentiles
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MESSAGE_BYTES = 1024, PAUSE_MICROS = 2000, PATIENCE_SECONDS = 5 };

static char **next;

static void fail(const char *what) {
  perror(what);
  exit(1);
}

static int open_socket(char **address, int listening) {
  struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *found;
  if (getaddrinfo(address[0], address[1], &hints, &found)) fail(address[0]);
  int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (listening) {
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    if (bind(fd, found->ai_addr, found->ai_addrlen) || listen(fd, SOMAXCONN)) fail(address[0]);
  } else {
    struct timeval patience = {.tv_sec = PATIENCE_SECONDS};
    setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    if (connect(fd, found->ai_addr, found->ai_addrlen)) fail(address[0]);
  }
  freeaddrinfo(found);
  return fd;
}

static int take(int fd, char *message) {
  return recv(fd, message, MESSAGE_BYTES, MSG_WAITALL) == MESSAGE_BYTES;
}

static int give(int fd, char *message) {
  return send(fd, message, MESSAGE_BYTES, MSG_NOSIGNAL) == MESSAGE_BYTES;
}

static void *answer(void *accepted) {
  int caller = (int)(long)accepted, onward = next ? open_socket(next, 0) : -1;
  char message[MESSAGE_BYTES];
  while (take(caller, message) && (!next || (give(onward, message) && take(onward, message))) &&
         give(caller, message)) {
  }
  close(caller);
  if (next) close(onward);
  return NULL;
}

static double millis(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void time_trips(int seconds, int count, char **addresses) {
  int fds[count];
  char message[MESSAGE_BYTES] = {0};
  for (int i = 0; i < count; i++) {
    fds[i] = open_socket(addresses + 2 * i, 0);
    if (!give(fds[i], message) || !take(fds[i], message)) fail(addresses[2 * i]);
  }
  long most = seconds * (1000000L / PAUSE_MICROS), n = 0;
  double *taken = malloc(most * sizeof *taken);
  for (double end = millis() + seconds * 1e3; n < most && millis() < end; usleep(PAUSE_MICROS)) {
    double start = millis();
    if (!give(fds[n % count], message) || !take(fds[n % count], message)) fail("no answer");
    taken[n++] = millis() - start;
  }
  qsort(taken, n, sizeof *taken, ascending);
  printf("{\"trips\": %ld, \"p50_ms\": %.2f, \"p99_ms\": %.2f}\n", n, taken[n / 2], taken[n * 99 / 100]);
}

int main(int argc, char **argv) {
  if (argc >= 5 && argc % 2 == 1 && !strcmp(argv[1], "time") && atoi(argv[2]) > 0) {
    time_trips(atoi(argv[2]), (argc - 3) / 2, argv + 3);
    return 0;
  }
  if ((argc != 4 && argc != 6) || strcmp(argv[1], "serve")) {
    fputs("two-trips serve HOST PORT [HOST PORT] | time SECONDS HOST PORT...\n", stderr);
    return 2;
  }
  next = argc == 6 ? argv + 4 : NULL;
  for (int port = open_socket(argv + 2, 1);;) {
    long caller = accept(port, NULL, NULL);
    pthread_t thread;
    if (caller >= 0 && !pthread_create(&thread, NULL, answer, (void *)caller)) pthread_detach(thread);
  }
}
