#include "bench/load/threaded_stream.hpp"

#include <future>

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr int kSendsPerClockReading = 64;

std::vector<std::uint64_t> pour(const Stage& stage, Endpoint& endpoint, Header header,
                                WorkerId peer) {
  const Board& board = stage.board;
  std::vector<std::uint64_t> sent(stage.plan.total_seconds());
  std::vector<std::byte> payload(stage.pool.largest_payload());
  header.number = 1;
  for (RunTime now = board.now(); now < board.end(); now = board.now()) {
    header.intended_units = now / Header::kUnit;
    const Deadline deadline = board.deadline(now + 100ms);
    int sends = 0;
    for (; sends < kSendsPerClockReading; ++sends, ++header.number) {
      header.timed = sends == 0;
      stage.pool.fill(payload, header, peer);
      if (!endpoint.send(peer, payload, deadline)) break;
    }
    sent[static_cast<std::size_t>(std::max(now, 0ns) / 1s)] += static_cast<std::uint64_t>(sends);
  }
  return sent;
}

}  // namespace

std::vector<std::uint64_t> pour_from_threads(const Stage& stage, Endpoint& endpoint, WorkerId self,
                                             WorkerId peer) {
  std::vector<std::future<std::vector<std::uint64_t>>> threads;
  for (std::uint32_t thread = 1; thread <= stage.plan.threads; ++thread) {
    const Header header{.thread = static_cast<std::uint8_t>(thread), .sender = self};
    threads.push_back(std::async(std::launch::async,
                                 [&, header] { return pour(stage, endpoint, header, peer); }));
  }
  std::vector<std::uint64_t> total(stage.plan.total_seconds());
  for (auto& thread : threads) {
    std::ranges::transform(total, thread.get(), total.begin(), std::plus{});
  }
  return total;
}

}  // namespace hearsay::bench
