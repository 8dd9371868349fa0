// The least that one machine of a 6 x 6 x 6 x 5 grid can spend on a message.
//
// A bare agent and its workers share the first two cores that the process may use, and a stand-in
// for the 19 neighbours has the third. Frames are real TCP and AES-GCM. A message is copied through
// rings, touches one line for its peer and one for its channel at each end and at its release, and
// raises three lines of a row. Nothing is resent or gossiped. Times are in microseconds, and with
// grain=0 every deadline is exact.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <span>
#include <utility>

#include "model.hpp"

namespace hearsay::model {
namespace {

constexpr std::size_t kLinks = 19;
constexpr std::size_t kDimensions = 4;
constexpr std::size_t kLinksEach = 5;  // The last dimension has one fewer.
constexpr std::size_t kIds = 8000;
constexpr std::size_t kMachines = 1000;
constexpr double kRelays = 2.3;  // For each message of its own.
constexpr int kTagBytes = 16;

struct Options {
  Time slot;
  Time grain;
  bool looks;  // It also reads between slots.
  bool ciphers;
  std::size_t workers;
  double rate;
  unsigned seconds;
};

// As cheap as can be, since its cost counts.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(seed) {}
  std::uint64_t draw() {
    state_ = state_ * 6364136223846793005ULL + 1442695040888963407ULL;
    return state_ >> 33;
  }
  Time gap(double rate) {
    return static_cast<Time>(-std::log(static_cast<double>(draw() + 1) / 0x1.0001p31) * 1e9 / rate);
  }
  // A payload as in the reference load, and 100 bytes of headers and knowledge.
  std::uint16_t size() { return static_cast<std::uint16_t>(100 + 32 + draw() % 409); }

 private:
  std::uint64_t state_;
};

// The start of each record.
struct Head {
  static Head of(const char* record) {
    Head head;
    std::memcpy(&head, record, sizeof head);
    return head;
  }
  [[nodiscard]] std::size_t room() const { return (size + std::size_t{63}) / 64 * 64; }

  std::uint16_t size = 0;
  std::uint16_t id = 0;
  std::uint16_t is_relayed = 0;
  std::uint16_t worker = 0;
};
using Record = std::array<char, 1024>;

// Its reader is taken to keep up.
struct Ring {
  static constexpr std::size_t kBytes = 1 << 18;

  char* at(std::uint64_t place) { return bytes.data() + place % kBytes; }
  void put(std::uint64_t& place, const char* record) {
    const Head head = Head::of(record);
    std::memcpy(at(place), record, head.size);
    place += head.room();
  }

  alignas(64) std::atomic<std::uint64_t> end;
  alignas(64) std::array<char, kBytes + sizeof(Record)> bytes;
};

struct alignas(64) Line {
  std::uint64_t count;
};

struct Mailbox {
  Ring out;
  Ring in;
  std::array<Line, kIds> sending;
  std::array<Line, kIds> arriving;
  std::array<Line, kIds> own;
  std::array<std::uint16_t, kIds> row;
};

// A frame is its length, its records and a tag. The key and the nonce are zero, which costs the
// same.
class Link {
 public:
  Link(int socket, bool ciphers) : socket_(socket), ciphers_(ciphers) {
    const int one = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    EVP_EncryptInit_ex2(sealer_, EVP_aes_128_gcm(), kZeros.data(), nullptr, nullptr);
    EVP_DecryptInit_ex2(opener_, EVP_aes_128_gcm(), kZeros.data(), nullptr, nullptr);
  }

  void add(const char* record) { out_.insert(out_.end(), record, record + Head::of(record).size); }

  void send_frame() {
    const int size = static_cast<int>(out_.size() - sizeof size);
    out_.resize(out_.size() + kTagBytes);
    std::memcpy(out_.data(), &size, sizeof size);
    if (ciphers_) seal(reinterpret_cast<unsigned char*>(out_.data() + sizeof size), size);
    require(send(socket_, out_.data(), out_.size(), 0) > 0, "send");
    out_.resize(sizeof size);
  }

