#!/bin/bash
# Rank 3. The fix of rewrites-break-backups ("files that were being read went") covers only the run that the reader is in. J5: a commit that is being read outlasts a rewrite.
# Steps: four machines, with disks as the manual sizes them for a log_quota of 64 MiB. A log of 24 MiB was written by four incarnations. `hearsay log read` reads it over 10 Mbit/s, while the
#   worker rewrites it every second or two. The read exits with 7 part of the way. (`snapshot --out` tries again, and should then meet a log of one run; not tried.)
# Cause (read): LogRemoval::tick counts a file as `awaited` only if `being_read == file.run`. The later runs of the same commit only linger, and as the oldest they go first.
# Repeats: every run with three or four incarnations; one run with two passed. The last release fails even with one. CONTROL=1: one incarnation wrote it all.
# Not in CI: its set-up has not been tried on crowded cores.
. "$(dirname "$(realpath "$0")")/common.sh"
cat > logs_kit.py <<'KIT'
"""Real agents, each in a network namespace on one bridge, for the scripts on logs. Needs PREFIX, HERE and R from common.sh.
Each state folder is a tmpfs of its own, so the host's disk plays no part, and a small one can really fill."""
import os, shutil, signal, subprocess as sp, sys, threading, time, traceback
PREFIX, HERE, R = os.environ["PREFIX"], os.environ["HERE"], os.environ["R"]
sys.path.insert(0, PREFIX + "/python")
import hearsay
H, T0, CONTROL, MB = PREFIX + "/bin/hearsay", time.time(), bool(os.environ.get("CONTROL")), 1 << 20
machines, children = {}, []
def end(code, text):
    for child in children: child.kill()
    for m in machines.values(): m.finish()
    print(text, flush=True); os._exit(code)
def crashed(*error): traceback.print_exception(*error); end(99, "the set-up failed")
sys.excepthook = crashed
threading.excepthook = lambda a: crashed(a.exc_type, a.exc_value, a.exc_traceback)
def say(*words): print(f"{time.time() - T0:7.2f}", *words, flush=True)
def sh(line, check=True, text=""):
    done = sp.run(line, shell=True, input=text, capture_output=True, text=True, errors="replace", timeout=200)
    if check and done.returncode: raise RuntimeError(f"{line}: {done.returncode} {done.stdout} {done.stderr}")
    return done
def spawn(line, **more): children.append(sp.Popen("exec " + line, shell=True, **more)); return children[-1]
def until(test, seconds=30, must=True):
    stop = time.time() + seconds
    while time.time() < stop:
        try:
            if result := test(): return result
        except hearsay.Error: pass
        time.sleep(0.02)
    if must: raise RuntimeError("waited in vain")
class Machine:
    def __init__(s, number, join=None, disk_mib=2048):
        s.name, s.ip, s.join, s.agent, s.seen = f"m{number}", f"10.7.0.{number + 1}", join, None, None
        s.id, s.number, s.run, s.disk = number, number, f"{R}/{s.name}", os.path.abspath(f"fleet.state/{s.name}")
        if not machines: sh("ip link add br0 type bridge; ip link set br0 up")
        machines[s.name] = s
        s.ns = sp.Popen(["unshare", "-n", "sleep", "1d"]); s.inside = f"nsenter -n -t {s.ns.pid}"
        while os.readlink(f"/proc/{s.ns.pid}/ns/net") == os.readlink("/proc/self/ns/net"): time.sleep(0.005)
        sh(f"ip link add v{number} type veth peer name e netns {s.ns.pid}; ip link set v{number} master br0 up; "
           f"{s.inside} sh -c 'ip link set lo up; ip addr add {s.ip}/24 dev e; ip link set e up'")
        os.makedirs(s.disk, 0o700, True); sh(f"mount -t tmpfs -o size={disk_mib}m,mode=700 none {s.disk}")
    def start(s):
        how = f"{s.join} --key {os.getcwd()}/fleet.key --run-dir {R} --address {s.ip}:7400" if s.join else ""
        s.agent = sp.Popen(f"{s.inside} {H} agent -m {s.name} {how}".split(), stderr=open(s.name + ".log", "a"), stdout=sp.DEVNULL); return s
    def stop(s, how=signal.SIGKILL):
        if s.agent: s.agent.send_signal(how); s.agent.send_signal(signal.SIGCONT); s.agent.wait(30); s.agent = None
    def power_off(s):
        """As a real machine does, it closes no connection."""
        sh(f"ip link set v{s.number} down"); s.stop(); s.seen = None; shutil.rmtree(s.run, True)
    def boot(s): sh(f"ip link set v{s.number} up"); return s.start()
    def rate(s, mbit):
        """Of its link, each way."""
        for where, device in (("", f"v{s.number}"), (s.inside, "e")):
            sh(f"{where} tc qdisc replace dev {device} root tbf rate {mbit}mbit burst {max(16, mbit // 2)}k latency 50ms")
    def disk_size(s, mib): sh(f"mount -o remount,size={mib}m {s.disk}")
    def cli(s, words, check=True): return sh(f"{H} {words} -f {s.run}", check)
    def worker(s, name, **options): return hearsay.Worker(s.run, name, join=True, **options)
    @property
    def ask(s):
        s.seen = s.seen or hearsay.Observer(s.run, timeout=2); return s.seen
    def keepers(s, name):
        """The machines that have the worker's newest version."""
        state = next(iter(s.ask.snapshot(10, workers=[s.ask.find(name)], with_bytes=False)))
        return [m for one in state.kept_on for m in machines.values() if m.id == one]
    def metric(s, name): return next(m.value for m in s.ask.status().metrics if m.name == name)
    def is_up(s):
        s.id = s.ask.status().machine
        return s.ask.coverage().reliable and s.metric("record_entry") and not s.metric("copies_awaited")
    def finish(s): s.stop(); s.ns.kill(); sh(f"umount -l {s.disk}", False)
    def __repr__(s): return s.name
