// What a backlog costs: the time that a successor needs to take it over, and a request to pass it.
// Usage: backlog_times [MESSAGES]
#include <hearsay/hearsay.hpp>

#include "model.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::model {
namespace {

using test::must;

class Backlog {
 public:
  Backlog() {
    for (const MachineEntry& machine : fleet_.fleet().machines)
      agents_.push_back(must(Agent::start({fleet_.file(), machine.name, [](auto, auto) {}})));
    sender_ = must(Worker::open({fleet_.file(), "w0"}));
    reader_ = must(Worker::open({fleet_.file(), "w1"}));
  }

  void fill(std::uint64_t messages) {
    for (; sent_ < messages; ++sent_) must(sender_->send(1, as_bytes("sixteen letters."), kNever));
    if (!test::eventually([&] { return reader_->stats().unread == sent_; }))
      throw std::runtime_error("the messages did not all arrive");
  }

  void time_takeover(bool closes) {
    const Time start = os::now();
    if (closes) must(reader_->close(kNever));
    reader_.reset();
    reader_ = must(Worker::open({fleet_.file(), "w1"}));
    read_one();
    fmt::print("from a {} to the successor's first message: {} us\n", closes ? "close" : "crash",
               (os::now() - start) / kMicrosecond);
  }

  void time_requests() {
    std::vector<Time> times(5000);
    const std::jthread server([&] {
      for (std::size_t count = 0; count < times.size(); ++count) {
        const Message request = must(reader_->receive(kNever, From::urgent));
        must(reader_->reply(request.id, request.payload, kNever));
        must(reader_->confirm(request.id));
      }
    });
    for (Time& time : times) {
      const Time start = os::now();
      must(sender_->request(1, as_bytes("sixteen letters."),
                            Clock::now() + std::chrono::seconds(10)));
      time = os::now() - start;
    }
    std::ranges::sort(times);
    fmt::print("a request past {} unread messages: median {} us, p99 {} us\n", sent_ - read_,
               times[times.size() / 2] / kMicrosecond,
               times[times.size() * 99 / 100] / kMicrosecond);
  }

  void read_all() {
    while (read_ < sent_) read_one();
    must(sender_->flush(kNever));
    fmt::print("all {} were delivered in order\n", sent_);
  }

 private:
  void read_one() {
    if (test::consume(*reader_, kNever).id.number != ++read_)
      throw std::runtime_error("a message is missing or out of order");
  }

  const test::TempFleet fleet_{{.machines = 2, .workers = 2}};
  std::vector<std::unique_ptr<Agent>> agents_;
  std::unique_ptr<Worker> sender_;
  std::unique_ptr<Worker> reader_;
  std::uint64_t sent_ = 0;
  std::uint64_t read_ = 0;
};

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) {
  constexpr std::uint64_t kTakeovers = 6;
  hearsay::model::Backlog backlog;
  backlog.time_requests();
  backlog.fill(std::max(argc > 1 ? std::stoul(argv[1]) : 10'000'000, kTakeovers));
  backlog.time_requests();
  for (std::uint64_t round = 0; round < kTakeovers; ++round) backlog.time_takeover(round % 2 == 0);
  backlog.read_all();
}