  template <class Visit>
  void read_frames(Visit visit) {
    static std::array<char, 1 << 22> buffer;
    char* at = buffer.data();
    char* end = std::ranges::copy(in_, at).out;
    end += std::max<ssize_t>(recv(socket_, end, buffer.size() / 2, MSG_DONTWAIT), 0);
    for (int size = 0; end - at >= kTagBytes; at += sizeof size + size + kTagBytes) {
      std::memcpy(&size, at, sizeof size);
      char* const text = at + sizeof size;
      if (end - text < size + kTagBytes) break;
      if (ciphers_) open(reinterpret_cast<unsigned char*>(text), size);
      for (char* record = text; record < text + size; record += Head::of(record).size)
        visit(record);
    }
    in_.assign(at, end);
  }

 private:
  static constexpr std::array<unsigned char, 16> kZeros{};

  void seal(unsigned char* text, int size) {
    int count = 0;
    EVP_EncryptInit_ex2(sealer_, nullptr, nullptr, kZeros.data(), nullptr);
    EVP_EncryptUpdate(sealer_, text, &count, text, size);
    EVP_EncryptFinal_ex(sealer_, text, &count);
    EVP_CIPHER_CTX_ctrl(sealer_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, text + size);
  }
  void open(unsigned char* text, int size) {
    int count = 0;
    EVP_DecryptInit_ex2(opener_, nullptr, nullptr, kZeros.data(), nullptr);
    EVP_DecryptUpdate(opener_, text, &count, text, size);
    EVP_CIPHER_CTX_ctrl(opener_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, text + size);
    require(EVP_DecryptFinal_ex(opener_, text, &count) == 1, "a frame's tag");
  }

  int socket_;
  bool ciphers_;
  std::vector<char> out_ = std::vector<char>(sizeof(int));
  std::vector<char> in_;
  EVP_CIPHER_CTX* sealer_ = EVP_CIPHER_CTX_new();
  EVP_CIPHER_CTX* opener_ = EVP_CIPHER_CTX_new();
};

// One end of every link. A slot serves those along one dimension.
class Links {
 public:
  void add(int socket, bool ciphers) {
    epoll_event event{EPOLLIN, {.u64 = links_.size()}};
    require(epoll_ctl(poller_, EPOLL_CTL_ADD, socket, &event) == 0, "epoll_ctl");
    links_.emplace_back(socket, ciphers);
  }
  void queue(Time slot, std::uint64_t choice, const char* record) {
    along(slot)[choice % along(slot).size()].add(record);
  }
  void send(Time slot) { std::ranges::for_each(along(slot), &Link::send_frame); }
  template <class Visit>
  void read(Visit visit) {
    std::array<epoll_event, kLinks> events{};
    for (int ready = epoll_wait(poller_, events.data(), kLinks, 0); ready-- > 0;)
      links_[events[ready].data.u64].read_frames(visit);
  }

 private:
  std::span<Link> along(Time slot) {
    const std::size_t first = static_cast<std::size_t>(slot) % kDimensions * kLinksEach;
    return std::span(links_).subspan(first, std::min(kLinksEach, kLinks - first));
  }

  int poller_ = epoll_create1(0);
  std::vector<Link> links_;
};

[[noreturn]] void be_neighbours(Links& links, const Options& options, Dice dice) {
  Record record{};
  const double rate = options.rate * static_cast<double>(options.workers) * (1 + kRelays);
  for (Time due = os::now();;) {
    const Time slot = os::now() / options.slot + 1;
    os::sleep_until(slot * options.slot);
    links.read([](const char*) {});
    for (; due < slot * options.slot; due += dice.gap(rate)) {
      const Head head{dice.size(), static_cast<std::uint16_t>(dice.draw() % kIds),
                      static_cast<double>(dice.draw() % 1000) >= 1000 / (1 + kRelays),
                      static_cast<std::uint16_t>(dice.draw() % options.workers)};
      std::memcpy(record.data(), &head, sizeof head);
      links.queue(slot, dice.draw(), record.data());
    }
    links.send(slot);
  }
}

class Agent {
 public:
  Agent(Links& links, std::span<Mailbox> boxes) : links_(links), boxes_(boxes) {}