def found(count, settings="", kind=Machine):
    """Starts a fleet file's machines."""
    ms = [kind(i) for i in range(count)]
    open("hosts", "w").write("".join(f"{m.ip}\n" for m in ms))
    sh(f"{H} init --hosts hosts --run-dir {R} --workers 1")
    text = open("fleet.toml").read(); open("fleet.toml", "w").write(text.replace("[settings]\n", f"[settings]\n{settings}\n"))
    for m in ms: m.start()
    until(lambda: all(m.is_up() for m in ms)); time.sleep(0.5); return ms
def cut(*side):
    """Parts those from the rest. With none, heals."""
    for m in list(machines.values()):
        far = ",".join(o.ip for o in machines.values() if (o in side) != (m in side))
        sh(f"{m.inside} nft 'flush ruleset" + ("; add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr { " + far + " } drop" if far else "") + "'")
class Writer:
    """A worker that keeps a log, and reads it at its start."""
    ROW = os.urandom(64 << 10)
    def __init__(s, machine, name, **options):
        s.worker = machine.worker(name, **options); s.log = s.worker.open_log(60); s.bytes = sum(map(len, s.log))
    def commit(s, size):
        for at in range(0, size, len(s.ROW)): s.log.append(s.ROW[:size - at], 60)
        s.bytes += size; s.stamp = s.log.commit()
    def wait(s, seconds):
        """How long the last commit took to be saved, or None."""
        began = time.time()
        try: s.worker.wait_for_copies(s.stamp, seconds); return time.time() - began
        except hearsay.TimedOut as error: s.error = str(error)
    def save(s, size, seconds=60): s.commit(size); return s.wait(seconds)
