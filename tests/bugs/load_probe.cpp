// A worker that load_lab.py drives through its standard input, or a wire with a delay and losses.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <hearsay/hearsay.hpp>
#include <iostream>
#include <map>
#include <mutex>
#include <random>
#include <sstream>
#include <thread>
using namespace hearsay;
using namespace std::chrono_literals;
using Time = std::int64_t;
Time now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
void sleep_until(Time at) { std::this_thread::sleep_for(std::chrono::nanoseconds(at - now())); }

// Joins the devices NAME-a and NAME-b. Each line of input sets the delay in ms, and the percentages
// lost and held back by 3 ms.
int wire(std::string name) {
  int ends[2];
  for (int side : {0, 1}) {
    ifreq request{};
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    strcpy(request.ifr_name, (name + (side ? "-b" : "-a")).c_str());
    if (ioctl(ends[side] = open("/dev/net/tun", O_RDWR | O_NONBLOCK), TUNSETIFF, &request))
      return 99;
  }
  prctl(PR_SET_TIMERSLACK, 1000);
  std::multimap<Time, std::pair<int, std::string>> held;
  std::mt19937 random(now());
  std::uniform_real_distribution<> percent(0, 100);
  double delay = 0, lost = 0, late = 0;
  static char packet[70000];
  puts("{}"), fflush(stdout);
  for (;;) {
    pollfd all[] = {{ends[0], POLLIN}, {ends[1], POLLIN}, {0, POLLIN}};
    const Time wait = held.empty() ? 1e8 : std::clamp<Time>(held.begin()->first - now(), 0, 1e8);
    const timespec limit{0, wait};
    ppoll(all, 3, &limit, nullptr);
    if (all[2].revents) {
      if (scanf("%lf %lf %lf", &delay, &lost, &late) != 3) return 0;
      puts("{}"), fflush(stdout);
    }
    for (int side : {0, 1})
      for (ssize_t size, turn = 0;
           turn < 64 && (size = read(ends[side], packet, sizeof packet)) > 0; ++turn)
        if (percent(random) >= lost)
          held.emplace(now() + Time(1e6 * (delay + 3 * (percent(random) < late))),
                       std::pair(ends[1 - side], std::string(packet, size)));
    for (; !held.empty() && held.begin()->first <= now(); held.erase(held.begin())) {
      const auto& [end, bytes] = held.begin()->second;
      write(end, bytes.data(), bytes.size());
    }
  }
}

struct Series {
  std::vector<Time> waits;
  std::uint64_t bytes = 0;
};
std::mutex guard;
std::map<std::string, Series> series;
std::atomic<long> refused, failed;
std::atomic<bool> stopping, paused;
void note(const std::string& name, Time wait, std::size_t bytes) {
  const std::lock_guard lock(guard);
  series[name].waits.push_back(wait), series[name].bytes += bytes;
}