  [[noreturn]] void run(const Options& options) {
    setpriority(PRIO_PROCESS, 0, -10);
    for (;;) {
      slot_ = os::now() / options.slot + 1;
      const Time look_at = slot_ * options.slot - options.slot * 4 / 10;
      if (options.looks && os::now() < look_at) read_at(look_at);
      read_at(slot_ * options.slot);
      for (std::size_t worker = 0; worker < boxes_.size(); ++worker) take_from(worker);
      links_.send(slot_);
    }
  }

 private:
  void route(const char* record) {
    const Head head = Head::of(record);
    links_.queue(slot_ + head.id % 2, head.id / 2, record);
  }

  void read_at(Time time) {
    os::sleep_until(time);
    links_.read([&](const char* record) {
      const Head head = Head::of(record);
      if (head.is_relayed != 0) return route(record);
      Mailbox& box = boxes_[head.worker];
      ++peers_[head.id % kMachines].count;
      ++box.arriving[head.id].count;
      for (int cell = 0; cell < 96; ++cell) box.row[(slot_ * 32 + cell) % kIds] |= record[cell] & 1;
      box.in.put(queued_[head.worker], record);
    });
    for (std::size_t worker = 0; worker < boxes_.size(); ++worker)
      boxes_[worker].in.end.store(queued_[worker], std::memory_order_release);
  }

  void take_from(std::size_t worker) {
    Mailbox& box = boxes_[worker];
    for (const std::uint64_t end = box.out.end.load(); taken_[worker] < end;) {
      const char* record = box.out.at(taken_[worker]);
      const Head head = Head::of(record);
      ++peers_[head.id % kMachines].count;
      ++box.sending[head.id].count;
      ++std::exchange(releases_[released_++ % releases_.size()], &box.sending[head.id])->count;
      route(record);
      taken_[worker] += head.room();
    }
  }

