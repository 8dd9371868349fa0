// One worker's sends and receives, with every check and count. Nothing on a message's path
// allocates or makes a system call of its own.
#pragma once

#include "bench/load/diary.hpp"
#include "bench/load/knowledge_check.hpp"
#include "bench/load/recorder.hpp"
#include "bench/load/traffic.hpp"

namespace hearsay::bench {

struct Arrival {
  WorkerId sender = 0;
  std::uint32_t size = 0;
  bool wants_reply = false;
  std::optional<Chain> chain = {};
};

class Courier {
 public:
  // The run must have started.
  Courier(Stage& stage, Endpoint& endpoint, WorkerId self);

  // The time of the last reading of the clock, which is dear enough to be shared. A timed message
  // and a `receive` that returns nothing both take a reading.
  [[nodiscard]] RunTime now() const { return now_; }
  RunTime read_clock() { return now_ = stage_.board.now(); }

  // Whether it was accepted. A refusal is not counted: a closed loop just tries again.
  bool send(const Send& send, bool timed, Deadline deadline = kAtOnce);
  // Sends one payload to each of `peers`, which must have had the same messages so far. It waits
  // for room as long as a system that works could need, and then throws `Failure`.
  void send_to_all(std::span<const WorkerId> peers, const Send& send, bool timed);
  // Takes note of messages that other threads have sent through the endpoint.
  void sent_by_threads(WorkerId peer, RunTime intended, std::uint64_t count);
  // A send of the open loop, which has one chance.
  void offer(const Send& send) {
    if (!this->send(send, true)) recorder_.refused(send.peer, send.intended);
  }
  // Waits until then at most, and never past the next chores.
  std::optional<Arrival> receive(RunTime until);
  // Reads outcomes and publishes counts, if it is time to.
  void do_chores() {
    if (now_ >= next_chores_) chores();
    if (uncopied_) look_for_copies();
  }
  void tick();

  // Needed only by a worker that neither sends nor receives: the others do it once a second.
  void publish_state();
  // Says that this worker will send no more.
  void done_sending();
  // Closes the endpoint, after which every message must have had its outcome.
  void close();

  Recorder& recorder() { return recorder_; }

 private:
  // Both directions between this worker and a peer.
  struct Channel {
    std::uint64_t sent = 0;
    std::uint64_t settled = 0;    // The last number that has an outcome.
    Incarnation incarnation = 0;  // The peer's, as of its last message.
    std::uint64_t received = 0;   // That message's number.
  };

  // A published version whose copies are being timed.
  struct Uncopied {
    Stamp version;
    RunTime published{};
  };

  Bytes compose(const Send& send, bool timed);
  void count_sent(WorkerId peer, RunTime intended);
  Arrival take(const Message& message);
  bool in_order(const MessageId& id);
  void check_thread_order(const Header& header, const MessageId& id);
  void settle(const Outcome& outcome);
  void chores();
  void look_for_copies();
  void publish();

  Stage& stage_;
  Endpoint& endpoint_;
  WorkerId self_;
  Incarnation incarnation_;
  WorkerSlot& slot_;
  Recorder recorder_;
  KnowledgeCheck knowledge_;
  Diary diary_;
  std::vector<Channel> channels_;
  std::array<std::uint32_t, kMostThreads + 1> last_of_thread_{};  // Of the one sender that has any.
  std::vector<std::byte> buffer_;
  std::vector<std::byte> state_;
  std::optional<Uncopied> uncopied_;
  RunTime now_;
  RunTime next_chores_;
  std::uint64_t chores_done_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t settled_ = 0;
  bool done_sending_ = false;
};

}  // namespace hearsay::bench
