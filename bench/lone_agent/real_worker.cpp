#include "bench/lone_agent/real_worker.hpp"

#include <hearsay/worker.hpp>

#include "bench/load/traffic.hpp"
#include "bench/lone_agent/letters.hpp"
#include "ipc/mark.hpp"
#include "os/procfs.hpp"

namespace hearsay::lone {
namespace {

using namespace std::chrono_literals;

class RealWorker {
 public:
  RealWorker(const Options& options, Worker& worker, MessageCounts& counts)
      : options_(options),
        worker_(worker),
        counts_(counts),
        letters_(options),
        random_(options.seed, worker.id()),
        last_read_(options.workers()) {}

  // Returns the time until the next.
  Duration send(Deadline intended) {
    MessageId id{.sender = worker_.id(), .receiver = worker_.id()};
    while (options_.is_real(id.receiver))
      id.receiver = static_cast<WorkerId>(random_.below(options_.workers()));
    id.number = numbers_[id.receiver] + 1;
    const Bytes payload =
        letters_.write(id, worker_.knows(letters_.quoted(id)), random_, os::to_time(intended));
    if (random_.fraction() * options_.rate < options_.asks)
      std::ignore = worker_.knows(id.receiver, id.sender);
    if (worker_.try_send(id.receiver, payload)) {
      ++numbers_[id.receiver];
      counts_.sent += 1;
    } else {
      counts_.refused += 1;
    }
    return bench::poisson_gap(random_, options_.rate);
  }

  void receive_until(Deadline deadline) {
    for (auto message = worker_.receive(deadline); message; message = worker_.try_receive()) {
      const MessageId& id = message->id;
      const Mark last = std::exchange(last_read_[id.sender], {id.incarnation, id.number});
      const bool is_next = id.incarnation == last.incarnation
                               ? id.number == last.number + 1
                               : id.incarnation > last.incarnation && id.number == 1;
      if (!is_next) counts_.misplaced += 1;
      if (!letters_.is_right(message->payload, id, worker_.knows(letters_.quoted(id))))
        counts_.wrong += 1;
      must(worker_.confirm(id));
      counts_.received += 1;
      counts_.waited_us += Letters::waited_us(message->payload, os::now());
    }
  }

  void take_outcomes() {
    for (const Outcome& outcome : worker_.outcomes()) {
      (outcome.fate == Fate::delivered ? counts_.delivered : counts_.failed) +=
          outcome.last.number - outcome.first.number + 1;
    }
  }

 private:
  const Options& options_;
  Worker& worker_;
  MessageCounts& counts_;
  Letters letters_;
  Random random_;
  std::vector<Mark> last_read_;
  std::vector<std::uint32_t> numbers_ = std::vector<std::uint32_t>(options_.workers());
};

}  // namespace

void run_real_worker(const Options& options, const std::filesystem::path& file, const Fleet& fleet,
                     std::size_t place, Board& board) {
  board.workers[place].bytes_before = os::resident_bytes();
  const auto handle = must(Worker::open({.fleet = file,
                                         .name = fleet.worker(options.real_worker(place))->name,
                                         .confirm = Confirm::manual,
                                         .timeout = 60s}));
  RealWorker worker(options, *handle, board.workers[place].messages);
  board.workers[place].binding = handle->incarnation();
  for (Deadline send_at = Clock::now(), outcomes_at = send_at;;) {
    const Deadline now = Clock::now();
    if (!board.is_loaded) send_at = now + 100ms;
    while (send_at <= now) send_at += worker.send(send_at);
    worker.receive_until(send_at);
    if (now < outcomes_at) continue;
    outcomes_at = now + 20ms;
    worker.take_outcomes();
  }
}

}  // namespace hearsay::lone
