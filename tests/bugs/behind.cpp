// Preloaded, it holds a process's clocks back by the seconds in the first byte of the file $LAG,
// as a hypervisor's pause would.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#define NEXT(f) ((decltype(&f))dlsym(RTLD_NEXT, #f))
static int lag() {
  static auto* seconds =
      (volatile char*)mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("LAG"), O_RDONLY), 0);
  return *seconds;
}
static timespec on(timespec t) { return {t.tv_sec + lag(), t.tv_nsec}; }
extern "C" {
int clock_gettime(clockid_t c, timespec* t) {
  static auto f = NEXT(clock_gettime);
  int l;
  do {
    l = lag();
    f(c, t);
  } while (l != lag());
  if (c != CLOCK_MONOTONIC_RAW && c != 2 && c != 3) t->tv_sec -= l;
  return 0;
}
int clock_nanosleep(clockid_t c, int abs, const timespec* t, timespec* r) {
  timespec u = abs ? on(*t) : *t;
  return NEXT(clock_nanosleep)(c, abs, &u, r);
}
int pthread_cond_clockwait(pthread_cond_t* v, pthread_mutex_t* m, clockid_t c, const timespec* t) {
  timespec u = on(*t);
  return NEXT(pthread_cond_clockwait)(v, m, c, &u);
}
int timerfd_settime(int d, int abs, const itimerspec* t, itimerspec* o) {
  itimerspec u = *t;
  if (abs && u.it_value.tv_sec) u.it_value = on(u.it_value);
  return NEXT(timerfd_settime)(d, abs, &u, o);
}
long syscall(long n, long a, long b, long c, long d, long e, long g) {
  timespec u;
  if (n == SYS_futex && (b & 127) == 9 && d) u = on(*(timespec*)d), d = (long)&u;
  return NEXT(syscall)(n, a, b, c, d, e, g);
}
}
