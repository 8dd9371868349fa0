// power_disk BACKING MOUNT: a file system with a volatile cache. BACKING shows what the cache
// holds. SIGUSR1 cuts the power: BACKING then gets what was synced, and a random part of the rest,
// sector by sector (none of it if BACKING.strict exists), and the program ends. Other faults last
// while these exist: BACKING.slow (each sync takes so many ms), .hung, .full, .eio (writes and
// syncs fail), .syncfail (half of the syncs fail, and lose their writes), .unreadable (reads of
// `copies` fail). If BACKING.only exists, faults strike only files whose names start with its
// content.
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <vector>
using namespace std;
struct Op {
  off_t at;
  string bytes;
};  // No bytes: a truncation.
struct Node {
  string disk;
  vector<Op> cached;
};
using Names = map<string, shared_ptr<Node>>;
string back;
mutex mu;
Names names;
vector<Names> folder;
map<int, shared_ptr<Node>> opened;
#define P(p) (back + p).c_str()
#define LOCK lock_guard hold(mu)
bool on(const char* f, const char* p = 0) {
  if (access(P(f), F_OK)) return false;
  string only;
  ifstream(back + ".only") >> only;
  return only.empty() || (p && string(p + 1).starts_with(only));
}
void nap(const char* p) {
  int ms = 0;
  if (on(".slow", p)) ifstream(back + ".slow") >> ms;
  usleep(ms * 1000 + rand() % (getenv("SYNC_US") ? atoi(getenv("SYNC_US")) : 1000));
}
int r(long x) { return x < 0 ? -errno : (int)x; }
int gate(const char* p) {
  while (on(".hung", p)) usleep(10000);
  return on(".eio", p) ? -EIO : 0;
}
void flush(Node& n, int percent) {
  for (Op& o : n.cached) {
    if (o.bytes.empty() && rand() % 100 < percent) n.disk.resize(o.at);
    const size_t unit = rand() % 2 ? 512 : 4096;
    for (size_t k = 0, len; k < o.bytes.size(); k += len) {
      len = min(o.bytes.size() - k, unit - (o.at + k) % unit);
      if (rand() % 100 >= percent) continue;
      n.disk.resize(max(n.disk.size(), o.at + k + len));
      n.disk.replace(o.at + k, len, o.bytes, k, len);
    }
  }
  n.cached.clear();
}
int main(int, char** v) {
  back = v[1];
  umask(0);
  srand(getpid() ^ time(0));
  fuse_operations o{};
  using F = fuse_file_info*;
  using S = const char*;
  for (auto& e : filesystem::recursive_directory_iterator(back))
    if (e.is_regular_file()) {
      ifstream in(e.path());
      names[e.path().string().substr(back.size())] =
          make_shared<Node>(string(istreambuf_iterator(in), {}));
    }
  folder = {names};
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &set, 0);
  thread([&] {
    int s;
    sigwait(&set, &s);
    LOCK;
    const bool strict = !access(P(".strict"), F_OK) || rand() % 2;
    for (auto& [p, n] : names) unlink(P(p));
    for (auto& [p, n] : folder[strict ? 0 : rand() % folder.size()]) {
      flush(*n, strict ? 0 : rand() % 130);
      ofstream(back + p) << n->disk;
      chmod(P(p), 0600);
    }
    _exit(0);
  }).detach();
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
  o.rmdir = [](S p) { return r(rmdir(P(p))); };
  o.unlink = [](S p) {
    LOCK;
    if (unlink(P(p))) return -errno;
    names.erase(p);
    folder.push_back(names);
    return 0;
  };
  o.rename = [](S a, S b, unsigned f) {
    LOCK;
    if (renameat2(AT_FDCWD, P(a), AT_FDCWD, P(b), f)) return -errno;
    names[b] = names[a];
    names.erase(a);
    folder.push_back(names);
    return 0;
  };
  o.chmod = [](S p, mode_t m, F f) { return r(f ? fchmod(f->fh, m) : chmod(P(p), m)); };
  o.chown = [](S, uid_t, gid_t, F) { return 0; };
  o.utimens = [](S, const timespec*, F) { return 0; };
  o.truncate = [](S p, off_t n, F f) {
    if (int e = gate(p)) return e;
    LOCK;
    (f ? opened[f->fh] : names[p])->cached.push_back({n});
    return r(f ? ftruncate(f->fh, n) : truncate(P(p), n));
  };
  static auto create = [](S p, mode_t m, F f) {
    LOCK;
    int d = open(P(p), f->flags & ~O_DIRECT, m);
    if (d < 0) return -errno;
    if (!names.contains(p)) names[p] = make_shared<Node>(), folder.push_back(names);
    opened[f->fh = d] = names[p];
    if (f->flags & O_TRUNC) names[p]->cached.push_back({0});
    return 0;
  };
  o.create = create;
  o.open = [](S p, F f) { return create(p, 0, f); };
  o.read = [](S p, char* b, size_t n, off_t at, F f) {
    if (p && string(p) == "/copies" && on(".unreadable", p)) return -EIO;
    return r(pread(f->fh, b, n, at));
  };
  o.write = [](S p, S b, size_t n, off_t at, F f) {
    if (int e = gate(p)) return e;
    struct stat s;
    fstat(f->fh, &s);
    if (on(".full", p) && at + (off_t)n > (s.st_size + 4095) / 4096 * 4096) return -ENOSPC;
    LOCK;
    opened[f->fh]->cached.push_back({at, string(b, n)});
    return r(pwrite(f->fh, b, n, at));
  };
  o.statfs = [](S p, struct statvfs* s) { return r(statvfs(P(p), s)); };
  o.release = [](S, F f) {
    LOCK;
    opened.erase(f->fh);
    return r(close(f->fh));
  };
  o.fsync = [](S p, int, F f) {
    nap(p);
    const bool fails = gate(p) || (on(".syncfail", p) && rand() % 2);
    LOCK;
    Node& n = *opened[f->fh];
    flush(n, fails ? rand() % 130 : 100);
    if (fails && p && string(p) == "/copies") {
      struct stat s;
      fstat(f->fh, &s);
      string d = n.disk;
      d.resize(s.st_size);
      pwrite(f->fh, d.data(), d.size(), 0);
    }  // It is read past the cache.
    return fails ? -EIO : 0;
  };
  o.fsyncdir = [](S p, int, F) {
    nap(p);
    if (gate(p) || (on(".syncfail", p) && rand() % 2)) return -EIO;
    LOCK;
    folder = {names};
    return 0;
  };
  char* a[] = {v[0], (char*)"-f", v[2]};
  return fuse_main(3, a, &o, nullptr);
}