int main(int, char** argv) {
  if (!strcmp(argv[1], "wire")) return wire(argv[2]);
  auto opened = Worker::open({.fleet = argv[1], .name = argv[2], .timeout = 30s});
  if (!opened) return std::cerr << opened.error().message() << "\n", 99;
  Worker& w = **opened;
  std::vector<std::unique_ptr<Worker>> idle;
  std::vector<std::thread> jobs;
  const std::string filler(8 << 20, 'x');
  const auto payload = [&](std::size_t size) {
    return as_bytes(std::string_view(filler).substr(0, size));
  };
  const auto count_failures = [&] {
    for (const Outcome& one : w.outcomes())
      if (one.fate != Fate::delivered)
        failed += one.last.number - one.first.number + 1, (void)w.dismiss(one);
  };
  Time since = now();
  double cpu_before = 0;
  long switches_before = 0;
  std::cout << "{}" << std::endl;
  for (std::string line, verb; getline(std::cin, line); std::cout << "}" << std::endl) {
    std::istringstream words(line);
    double a = 0, b = 0, c = 0, d = 0;
    words >> verb >> a >> b >> c >> d;
    const WorkerId peer = a;
    std::cout << "{";
    // Calls `act` with the time when it was due, `rate` times a second or else at once, until
    // "stop".
    const auto job = [&](double rate, auto act) {
      jobs.emplace_back([=] {
        std::mt19937 random(now());
        for (Time due = now() + (rate ? random() % Time(1e9 / rate) : 0); !stopping;
             due = rate ? due + Time(1e9 / rate) : now()) {
          if (rate) sleep_until(due);
          act(due);
        }
      });
    };
    if (verb == "read" ||
        verb == "poll") {  // MICROSECONDS OF WORK, REPLY BYTES. "poll" waits on fd().
      std::thread([&, a, b, polls = verb == "poll"] {
        for (pollfd ready{polls ? w.fd() : -1, POLLIN};;) {
          while (paused) (void)w.stats(), usleep(5000);
          const auto message = polls ? w.try_receive() : w.receive(kNever);
          if (!message) {
            poll(&ready, 1, 100);
            continue;
          }
          for (const Time until = now() + a * 1000; a && now() < until;) {
          }
          if (message->is_request)
            (void)w.reply(message->id, payload(b), Clock::now() + 30s);
          else
            note("from" + std::to_string(message->sender), now() - message->tag,
                 message->payload.size());
          (void)w.confirm(message->id);
        }
      }).detach();
    } else if (verb == "pause") {
      paused = a;
    } else if (verb == "send") {  // PEER, RATE, BYTES, URGENT. At a rate it never waits for room.
      job(b, [&, peer, b, c, d, count = std::make_shared<long>()](Time) {
        const SendOptions options{.tag = std::uint64_t(now()), .urgent = d != 0};
        if (!(b ? w.try_send(peer, payload(c), options)
                : w.send(peer, payload(c), Clock::now() + 200ms, options)))
          ++refused;
        if (++*count % 64 == 0) count_failures();
      });
    } else if (verb == "burst") {  // PEER, COUNT, BYTES
      for (long sent = 0; sent < b; ++sent) {
        refused += !w.send(peer, payload(c), Clock::now() + 30s, {.tag = std::uint64_t(now())});
        if (sent % 1024 == 0) count_failures();
      }
    } else if (verb == "flush") {
      failed += !w.flush(Clock::now() + 60s);
    } else if (verb == "ask") {  // PEER, THREADS, RATE OF EACH, BYTES. Waits count from when a
                                 // request was due.
      for (int thread = 0; thread < b; ++thread)
        job(c, [&, peer, d](Time began) {
          if (w.request(peer, payload(d), Clock::now() + 20s))
            note("asked" + std::to_string(peer), now() - began, d);
          else
            ++failed;
        });
    } else if (verb == "park") {  // PEER, THREADS. Each waits for the reply to a request that is
                                  // never read.
      for (int thread = 0; thread < b; ++thread)
        std::thread([&, peer] { (void)w.request(peer, payload(8), Clock::now() + 300s); }).detach();
    } else if (verb == "idle") {  // FIRST, COUNT. More workers, which only wait.
      for (int id = a; id < a + b; ++id) {
        idle.push_back(
            Worker::open({.fleet = argv[1], .name = "w" + std::to_string(id), .timeout = 30s})
                .value());
        std::thread([one = idle.back().get()] {
          for (;;)
            if (auto got = one->receive(kNever)) (void)one->confirm(got->id);
        }).detach();
      }
    } else if (verb == "query") {  // RATE. Asks who holds the freshest view of every worker.
      job(a, [&](Time) {
        const Time began = now();
        (void)w.freshest_all();
        note("queried", now() - began, 0);
      });
    } else if (verb ==
               "watch") {  // Counts the polls in which a worker is listed as silent for a second.
      job(20, [&](Time) { note(w.silent(1s).workers.empty() ? "clear" : "flagged", 0, 0); });
    } else if (verb == "stop") {
      stopping = true;
      for (auto& one : jobs) one.join();
      jobs.clear(), stopping = false;
    } else if (verb == "report") {  // All since the last report. Times are in ms.
      count_failures();
      rusage used;
      getrusage(RUSAGE_SELF, &used);
      const double cpu = used.ru_utime.tv_sec + used.ru_stime.tv_sec +
                         (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
      const double seconds = (now() - since) / 1e9;
      auto taken = [] {
        const std::lock_guard lock(guard);
        return std::exchange(series, {});
      }();
      since = now();
      for (auto& [name, one] : taken) {
        std::ranges::sort(one.waits);
        const auto at = [&](double share) {
          return one.waits[(one.waits.size() - 1) * share] / 1e6;
        };
        std::cout << '"' << name << "\":{\"n\":" << one.waits.size()
                  << ",\"rate\":" << one.waits.size() / seconds
                  << ",\"mb\":" << one.bytes / seconds / 1e6 << ",\"p50\":" << at(.5)
                  << ",\"p90\":" << at(.9) << ",\"p99\":" << at(.99) << ",\"most\":" << at(1)
                  << "},";
      }
      std::cout << "\"cores\":" << (cpu - std::exchange(cpu_before, cpu)) / seconds
                << ",\"sleeps\":"
                << (used.ru_nvcsw - std::exchange(switches_before, used.ru_nvcsw)) / seconds
                << ",\"refused\":" << refused.exchange(0) << ",\"failed\":" << failed.exchange(0);
    }
  }
  _exit(0);
}
