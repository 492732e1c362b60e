// The load generator of s3.sh. It sends what Hadoop S3A 3.5 sends, over TLS to a port on loopback,
// with one request in flight on each connection. It checks every answer, and exits with 1 after a
// wrong one. Keys come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and QUARRY_META_TOKEN.
//
//   s3-load port=N [NAME=VALUE]...
//
//   mode         head, list2, list20, list1000 or mix; mb, load and write make and change the data
//   keys         how many there are, a multiple of 40,000
//   conns, ramp  connections, and how many are opened a second
//   rate         requests a second, evenly spaced and timed from when they are due; else flat out
//   warm, secs   seconds to wait, and then to measure; at=EPOCH_SECOND delays the measuring
//   slot, slots  take turns with other generators
//   pids         NAME:PID,... whose CPU time is printed for a request
//   canary       a file in which the writer tells readers the least size that one key may have
#define _GNU_SOURCE
#define OPENSSL_SUPPRESS_DEPRECATED
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HEAD, LIST_2, LIST_20, LIST_1000, LOAD, WRITE, MAKE_BUCKETS, CANARY, MIX };

static const char *MODES[] = {"head",  "list2", "list20", "list1000", "load",
                              "write", "mb",    "canary", "mix"};
static int argc_;
static char **argv_;

static const char *option(const char *n, const char *d) {
  size_t l = strlen(n);
  for (int i = argc_ - 1; i > 0; i--)
    if (!strncmp(argv_[i], n, l) && argv_[i][l] == '=') return argv_[i] + l + 1;
  return d;
}

static double number_option(const char *n, double d) {
  const char *s = option(n, 0);
  return s ? atof(s) : d;
}

static int mode, port, conns, threads, check, buckets, batch;
static long keys;
static double ramp, rate, measured_from, started_at;
static volatile int measuring, stop, go;
static volatile long *canary;
static long next_item, done_items, prepared;
static const char *host = "s3.test", *token;
static SSL_CTX *ctx;
static char stamp[20], day[10];

static struct {
  char ak[400];
  SHA256_CTX in, out;
} cred;

