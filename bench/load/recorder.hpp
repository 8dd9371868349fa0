// One worker's counts. They gather in its own memory, and reach the board about once a second.
#pragma once

#include "bench/load/stage.hpp"

namespace hearsay::bench {

class Recorder {
 public:
  Recorder(Stage& stage, WorkerId self);

  // Whether the messages between this worker and that one are counted apart.
  [[nodiscard]] bool faulted(WorkerId peer) const { return peers_[peer].to >= Path::faulted; }

  void sent(WorkerId peer, RunTime intended) { count(peers_[peer].to, intended, &Tally::sent); }
  // For messages that were sent without this recorder.
  void sent_in_bulk(WorkerId peer, RunTime intended, std::uint64_t count) {
    tally(peers_[peer].to, intended).sent += count;
  }
  void refused(WorkerId peer, RunTime intended);
  void failed(WorkerId peer, RunTime now, std::uint64_t count);
  void received(WorkerId sender, RunTime intended) {
    count(peers_[sender].from, intended, &Tally::received);
  }
  void waited(WorkerId sender, RunTime intended, Duration wait);
  // Like the agents' trace, this goes by when a message was read, whoever sent it.
  void split(WorkerId sender, RunTime now, Duration wait, Time late) {
    if (!splits_ || now < std::chrono::seconds(stage_.plan.warmup) || now >= stage_.board.end())
      return;
    // A sender that was stopped on purpose is late for that.
    faulted(sender) ? split_.note(wait.count() - late, 0) : split_.note(wait.count(), late);
  }

  void flush();

 private:
  // `stranded` is the part of `faulted` that only a failing machine disturbs.
  enum class Path : std::uint8_t { healthy, faulted, stranded };
  struct Peer {
    Path to;
    Path from;
  };
  struct Pending {
    std::optional<std::uint32_t> second;
    Tally tally;
  };
  static constexpr std::size_t kSecondsHeld = 4;

  [[nodiscard]] Path path(WorkerId from, WorkerId to) const;
  [[nodiscard]] std::uint32_t second_of(RunTime time) const;
  void count(Path path, RunTime intended, std::uint64_t Tally::*field);
  Tally& tally(Path path, RunTime time);
  void flush(Pending& pending, Path path);
  void lose(WorkerId peer, RunTime time, std::uint64_t count);

  Stage& stage_;
  WorkerId self_;
  std::vector<Peer> peers_;
  std::array<std::array<Pending, kSecondsHeld>, 2> pending_;  // By path, up to `faulted`.
  bool splits_ = stage_.roster.counts_in_stages[stage_.plan.machine_of[self_]];
  WaitSplit split_;
};

}  // namespace hearsay::bench