  Links& links_;
  std::span<Mailbox> boxes_;
  Time slot_ = 0;
  std::vector<Line> peers_ = std::vector<Line>(kMachines);
  std::vector<std::uint64_t> taken_ = std::vector<std::uint64_t>(boxes_.size());
  std::vector<std::uint64_t> queued_ = taken_;
  // A message is released so many later, when its line has gone cold.
  std::vector<Line*> releases_ = std::vector<Line*>(512, peers_.data());
  std::size_t released_ = 0;
};

[[noreturn]] void be_worker(Mailbox& box, const Options& options, Dice dice) {
  prctl(PR_SET_TIMERSLACK, 50 * kMicrosecond);
  Record record{};
  std::uint64_t sent = 0;
  std::uint64_t read = 0;
  for (Time due = os::now();;) {
    os::sleep_until(options.grain == 0 ? due
                                       : next_multiple(due, options.grain, options.grain / 4));
    for (const Time now = os::now(); due <= now; due += dice.gap(options.rate)) {
      const Head head{dice.size(), static_cast<std::uint16_t>(dice.draw() % kIds)};
      std::memcpy(record.data(), &head, sizeof head);
      ++box.own[head.id].count;
      box.out.put(sent, record.data());
      box.out.end.store(sent, std::memory_order_release);
    }
    for (const std::uint64_t end = box.in.end.load(); read < end;) {
      const Head head = Head::of(box.in.at(read));
      std::memcpy(record.data(), box.in.at(read), head.size);
      ++box.own[head.id].count;
      read += head.room();
    }
  }
}

void connect_links(Links& near, Links& far, bool ciphers) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  auto* name = reinterpret_cast<sockaddr*>(&address);
  require(bind(listener, name, length) == 0 && listen(listener, 64) == 0 &&
              getsockname(listener, name, &length) == 0,
          "listen");
  for (std::size_t index = 0; index < kLinks; ++index) {
    const int dialler = socket(AF_INET, SOCK_STREAM, 0);
    require(connect(dialler, name, length) == 0, "connect");
    near.add(dialler, ciphers);
    far.add(accept(listener, nullptr, nullptr), ciphers);
  }
}

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  require(sched_getaffinity(0, sizeof allowed, &allowed) == 0, "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

template <class Body>
pid_t spawn(std::span<const int> cores, Body body) {
  const pid_t child = fork();
  require(child >= 0, "fork");
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
  body();
  _exit(0);
}

struct Use {
  double running = 0;
  double runs = 0;
};

Use use_of(std::span<const pid_t> processes) {
  Use sum;
  for (const pid_t process : processes) {
    Use one;
    double waiting = 0;
    std::ifstream(fmt::format("/proc/{}/schedstat", process)) >> one.running >> waiting >> one.runs;
    sum = {sum.running + one.running, sum.runs + one.runs};
  }
  return sum;
}

int run(const Options& options) {
  const std::vector<int> cores = allowed_cores();
  if (cores.size() < 3) return fmt::print(stderr, "it needs three cores\n"), 2;
  prctl(PR_SET_TIMERSLACK, kMicrosecond);
  void* memory = mmap(nullptr, options.workers * sizeof(Mailbox), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  require(memory != MAP_FAILED, "mmap");
  const std::span boxes(static_cast<Mailbox*>(memory), options.workers);
  Links near;
  Links far;
  connect_links(near, far, options.ciphers);

  const auto own = std::span(cores).first(2);
  std::vector children{
      spawn(std::span(cores).subspan(2, 1), [&] { be_neighbours(far, options, Dice(1)); }),
      spawn(own, [&] { Agent(near, boxes).run(options); })};
  for (Mailbox& box : boxes)
    children.push_back(spawn(own, [&] { be_worker(box, options, Dice(children.size())); }));
  const auto read = [&] {
    return std::array{use_of(std::span(children).subspan(1, 1)),
                      use_of(std::span(children).subspan(2))};
  };
  os::sleep_until(os::now() + kSecond);
  const std::array before = read();
  os::sleep_until(os::now() + options.seconds * kSecond);
  const std::array after = read();
  const bool has_lost_one = waitpid(-1, nullptr, WNOHANG) != 0;
  if (has_lost_one) return fmt::print(stderr, "a process has ended\n"), 1;

  const double messages = options.rate * static_cast<double>(options.workers * options.seconds);
  const auto cost = [&](int part) {
    return (after[part].running - before[part].running) / kMicrosecond / messages;
  };
  const auto runs = [&](int part) {
    return (after[part].runs - before[part].runs) / options.seconds;
  };
  fmt::print(
      "agent {:.2f} workers {:.2f} all {:.2f} us a message; runs a second {:.0f} and {:.0f}\n",
      cost(0), cost(1), cost(0) + cost(1), runs(0), runs(1));
  return 0;
}

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) try {
  std::map<std::string, unsigned> values{{"slot", 1900}, {"grain", 1900}, {"look", 1},
                                         {"cipher", 1},  {"workers", 8},  {"rate", 2000},
                                         {"seconds", 5}};
  for (const std::string word : std::span(argv + 1, argv + argc))
    values.at(word.substr(0, word.find('='))) = std::stoul(word.substr(word.find('=') + 1));
  for (const char* name : {"slot", "workers", "rate", "seconds"}) {
    if (values[name] == 0) throw std::out_of_range(name);
  }
  return hearsay::model::run({.slot = values["slot"] * hearsay::kMicrosecond,
                              .grain = values["grain"] * hearsay::kMicrosecond,
                              .looks = values["look"] != 0,
                              .ciphers = values["cipher"] != 0,
                              .workers = values["workers"],
                              .rate = static_cast<double>(values["rate"]),
                              .seconds = values["seconds"]});
} catch (const std::logic_error&) {
  fmt::print(stderr,
             "Usage: bare_machine [slot=1900] [grain=1900] [look=1] [cipher=1] [workers=8] "
             "[rate=2000] [seconds=5]\n");
  return 2;
}
