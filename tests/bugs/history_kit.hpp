// Shared by the scripts beside it.
#pragma once
#ifdef DISK
// disk BACKING MOUNT MS: a file system that passes all on to BACKING. A sync takes MS if its file
// has grown, and otherwise no time. While BACKING.frozen exists, writes and syncs wait, as under
// `fsfreeze`. While BACKING.hung exists, reads do too.
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <atomic>
#include <string>
static std::string back;
static int sync_ms;
static std::atomic<bool> grown[4096];
static bool on(const char* flag) { return access((back + flag).c_str(), F_OK) == 0; }
static int r(long x) { return x < 0 ? -errno : (int)x; }
static void gate(bool writes) {
  while (on(".hung") || (writes && on(".frozen"))) usleep(10000);
}
#define P(p) (back + p).c_str()
int main(int, char** v) {
  back = v[1];
  sync_ms = atoi(v[3]);
  umask(0);
  fuse_operations o{};
  using F = fuse_file_info*;
  using S = const char*;
  o.init = [](fuse_conn_info*, fuse_config* c) {
    c->use_ino = c->hard_remove = c->direct_io = 1;
    c->entry_timeout = c->attr_timeout = c->negative_timeout = 0;
    return (void*)0;
  };
  o.getattr = [](S p, struct stat* s, F f) { return r(f ? fstat(f->fh, s) : lstat(P(p), s)); };
  o.readdir = [](S p, void* b, fuse_fill_dir_t fill, off_t, F, fuse_readdir_flags) {
    DIR* d = opendir(P(p));
    if (!d) return -errno;
    while (dirent* e = readdir(d)) fill(b, e->d_name, 0, 0, {});
    closedir(d);
    return 0;
  };
  o.mkdir = [](S p, mode_t m) { return r(mkdir(P(p), m)); };
  o.unlink = [](S p) { return r(unlink(P(p))); };
  o.rmdir = [](S p) { return r(rmdir(P(p))); };
  o.rename = [](S a, S b, unsigned f) { return r(renameat2(AT_FDCWD, P(a), AT_FDCWD, P(b), f)); };
  o.link = [](S a, S b) { return r(link(P(a), P(b))); };
  o.chmod = [](S p, mode_t m, F f) { return r(f ? fchmod(f->fh, m) : chmod(P(p), m)); };
  o.chown = [](S, uid_t, gid_t, F) { return 0; };
  o.utimens = [](S, const timespec*, F) { return 0; };
  o.truncate = [](S p, off_t n, F f) {
    gate(true);
    return r(f ? ftruncate(f->fh, n) : truncate(P(p), n));
  };
  o.open = [](S p, F f) {
    int d = open(P(p), f->flags & ~O_DIRECT);
    f->fh = d;
    return d < 0 ? -errno : 0;
  };
  o.create = [](S p, mode_t m, F f) {
    gate(true);
    int d = open(P(p), f->flags & ~O_DIRECT, m);
    f->fh = d;
    return d < 0 ? -errno : 0;
  };
  o.read = [](S, char* b, size_t n, off_t at, F f) {
    gate(false);
    return r(pread(f->fh, b, n, at));
  };
  o.write = [](S, S b, size_t n, off_t at, F f) {
    gate(true);
    struct stat s;
    fstat(f->fh, &s);
    if (at + (off_t)n > s.st_size) grown[f->fh] = true;
    return r(pwrite(f->fh, b, n, at));
  };
  o.statfs = [](S p, struct statvfs* s) { return r(statvfs(P(p), s)); };
  o.release = [](S, F f) { return r(close(f->fh)); };
  o.fsync = [](S, int, F f) {
    if (grown[f->fh].exchange(false)) usleep(sync_ms * 1000);
    gate(true);
    return 0;
  };
  o.fsyncdir = [](S, int, F) {
    gate(true);
    return 0;
  };
  char* a[] = {v[0], (char*)"-f", v[2]};
  return fuse_main(3, a, &o, nullptr);
}
#else
// logger NAME busy|once|patient RUN_FOLDER: opens its log, reads it, saves one commit and prints
// `saved`. It exits with 1 when a call fails or takes 5 s. `busy` then goes on committing 200 times
// a second. `patient` calls again after `timed_out`, as logs.md says. ROW sets the bytes of a
// record.
#include <hearsay/hearsay.hpp>
#include <iostream>
#include <thread>
using namespace hearsay;
using namespace std::chrono_literals;
int main(int, char** v) {
  const std::string mode = v[2], row(getenv("ROW") ? atoi(getenv("ROW")) : 100, 'x');
  auto soon = [] { return Clock::now() + 5s; };
  auto need = [&](const char* name, auto call) {
    for (;;) {
      auto r = call();
      if (r) return r;
      std::cout << name << ": " << r.error().message() << std::endl;
      if (mode != "patient" || r.error().code != Errc::timed_out) _Exit(1);
    }
  };
  auto w = *need("open", [&] { return Worker::open({.fleet = v[3], .name = v[1]}); });
  auto log = *need("open_log", [&] { return w->open_log(soon()); });
  while (*need("next", [&] { return log->next(soon()); })) {
  }
  auto commit = [&] {
    need("append", [&] { return log->append(as_bytes(row), soon()); });
    return *need("commit", [&] { return log->commit(); });
  };
  const Stamp first = commit();
  need("wait_for_copies", [&] { return w->wait_for_copies(first, soon()); });
  std::cout << "saved" << std::endl;
  for (; mode == "busy"; std::this_thread::sleep_for(5ms)) commit();
  (void)w->close(soon());
}
#endif
