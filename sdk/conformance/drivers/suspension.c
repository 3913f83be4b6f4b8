/* Preloaded, this takes the seconds in the file $SLEPT off the process's monotonic clock, and off no other, as a suspension does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *slept; /* seconds */
__attribute__((constructor)) static void begin(void) { slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0); }
#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
int clock_gettime(clockid_t id, struct timespec *t) {
  REAL(clock_gettime);
  int r = real(id, t);
  if (slept && (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_MONOTONIC_RAW)) t->tv_sec -= *slept;
  return r;
}
/* The kernel's clock has not stopped, so deadlines are put forward by as much. */
static struct timespec later(const struct timespec *t) { struct timespec u = *t; if (slept && u.tv_sec < 1000000000) u.tv_sec += *slept; return u; }
int clock_nanosleep(clockid_t id, int flags, const struct timespec *t, struct timespec *left) {
  REAL(clock_nanosleep); struct timespec u = flags ? later(t) : *t; return real(id, flags, &u, left);
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) { REAL(pthread_cond_timedwait); struct timespec u = later(t); return real(c, m, &u); }
int sem_clockwait(sem_t *s, clockid_t id, const struct timespec *t) { REAL(sem_clockwait); struct timespec u = later(t); return real(s, id, &u); }
