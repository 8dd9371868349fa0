#!/bin/bash
# Promise: J7 (`wants_rewrite` is true when the log nears its quota; "Set the quota to twice the state or more"), and O8/O11 (the pipeline
#   goes on through deploys; a source sends a batch again until it gets 200).
# Rank 2 (stays stuck for good; documented setting, and deploys only).
# Steps: log_quota = 1 MiB, and a state of a quarter of that in one shard. The unchanged example pipeline gets the same batch of keys
#   again and again, with a deploy (SIGTERM, start) after each. The fourth leaves the log at over 90% of its quota. The reopened log says that
#   it wants no rewrite, the next round's append is `too_large`, the shard opens again, and so on for ever. Every write of every source
#   is then 503, since each needs all shards. A further deploy does not help.
# Cause: src/client/log_writer.cpp: the constructor sets pages_when_tidy_ to the whole resumed length, and wants_rewrite() asks for
#   pages() >= (pages_when_tidy_ + quota) / 2. So a log that has just been opened is never "near its quota", however full, even if it
#   wanted a rewrite just before the restart. An incarnation that fails commits nothing, so the rule of 32 runs never comes to help.
#   Any program that asks before it appends, as the manual says, is hit once its next commit is larger than what is left.
# CONTROL=1 leaves out the deploys, and all twelve batches get 200.
. "$(dirname "$(realpath "$0")")/common.sh"
mkdir g; cp "$SOURCE"/examples/pipeline/*.go g/ || exit 99
printf 'module g\ngo 1.19\nrequire hearsay v0.0.0\nreplace hearsay => %s\n' "$PREFIX/share/hearsay/go" > g/go.mod
(cd g && PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig CGO_LDFLAGS=-Wl,-rpath,$PREFIX/lib go build -tags hearsay_client -o ../pipeline) || exit 99
init --machines 3 --workers 0
sed -i 's/^# log_quota = .*/log_quota = "1 MiB"/; s/^# \[settings\]/[settings]/' fleet.toml; grep -q '^log_quota' fleet.toml || exit 99
agents 3
python3 - <<'P'
import http.client, itertools, os, subprocess, sys, time, zlib
def start(role, name): return subprocess.Popen(["./pipeline", "-fleet", "fleet.toml", role, name], stderr=open(name + ".log", "a"))
def post(source, number, body):
    try:
        c = http.client.HTTPConnection("127.0.0.1", 9200, timeout=15); c.request("POST", f"/write?source={source}&batch={number}", body); return c.getresponse().status
    except OSError: time.sleep(.2)
def write(source, number, body, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if post(source, number, body) == 200: return True
gateway, aggregator = start("gateway", "gw"), start("aggregator", "agg")
def deploy():
    global aggregator
    aggregator.terminate(); aggregator.wait(); aggregator = start("aggregator", "agg")
keys = itertools.islice((k for n in itertools.count() if zlib.crc32((k := f"api.k{n:06}").encode()) % 12 == 0), 5400)
body = "".join(k + ":1|c\n" for k in keys)   # 5,400 rows of 43 bytes
for number in range(1, 13):
    if not write("me", number, body, 25):
        if number == 1: sys.exit(99)
        deploy()
        if write("me", number, body, 25): continue
        why = [l for l in open("agg.log") if "quota" in l]
        if not why: sys.exit(99)
        print(f"batch {number} had no 200 in 50 s and a further deploy, with a state of 232 kB; shard-0 stopped {len(why)} times: {why[-1].split(' ', 1)[1].strip()}"); sys.exit(1)
    if not os.environ.get("CONTROL"): deploy()
print("all 12 batches got 200")
P
