// A worker in its own epoll loop.
//
//   example_worker fleet.toml w1 w2 w3
//
// runs as w1. It finishes a job every 50 ms, and sends its new state to w2 and w3 in turn. It holds
// the last state of each peer, and hands that to a coordinator on request.
//
//   example_worker fleet.toml w1 --publish
//
// leaves the keeping to the agents instead.
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>
#include <hearsay/worker.hpp>
#include <iostream>
#include <map>
#include <system_error>

#include "state_protocol.hpp"

namespace {

using namespace std::chrono_literals;
using example::Note;

class Replica {
 public:
  Replica(hearsay::Worker& worker, std::vector<hearsay::WorkerId> peers, bool publishes)
      : worker_(worker), peers_(std::move(peers)), publishes_(publishes) {}

  void finish_job() {
    if (publishes_) return publish(std::to_string(++jobs_));
    if (peers_.empty()) return;
    const hearsay::WorkerId peer = peers_[jobs_ % peers_.size()];
    ++jobs_;
    if (send(peer, {"state", worker_.id(), worker_.incarnation(), jobs_})) {
      std::cout << "sent state " << jobs_ << " to worker " << peer << std::endl;
    }
  }

  // The descriptor is level-triggered, so a bounded batch leaves the rest for the next turn
  // without starving the loop's other sources.
  hearsay::Result<> serve() {
    for (const hearsay::Outcome& outcome : worker_.outcomes()) {
      if (outcome.fate == hearsay::Fate::delivered) continue;
      std::cerr << "messages " << outcome.first.number << " to " << outcome.last.number
                << " for worker " << outcome.first.receiver << ": " << name(outcome.fate) << '\n';
      if (auto dismissed = worker_.dismiss(outcome); !dismissed) return dismissed;
    }
    for (int batch = 0; batch < 64; ++batch) {
      const auto message = worker_.try_receive();
      if (!message && message.error().code == hearsay::Errc::empty) break;
      if (!message) return tl::unexpected(message.error());
      const auto note = example::decode(message->payload);
      if (note) handle(*message, *note);
      auto settled = note ? worker_.confirm(message->id) : worker_.reject(message->id);
      if (!settled) return settled;
    }
    return {};
  }

 private:
  // A supervisor may restart a peer before anyone asks about its old life.
  static constexpr std::size_t kLivesKept = 3;

  void publish(const std::string& state) {
    const auto version = worker_.publish(hearsay::as_bytes(state));
    if (version) std::cout << "published state " << state << std::endl;
    if (!version) std::cerr << "refused: " << version.error().message() << '\n';
  }

  void handle(const hearsay::Message& message, const Note& note) {
    if (note.kind == "state") {
      auto& lives = kept_[message.sender];
      lives[message.stamp.incarnation] = note.state;
      if (lives.size() > kLivesKept) lives.erase(lives.begin());
      const auto held = worker_.hold(message.sender, message.stamp);
      if (!held) std::cerr << "refused: " << held.error().message() << '\n';
    } else if (note.kind == "ask") {
      const auto& lives = kept_[note.subject];
      const auto life = lives.find(note.incarnation);
      const bool has_it = life != lives.end();
      send(message.sender,
           {has_it ? "have" : "none", note.subject, note.incarnation, has_it ? life->second : 0});
    }
  }

  // Never blocks the loop. A newer state replaces a refused one, and a coordinator asks elsewhere.
  bool send(hearsay::WorkerId peer, const Note& note) {
    const auto id = worker_.try_send(peer, hearsay::as_bytes(encode(note)));
    if (!id) std::cerr << "refused: " << id.error().message() << '\n';
    return id.has_value();
  }

  hearsay::Worker& worker_;
  std::vector<hearsay::WorkerId> peers_;
  bool publishes_;
  std::uint64_t jobs_ = 0;
  std::map<hearsay::WorkerId, std::map<hearsay::Incarnation, std::uint64_t>> kept_;
};

int checked(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

// Runs until SIGINT or SIGTERM.
hearsay::Result<> run_loop(hearsay::Worker& worker, Replica& replica) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  checked(sigprocmask(SIG_BLOCK, &stop_signals, nullptr));
  const int signals = checked(signalfd(-1, &stop_signals, SFD_CLOEXEC));

  const int timer = checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  const timespec period{.tv_nsec = std::chrono::nanoseconds(50ms).count()};
  const itimerspec schedule{.it_interval = period, .it_value = period};
  checked(timerfd_settime(timer, 0, &schedule, nullptr));

  const int loop = checked(epoll_create1(EPOLL_CLOEXEC));
  for (const int fd : {signals, timer, worker.fd(hearsay::kMessages | hearsay::kOutcomes)}) {
    epoll_event interest{.events = EPOLLIN, .data = {.fd = fd}};
    checked(epoll_ctl(loop, EPOLL_CTL_ADD, fd, &interest));
  }

  for (;;) {
    epoll_event event{};
    const int ready = epoll_wait(loop, &event, 1, -1);
    if (ready < 0 && errno == EINTR) continue;
    checked(ready);
    if (event.data.fd == signals) return {};
    if (event.data.fd == timer) {
      std::uint64_t periods = 0;
      if (read(timer, &periods, sizeof periods) > 0) replica.finish_job();
    } else if (auto served = replica.serve(); !served) {
      return served;
    }
  }
}

int report(const hearsay::Error& error) {
  std::cerr << error.message() << '\n';
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) {
    std::cerr << "usage: " << argv[0] << " FLEET_FILE NAME [PEER... | --publish]\n";
    return 2;
  }
  const auto opened = hearsay::Worker::open({.fleet = argv[1], .name = argv[2]});
  if (!opened) return report(opened.error());
  hearsay::Worker& worker = **opened;

  const bool publishes = argc == 4 && argv[3] == std::string_view("--publish");
  std::vector<hearsay::WorkerId> peers;
  for (int index = 3; index < argc && !publishes; ++index) {
    const auto peer = worker.find(argv[index]);
    if (!peer) return report(peer.error());
    peers.push_back(*peer);
  }

  Replica replica(worker, peers, publishes);
  const auto ended =
      run_loop(worker, replica).and_then([&] { return worker.close(hearsay::Clock::now() + 2s); });
  return ended ? 0 : report(ended.error());
}
