// Requests, their replies, and how long they say that they waited.
#include "check/history.hpp"

namespace hearsay::chaos {
namespace {

struct Taking {
  const Life* reader;
  const RequestTaken* taken;
};
using Takings = std::map<std::tuple<Word, Word, Position>, Taking>;  // By sender and receiver.

void add_takings(const Life& reader, Takings& takings, Findings& findings) {
  const Word worker = reader.summary.worker;
  std::map<Word, Position> last;
  for (const RequestTaken& taken : reader.requests_taken) {
    const bool is_new =
        takings.try_emplace({taken.sender, worker, taken.position}, Taking{&reader, &taken}).second;
    const bool is_in_order = std::exchange(last[taken.sender], taken.position) < taken.position;
    findings.expect(is_new && is_in_order && taken.intact != 0, Rule::request_is_taken_once,
                    "request {} from {} to {} is repeated, late or garbled", taken.position,
                    taken.sender, worker);
  }
}

void check_request(const History& history, const Life& asker, const Requested& request,
                   const Taking* taking, Findings& findings) {
  const Word worker = asker.summary.worker;
  const Position position{asker.summary.incarnation, request.number};
  const auto expect = [&](bool holds, Rule rule) {
    findings.expect(
        holds, rule, "request {} from {} to {}, sent by {}, was {}received and ended as {}",
        position, worker, request.peer, request.sent_by, taking != nullptr ? "" : "not ",
        request.error == 0 ? "answered" : name(static_cast<Errc>(request.error)));
  };
  const bool is_answered = taking != nullptr && taking->taken->is_answered != 0;
  if (request.error == 0) {
    expect(request.is_its_own_reply != 0 && (is_answered || history.lost(request.peer)),
           Rule::request_ends_truly);
  } else if (request.error == static_cast<Word>(Errc::undelivered)) {
    expect(taking == nullptr, Rule::request_ends_truly);
  }
  if (history.calm(request.sent_by, worker, request.peer) && (is_answered || taking == nullptr))
    expect(request.error == 0, Rule::calm_means_answered);
  if (taking == nullptr) return;
  // Two ticks of the kernel.
  constexpr Micros kGrain = 20 * kMillisecond;
  const Micros sent_by =
      history.clocks()
          .convert(request.sent_by, asker.summary.machine, taking->reader->summary.machine)
          .to;
  const Micros least = taking->taken->asked - std::min(sent_by, taking->taken->asked);
  findings.expect(taking->taken->waited + kGrain + least / 500 >= least,
                  Rule::wait_is_not_understated,
                  "request {} from {} to {} waited {} us or more, and says {}", position, worker,
                  request.peer, least, taking->taken->waited);
}

}  // namespace

void check_requests(const History& history, Findings& findings) {
  Takings takings;
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) add_takings(*life, takings, findings);
  }
  for (const auto& [worker, lives] : history.workers()) {
    for (const Life* life : lives) {
      for (const Requested& request : life->requested) {
        const auto found =
            takings.find({worker, request.peer, {life->summary.incarnation, request.number}});
        check_request(history, *life, request, found != takings.end() ? &found->second : nullptr,
                      findings);
      }
    }
  }
}

}  // namespace hearsay::chaos