static double now() {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

// Generators with slot=K slots=N take turns of a quarter second, so that each server meets the same
// noise.
static int slot, slots, spin;

static double phase() { return fmod(now() * 4, slots) - slot; }

static int in_turn(double from) {
  if (slots < 2) return 1;
  double p = phase();
  return p >= from && p < .88;
}

static uint64_t mix(uint64_t z) {
  z += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

#define PUT_TEXT(p, s) ((char *)mempcpy(p, s, sizeof(s) - 1))

static char *hex(char *p, uint64_t v, int n) {
  for (int i = n; i--; v >>= 4) p[i] = "0123456789abcdef"[v & 15];
  return p + n;
}

static char *dec(char *p, uint64_t v, int n) {
  for (int i = n; i--; v /= 10) p[i] = '0' + v % 10;
  return p + n;
}

static char *uuid(char *p, uint64_t v) {
  uint64_t w = mix(v);
  p = hex(p, v >> 32, 8);
  *p++ = '-';
  p = hex(p, v >> 16, 4);
  *p++ = '-';
  p = hex(p, v, 4);
  *p++ = '-';
  p = hex(p, w >> 48, 4);
  *p++ = '-';
  return hex(p, w, 12);
}

// A table has 50 partitions of 20 files. depth: 0 table, 1 partition, 2 file. coded: 0 raw, 1 path,
// 2 query.
static char *key(char *p, long i, int depth, int coded, int miss) {
  const char *sl = coded == 2 ? "%2F" : "/";
  int d = i / 20 % 50;
  p = stpcpy(PUT_TEXT(p, "warehouse"), sl);
  p = stpcpy(PUT_TEXT(p, "sales.db"), sl);
  p = stpcpy(dec(PUT_TEXT(p, "table_"), i / 1000, 5), sl);
  if (!depth) return p;
  p = stpcpy(PUT_TEXT(p, "dt"), coded ? "%3D" : "=");
  p = dec(PUT_TEXT(p, "2026-"), d / 25 + 1, 2);
  p = stpcpy(dec(PUT_TEXT(p, "-"), d % 25 + 1, 2), sl);
  if (depth == 1) return p;
  p = PUT_TEXT(dec(PUT_TEXT(p, "part-"), i % 20, 5), "-");
  return PUT_TEXT(uuid(p, mix(i * 2 + miss)), ".c000.snappy.parquet");
}

static char *bucket(char *p, long i) { return dec(PUT_TEXT(p, "tenant-"), i / 1000 % buckets, 2); }

static char *etag(char *p, long i) { return hex(hex(p, mix(~i), 16), mix(i << 20), 16); }

static char *size(char *p, long i) { return dec(p, 100000000 + mix(i) % 100000000, 9); }

typedef struct {
  int fd, state, kind, miss, len, cap, need, head_length, id;
  long item, floor;
  double start;
  SSL *ssl;
  BIO *r, *w;
  char *buf;
} Connection;

enum { CONNECTING, SHAKING, IDLE, BUSY, DEAD };

#define HISTOGRAM_SLOTS 1500

typedef struct {
  int epoll, n, id, idle_head, idle_tail, opened, pending;
  Connection *c;
  int *q;
  uint64_t rng;
  long ok, elsewhere, wrong, refused, broken, bytes, hist[HISTOGRAM_SLOTS];
  double due;
  char out[400000], raw[400000];
} Thread;

static uint64_t next_random(Thread *t) { return mix(t->rng++); }

static void send_all(Connection *c, char *b, int n) {
  while (n > 0) {
    int k = send(c->fd, b, n, MSG_NOSIGNAL);
    if (k < 0) {
      if (errno != EAGAIN) return;
      usleep(50);
      continue;
    }
    b += k;
    n -= k;
  }
}

static void flush(Thread *t, Connection *c) {
  int n;
  while ((n = BIO_read(c->w, t->raw, sizeof t->raw)) > 0) send_all(c, t->raw, n);
}

/* Through the proxy, listeners answer a HEAD only for such a record. */
#define WHOLE_HEADERS ",\"contentType\":\"text/plain\",\"userMetadata\":{\":headers\":\"whole\"}"

static int json_request(Thread *t, Connection *c) {
  char *b = t->raw, *p = bucket(PUT_TEXT(b, "{\"bucket\":\""), c->item);
  const char *op;
  if (c->kind == WRITE && c->id == 0) {
    op = "put";
    c->floor = *canary + 1;
    p = b + sprintf(b, "{\"bucket\":\"tenant-00\",\"key\":\"canary\",\"etag\":\"e\",\"size\":%ld%s}",
                    c->floor, WHOLE_HEADERS);
  } else {
    op = "batch";
    p = PUT_TEXT(p, "\",\"ops\":[");
    for (int k = 0; k < (c->kind == LOAD ? 1000 : batch); k++) {
      long i =
          c->kind == LOAD
              ? c->item + k
              : (next_random(t) % (keys / 1000 / buckets) * buckets + c->item / 1000 % buckets) *
                        1000 +
                    (c->item + k * 7) % 1000;
      p = PUT_TEXT(
          etag(PUT_TEXT(size(PUT_TEXT(key(PUT_TEXT(p, "{\"op\":\"put\",\"key\":\""), i, 2, 0, 0),
                                      "\",\"size\":"),
                             i),
                        ",\"etag\":\""),
               i),
          "\"" WHOLE_HEADERS "},");
    }
    p = PUT_TEXT(p - 1, "]}");
  }
  int n = sprintf(t->out,
                  "POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                  "%s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n",
                  op, token, (int)(p - b));
  memcpy(t->out + n, b, p - b);
  return n + (p - b);
}

// Writes a signed request, and returns its length.
static int s3_request(Thread *t, Connection *c) {
  char path[300], query[400], id[40], ref[700], canon[2500], *p;
  int k = c->kind;
  const char *verb = k == HEAD || k == CANARY ? "HEAD" : k == MAKE_BUCKETS ? "PUT" : "GET";
  p = bucket(PUT_TEXT(path, "/"), c->item);
  if (k == HEAD) p = key(PUT_TEXT(p, "/"), c->item, 2, 1, c->miss);
  if (k == CANARY) p = PUT_TEXT(path, "/tenant-00/canary");
  *p = 0;
  p = query;
  if (k == LIST_2)
    p = key(PUT_TEXT(p, "delimiter=%2F&list-type=2&max-keys=2&prefix="), c->item, 1, 2, 0);
  if (k == LIST_20)
    p = key(PUT_TEXT(p, "delimiter=%2F&list-type=2&max-keys=5000&prefix="), c->item, 1, 2, 0);
  if (k == LIST_1000) p = key(PUT_TEXT(p, "list-type=2&max-keys=5000&prefix="), c->item, 0, 2, 0);
  *p = 0;
  *uuid(id, next_random(t)) = 0;
  uint64_t fs = mix(c->id / 50), span = next_random(t);
  p = dec(
      PUT_TEXT(uuid(PUT_TEXT(ref, "https://audit.example.org/hadoop/1/op_get_file_status/"), fs),
               "-"),
      span, 8);
  p = key(PUT_TEXT(p, "/?op=op_get_file_status&p1="), c->item, 2, 0, c->miss);
  p = dec(PUT_TEXT(uuid(PUT_TEXT(uuid(PUT_TEXT(p, "&pr=spark&ps="), ~fs), "&id="), fs), "-"), span,
          8);
  *PUT_TEXT(uuid(PUT_TEXT(p, "&t0=3&fs="), fs), "&t1=3&ts=1799387653200") = 0;
  const char *names =
      "amz-sdk-invocation-id;amz-sdk-request;host;referer;x-amz-content-sha256;x-amz-date";
  p = stpcpy(PUT_TEXT(stpcpy(PUT_TEXT(stpcpy(canon, verb), "\n"), path), "\n"), query);
  p = stpcpy(PUT_TEXT(stpcpy(PUT_TEXT(p, "\namz-sdk-invocation-id:"), id),
                      "\namz-sdk-request:attempt=1; max=6\nhost:"),
             host);
  p = stpcpy(PUT_TEXT(p, "\nreferer:"), ref);
  p = PUT_TEXT(
      stpcpy(PUT_TEXT(
                 stpcpy(PUT_TEXT(p, "\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:"), stamp),
                 "\n\n"),
             names),
      "\nUNSIGNED-PAYLOAD");
  unsigned char h[32];
  SHA256_CTX x;
  SHA256_Init(&x);
  SHA256_Update(&x, canon, p - canon);
  SHA256_Final(h, &x);
  p = PUT_TEXT(stpcpy(PUT_TEXT(stpcpy(PUT_TEXT(canon, "AWS4-HMAC-SHA256\n"), stamp), "\n"), day),
               "/us-east-1/s3/aws4_request\n");
  for (int i = 0; i < 32; i++) p = hex(p, h[i], 2);
  x = cred.in;
  SHA256_Update(&x, canon, p - canon);
  SHA256_Final(h, &x);
  x = cred.out;
  SHA256_Update(&x, h, 32);
  SHA256_Final(h, &x);
  p = stpcpy(PUT_TEXT(stpcpy(t->out, verb), " "), path);
  if (*query) p = stpcpy(PUT_TEXT(p, "?"), query);
  p = stpcpy(
      PUT_TEXT(stpcpy(PUT_TEXT(p, " HTTP/1.1\r\nHost: "), host), "\r\namz-sdk-invocation-id: "),
      id);
  p = stpcpy(PUT_TEXT(stpcpy(PUT_TEXT(p,
                                      "\r\namz-sdk-request: attempt=1; max=6\r\nAuthorization: "
                                      "AWS4-HMAC-SHA256 Credential="),
                             cred.ak),
                      "/"),
             day);
  p = PUT_TEXT(stpcpy(PUT_TEXT(p, "/us-east-1/s3/aws4_request, SignedHeaders="), names),
               ", Signature=");
  for (int i = 0; i < 32; i++) p = hex(p, h[i], 2);
  p = stpcpy(PUT_TEXT(p, "\r\nReferer: "), ref);
  if (*verb == 'P') p = PUT_TEXT(p, "\r\nContent-Length: 0");
  p = stpcpy(
      PUT_TEXT(
          p,
          "\r\nUser-Agent: Hadoop 3.5.0 aws-sdk-java/2.59.7 md/io#sync md/http#Apache ua/2.1 "
          "api/S3#2.59.x os/Linux#6.1.0-28-amd64 lang/java#25.0.3 "
          "md/OpenJDK_64-Bit_Server_VM#25.0.3+9-LTS md/vendor#Eclipse_Adoptium m/F,AL,N,N,a,c,G "
          "hll/cross-region\r\nx-amz-content-sha256: UNSIGNED-PAYLOAD\r\nX-Amz-Date: "),
      stamp);
  return PUT_TEXT(p, "\r\nConnection: Keep-Alive\r\n\r\n") - t->out;
}

static void request(Thread *t, Connection *c, double start) {
  c->kind = mode;
  c->item = next_random(t) % keys;
  c->miss = 0;
  if (mode == MIX) {
    int r = next_random(t) % 1000;
    c->kind = r < 800 ? HEAD : r < 900 ? LIST_2 : r < 995 ? LIST_20 : LIST_1000;
  }
  if (c->kind == HEAD) c->miss = next_random(t) % 100 < 15;
  if (c->kind == HEAD && canary && *canary && next_random(t) % 200 == 0)
    c->kind = CANARY, c->miss = 0, c->floor = *canary;
  if (mode == LOAD || mode == MAKE_BUCKETS) {
    c->item = __sync_fetch_and_add(&next_item, 1000);
    if (c->item >= keys) return;
  }
  int n = c->kind == LOAD || c->kind == WRITE ? json_request(t, c) : s3_request(t, c);
  c->state = BUSY;
  c->len = c->need = 0;
  c->start = start;
  SSL_write(c->ssl, t->out, n);
  flush(t, c);
}

static void prepare(Connection *c) {
  c->ssl = SSL_new(ctx);
  c->r = BIO_new(BIO_s_mem());
  c->w = BIO_new(BIO_s_mem());
  SSL_set_bio(c->ssl, c->r, c->w);
  SSL_set_tlsext_host_name(c->ssl, host);
  SSL_connect(c->ssl);
}

static void dial(Thread *t, Connection *c) {
  int one = 1;
  struct linger l = {1, 0};
  c->fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  if (c->fd < 0) {
    perror("socket");
    exit(2);
  }
  setsockopt(c->fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
  setsockopt(c->fd, SOL_SOCKET, SO_LINGER, &l, sizeof l);
  struct sockaddr_in a = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  connect(c->fd, (void *)&a, sizeof a);
  prepare(c);
  c->state = CONNECTING;
  c->start = now();
  t->pending++;
  epoll_ctl(t->epoll, EPOLL_CTL_ADD, c->fd, &(struct epoll_event){EPOLLOUT, {.ptr = c}});
}

static void hangup(Thread *t, Connection *c) {
  if (c->state < IDLE) t->pending--;
  close(c->fd);
  SSL_free(c->ssl);
  c->ssl = 0;
  c->state = DEAD;
  ERR_clear_error();
}

static void broke(Thread *t, Connection *c) {
  if (measuring && c->state != IDLE) t->broken++;
  hangup(t, c);
  dial(t, c);
}

static void ready(Thread *t, Connection *c, int fresh) {
  c->state = IDLE;
  if (fresh) t->pending--;
  if (rate || !in_turn(0))
    t->q[t->idle_tail++ & 0xfffff] = c - t->c;
  else
    request(t, c, now());
}

// Whether the text from w to we comes soon after *at, which then moves past it.
static int has(char **at, char *end, char *w, char *we) {
  char *f = memmem(*at, end - *at > 1500 ? 1500 : end - *at, w, we - w);
  if (f) *at = f + (we - w);
  return !!f;
}

// Whether an answer is what the data calls for.
static int is_right(Connection *c, int status) {
  char w[300], *b = c->buf, *e = b + c->len, *at = b;
  int k = c->kind;
  if (!check || (k >= LOAD && k <= MAKE_BUCKETS)) return status == 200;
  if (status != (c->miss ? 404 : 200)) return 0;
  if (k == HEAD) {
    if (c->miss) return 1;
    if (!has(&at, e, w, etag(w, c->item))) return 0;
    at = b;
    return has(&at, e, w, size(w, c->item));
  }
  if (k == CANARY) return atol(strcasestr(b, "content-length:") + 15) >= c->floor;
  int n = k == LIST_2 ? 2 : k == LIST_1000 ? 1000 : 20;
  long first = c->item - c->item % (n == 1000 ? 1000 : 20);
  at = b + c->head_length;
  for (long i = first; i < first + n; i++) {
    if (!(at = strstr(at, "<Key>"))) return 0;
    char *we = key(w, i, 2, 0, 0);
    if (strncmp(at += 5, w, we - w)) return 0;
    at += we - w;
    if (i % n == c->item % n) {
      char *a = at;
      if (!has(&a, e, w, etag(w, i))) return 0;
      a = at;
      if (!has(&a, e, w, size(w, i))) return 0;
    }
  }
  return !strstr(at, "<Key>");
}

static void answered(Thread *t, Connection *c) {
  int status = atoi(c->buf + 9), good = is_right(c, status);
  double lat = now() - c->start;
  static int shown;
  if (status == 299) {
    t->elsewhere += measuring;
    return ready(t, c, 0);
  }  // The stand-in for Quarry.
  if (!good && __sync_fetch_and_add(&shown, 1) < number_option("show", 1))
    fprintf(stderr, "unexpected (%s %ld miss=%d floor=%ld): %.600s\n", MODES[c->kind], c->item,
            c->miss, c->floor, c->buf);
  if (!good && status < 500) t->wrong++;
  if (measuring) {
    if (good) {
      t->ok++;
      t->bytes += c->len;
      int h = log(lat * 1e6 + 1) * 70;
      t->hist[h < HISTOGRAM_SLOTS ? h : HISTOGRAM_SLOTS - 1]++;
    } else if (status >= 500)
      t->refused++;
  }
  if (good && c->kind == WRITE && c->id == 0) *canary = c->floor;
  if (mode == LOAD || mode == MAKE_BUCKETS) __sync_fetch_and_add(&done_items, 1000);
  c->buf[c->head_length] = 0;
  if (strstr(c->buf, "onnection: close")) {
    hangup(t, c);
    dial(t, c);
  } else
    ready(t, c, 0);
}

static void event(Thread *t, Connection *c, int ev) {
  if (c->state == DEAD) return;
  if (c->state == CONNECTING) {
    if (ev & (EPOLLERR | EPOLLHUP)) {
      usleep(200);
      return broke(t, c);
    }
    epoll_ctl(t->epoll, EPOLL_CTL_MOD, c->fd, &(struct epoll_event){EPOLLIN, {.ptr = c}});
    c->state = SHAKING;
    return flush(t, c);
  }
  int n = recv(c->fd, t->raw, sizeof t->raw, 0);
  if (n <= 0) {
    if (n == 0 || errno != EAGAIN) broke(t, c);
    return;
  }
  BIO_write(c->r, t->raw, n);
  if (c->state == SHAKING) {
    int r = SSL_connect(c->ssl);
    flush(t, c);
    if (r == 1)
      ready(t, c, 1);
    else if (SSL_get_error(c->ssl, r) != SSL_ERROR_WANT_READ)
      broke(t, c);
    return;
  }
  if (c->cap < c->len + n + 17000) c->buf = realloc(c->buf, c->cap = c->len + n + 18000);
  while ((n = SSL_read(c->ssl, c->buf + c->len, c->cap - c->len - 1)) > 0) {
    c->len += n;
    if (!BIO_pending(c->r)) break;
  }
  if (c->state != BUSY) return;
  c->buf[c->len] = 0;
  if (!c->need) {
    char *e = strstr(c->buf, "\r\n\r\n");
    if (!e) return;
    c->need = c->head_length = e + 4 - c->buf;
    if (c->kind != HEAD && c->kind != CANARY) {
      *e = 0;
      char *l = strcasestr(c->buf, "content-length:");
      *e = '\r';
      c->need = l ? c->head_length + atoi(l + 15) : -1;
    }
  }
  if (c->need < 0 ? !strcmp(c->buf + c->len - 7, "\r\n0\r\n\r\n") : c->len >= c->need)
    answered(t, c);
}

static void *run(void *arg) {
  Thread *t = arg;
  struct epoll_event ev[64];
  t->epoll = epoll_create1(0);
  t->c = calloc(t->n, sizeof(Connection));
  t->q = calloc(1 << 20, 4);
  for (int i = 0; i < t->n; i++) {
    t->c[i].id = i * threads + t->id;
  }
  __sync_fetch_and_add(&prepared, 1);
  while (!go) usleep(100);
  for (t->due = now(); !stop;) {
    while (t->opened < t->n && t->pending < 64 &&
           t->opened < 1 + (now() - started_at) * ramp / threads) {
      Connection *c = t->c + t->opened++;
      dial(t, c);
      struct tcp_info ti;
      socklen_t tl = sizeof ti;
      getsockopt(c->fd, IPPROTO_TCP, TCP_INFO, &ti, &tl);
      if (ti.tcpi_state == TCP_ESTABLISHED) event(t, c, EPOLLOUT);
    }
    if (rate) {
      double n = now();
      if (!measuring && t->due < n - 0.005) t->due = n;
      for (int k = 0; k < 64 && t->due <= n && t->idle_head != t->idle_tail; k++) {
        Connection *c = t->c + t->q[t->idle_head++ & 0xfffff];
        if (c->state == IDLE) {
          request(t, c, t->due);
          t->due += threads / rate;
        }
      }
    }
    while (!rate && t->idle_head != t->idle_tail && in_turn(0)) {
      Connection *c = t->c + t->q[t->idle_head++ & 0xfffff];
      if (c->state == IDLE) request(t, c, now());
    }
    // On loopback a server would pay for waking a sleeping generator, so this one spins.
    int n = epoll_pwait2(
        t->epoll, ev, 64,
        &(struct timespec){0, spin && in_turn(0) ? 0
                              : slots > 1        ? 2000000
                              : rate ? (t->due <= now() && t->idle_head != t->idle_tail ? 0
                                        : rate < 1500                                   ? 1000000
                                                                                        : 200000)
                                     : 20000000},
        0);
    for (int i = 0; i < n; i++) event(t, ev[i].data.ptr, ev[i].events);
  }
  return 0;
}

static double cpu(int pid) {
  clockid_t c;
  struct timespec t = {0};
  if (!clock_getcpuclockid(pid, &c)) clock_gettime(c, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

// CPU seconds of a process's threads that have this in their names.
static double cpu_of_threads(int pid, const char *name) {
  char f[400], b[64];
  double sum = 0;
  sprintf(f, "/proc/%d/task", pid);
  DIR *d = opendir(f);
  struct dirent *e;
  while (d && (e = readdir(d))) {
    sprintf(f, "/proc/%d/task/%s/comm", pid, e->d_name);
    FILE *h = fopen(f, "r");
    if (!h) continue;
    int is = fgets(b, 64, h) && strstr(b, name);
    fclose(h);
    if (!is) continue;
    sprintf(f, "/proc/%d/task/%s/schedstat", pid, e->d_name);
    if ((h = fopen(f, "r"))) {
      if (fgets(b, 64, h)) sum += atof(b) / 1e9;
      fclose(h);
    }
  }
  if (d) closedir(d);
  return sum;
}

static double stolen() {
  double v[8] = {0};
  FILE *f = fopen("/proc/stat", "r");
  if (fscanf(f, "cpu %lf %lf %lf %lf %lf %lf %lf %lf", v, v, v, v, v, v, v, v + 7) < 8) v[7] = 0;
  fclose(f);
  return v[7] / sysconf(_SC_NPROCESSORS_CONF);
}

// Derives the signing key, and keeps both halves of its HMAC begun.
static void set_credential(const char *ak, const char *sk) {
  unsigned char k[64] = {0}, pad[64];
  char first[500];
  sprintf(first, "AWS4%s", sk);
  strcpy(cred.ak, ak);
  HMAC(EVP_sha256(), first, strlen(first), (void *)day, 8, k, 0);
  const char *parts[] = {"us-east-1", "s3", "aws4_request"};
  for (int i = 0; i < 3; i++) HMAC(EVP_sha256(), k, 32, (void *)parts[i], strlen(parts[i]), k, 0);
  for (int o = 0; o < 2; o++) {
    SHA256_CTX *x = o ? &cred.out : &cred.in;
    for (int i = 0; i < 64; i++) pad[i] = k[i] ^ (o ? 0x5c : 0x36);
    SHA256_Init(x);
    SHA256_Update(x, pad, 64);
  }
}

int main(int argc, char **argv) {
  argc_ = argc;
  argv_ = argv;
  for (mode = 0; strcmp(MODES[mode], option("mode", "head")); mode++);
  port = number_option("port", 0);
  conns = number_option("conns", 1024);
  threads = number_option("threads", 1);
  check = number_option("check", 1);
  buckets = number_option("buckets", 40);
  batch = number_option("batch", 40);
  keys = number_option("keys", 2e6);
  rate = number_option("rate", 0);
  slot = number_option("slot", 0);
  slots = number_option("slots", 1);
  spin = number_option("spin", !rate && !(mode >= LOAD && mode <= MAKE_BUCKETS));
  ramp = number_option("ramp", 1e9);
  started_at = now();
  token = getenv("QUARRY_META_TOKEN");
  time_t tt = time(0);
  strftime(stamp, 20, "%Y%m%dT%H%M%SZ", gmtime(&tt));
  memcpy(day, stamp, 8);
  set_credential(getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"));
  if (option("canary", 0)) {
    int f = open(option("canary", 0), O_RDWR | O_CREAT, 0600);
    if (ftruncate(f, 8)) return 2;
    canary = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, f, 0);
  }
  ctx = SSL_CTX_new(TLS_client_method());
  SSL_CTX_set1_groups_list(ctx, "X25519:P-256");
  SSL_CTX_set_ciphersuites(ctx, "TLS_AES_128_GCM_SHA256");
  Thread *ts = calloc(threads, sizeof(Thread));
  pthread_t th;
  for (int i = 0; i < threads; i++) {
    ts[i].id = i;
    ts[i].n = conns / threads;
    ts[i].rng = mix(now() * 1e6 + i);
    pthread_create(&th, 0, run, ts + i);
  }
  int pids[8], np = 0;
  char names[8][32], *list = strdup(option("pids", ""));
  for (char *s; (s = strsep(&list, ",")) && sscanf(s, "%31[^:]:%d", names[np], pids + np) == 2;)
    np++;
  strcpy(names[np], "gen");
  pids[np++] = getpid();
  int finite = mode == LOAD || mode == MAKE_BUCKETS;
  while (prepared < threads) usleep(1000);
  if (!finite) {
    go = 1;
    for (int i = 0, w = 0; i < threads; i++)
      while ((ts[i].opened < ts[i].n || ts[i].pending) && w++ < 2000) usleep(10000);
    usleep(number_option("warm", 1) * 1e6);
  }
  while (time(0) < number_option("at", 0)) usleep(5000);
  double c0[8] = {0}, l0 = 0, j0 = 0, el = 0, secs = number_option("secs", 5), s0 = stolen();
  measured_from = now();
  for (int over = 0; !over;) {
    while (!in_turn(.15)) usleep(2000);
    j0 -= cpu_of_threads(pids[0], "Compiler");
    l0 -= cpu_of_threads(pids[0], "request");
    for (int i = 0; i < np; i++) c0[i] -= cpu(pids[i]);
    el -= now();
    measuring = go = 1;
    while (!(over = finite ? done_items >= keys : now() - measured_from >= secs) && in_turn(.15))
      usleep(4000);
    measuring = 0;
    el += now();
    for (int i = 0; i < np; i++) c0[i] += cpu(pids[i]);
    l0 += cpu_of_threads(pids[0], "request");
    j0 += cpu_of_threads(pids[0], "Compiler");
  }
  static Thread a;
  for (Thread *t = ts; t < ts + threads; t++) {
    a.ok += t->ok;
    a.elsewhere += t->elsewhere;
    a.wrong += t->wrong;
    a.refused += t->refused;
    a.broken += t->broken;
    a.bytes += t->bytes;
    for (int h = 0; h < HISTOGRAM_SLOTS; h++) a.hist[h] += t->hist[h];
  }
  double q[] = {.5, .99, 1};
  for (int i = 0; i < 3; i++) {
    long s = 0;
    int h = 0;
    for (; h < HISTOGRAM_SLOTS - 1 && (s += a.hist[h]) < q[i] * a.ok - 1; h++);
    q[i] = exp((h + .5) / 70) / 1000;
  }
  printf(
      "%-14s %-8s %7.0f/s p50=%.1f p99=%.1f max=%.0f ms ok=%ld wrong=%ld 5xx=%ld broken=%ld B=%ld "
      "%.1fs",
      option("label", "-"), MODES[mode], a.ok / el, q[0], q[1], q[2], a.ok, a.wrong, a.refused,
      a.broken, a.bytes / (a.ok + !a.ok), el);
  for (int i = 0; i < np; i++)
    printf(" %s=%.2fus(%.2fc)", names[i], c0[i] * 1e6 / a.ok, c0[i] / el);
  if (a.elsewhere) printf(" TO-QUARRY=%ld", a.elsewhere);
  if (l0 > 0) printf(" loops=%.2fus jit=%.2fc", l0 * 1e6 / a.ok, j0 / el);
  printf(" steal=%.0f%%\n", (stolen() - s0) / (now() - measured_from));
  fflush(stdout);
  _exit(a.wrong || (finite && a.refused + a.broken));
}