def shown(seconds): return "never" if seconds is None else f"{seconds:.2f} s"
SLOW_DISK = r'''// A file system that passes all on to another folder. Each sync takes as many ms as the file BACKING.slow says, and hangs while that is -1.
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fuse3/fuse.h>
#include <unistd.h>
#include <fstream>
#include <string>
std::string back; using F = fuse_file_info*; using S = const char*;
int r(long x) { return x < 0 ? -errno : (int)x; }
int nap(S, int, F) { for (int ms = 0;; usleep(10000)) if (std::ifstream(back + ".slow") >> ms; ms >= 0) return usleep(ms * 1000); }
#define P(p) (back + p).c_str()
int main(int, char** v) { back = v[1]; umask(0); fuse_operations o{}; o.fsync = o.fsyncdir = nap;
  o.init = [](fuse_conn_info*, fuse_config* c) { c->use_ino = c->hard_remove = c->direct_io = 1; c->entry_timeout = c->attr_timeout = c->negative_timeout = 0; return (void*)0; };
  o.getattr = [](S p, struct stat* s, F f) { return r(f ? fstat(f->fh, s) : lstat(P(p), s)); };
  o.readdir = [](S p, void* b, fuse_fill_dir_t fill, off_t, F, fuse_readdir_flags) { DIR* d = opendir(P(p)); if (!d) return -errno;
    while (dirent* e = readdir(d)) fill(b, e->d_name, 0, 0, {}); closedir(d); return 0; };
  o.mkdir = [](S p, mode_t m) { return r(mkdir(P(p), m)); };
  o.unlink = [](S p) { return r(unlink(P(p))); };
  o.rmdir = [](S p) { return r(rmdir(P(p))); };
  o.rename = [](S a, S b, unsigned f) { return r(renameat2(AT_FDCWD, P(a), AT_FDCWD, P(b), f)); };
  o.chmod = [](S p, mode_t m, F f) { return r(f ? fchmod(f->fh, m) : chmod(P(p), m)); };
  o.chown = [](S, uid_t, gid_t, F) { return 0; };
  o.utimens = [](S, const timespec*, F) { return 0; };
  o.truncate = [](S p, off_t n, F f) { return r(f ? ftruncate(f->fh, n) : truncate(P(p), n)); };
  o.create = [](S p, mode_t m, F f) { int d = open(P(p), f->flags & ~O_DIRECT, m); f->fh = d; return d < 0 ? -errno : 0; };
  o.open = [](S p, F f) { int d = open(P(p), f->flags & ~O_DIRECT); f->fh = d; return d < 0 ? -errno : 0; };
  o.read = [](S, char* b, size_t n, off_t at, F f) { return r(pread(f->fh, b, n, at)); };
  o.write = [](S, S b, size_t n, off_t at, F f) { return r(pwrite(f->fh, b, n, at)); };
  o.statfs = [](S p, struct statvfs* s) { return r(statvfs(P(p), s)); };
  o.release = [](S, F f) { return r(close(f->fh)); };
  char* a[] = {v[0], (char*)"-f", v[2]}; return fuse_main(3, a, &o, nullptr); }'''
class SlowMachine(Machine):
    """Its disk's syncs can be made slow. Needs libfuse3-dev."""
    def __init__(s, number):
        super().__init__(number)
        program = os.environ.get("SLOW_DISK", "./slow_disk")
        if not os.path.exists(program): sh(f"g++ -std=c++20 -O1 -w -x c++ - -o {program} -lfuse3", text=SLOW_DISK)
        s.back = os.path.abspath(s.name + ".disk"); os.mkdir(s.back); sh(f"mount --bind {s.disk} {s.back}; umount {s.disk}")
        spawn(f"{program} {s.back} {s.disk}", stderr=sp.DEVNULL); until(lambda: os.path.ismount(s.disk))
    def sync_takes(s, ms): open(s.back + ".new", "w").write(str(ms)); os.rename(s.back + ".new", s.back + ".slow")
    def finish(s): s.sync_takes(0); super().finish(); sh(f"umount -l {s.back}", False)
def stand_ins(home, writer, name):
    """The machines outside that worker's set, in the order in which they take a lost member's place. The fleet is as before when it returns."""
    assert writer.save(100); time.sleep(2); members, order = home.keepers(name), []
    for lost in range(2):
        (order or members)[-1].stop(); assert writer.save(100)
        order += until(lambda: [m for m in home.keepers(name) if m not in members + order])
    for m in machines.values(): m.agent or m.start()
    time.sleep(3); until(lambda: set(home.keepers(name)) == set(members))
    return members, order + [m for m in machines.values() if m not in members + order]
KIT
cat > case.py <<'PY'
from logs_kit import *
# A backup of a log of RUNS runs over a slow link, on disks with ROOM MiB above the reserve, while it is rewritten.
runs, room = 1 if CONTROL else 4, 128
ms = found(4, 'log_quota = "64MiB"'); home = ms[0]
for m in ms: m.disk_size(256 + room)
for i in range(runs):
    w = Writer(home, "store"); assert w.save(24 * MB // runs)
    if i < runs - 1: w.worker.close()
time.sleep(2); keepers = home.keepers("store"); far = next(m for m in ms if m not in keepers); far.rate(10)
reader = spawn(f"{H} log read store --raw -f {far.run} >out 2>err"); time.sleep(1); n = 0
while reader.poll() is None:
    w.log.begin_rewrite()
    for _ in range(384): w.log.append(w.ROW, 30)
    w.log.end_rewrite(); assert w.save(1); n += 1; time.sleep(1)
end(int(reader.returncode != 0), f"exit {reader.returncode} with {os.path.getsize('out') >> 20} MiB after {n} rewrites: {open('err').read()}")
PY
PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$PREFIX/python python3 case.py
