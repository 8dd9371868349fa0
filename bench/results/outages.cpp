#include "bench/results/outages.hpp"

#include "bench/results/stretch.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTenthsInSecond = 10;

std::size_t second_at(RunTime time) { return static_cast<std::size_t>(std::max(time, 0ns) / 1s); }
std::size_t second_after(RunTime time) { return second_at(time + 1s - 1ns); }

// A failure is read seconds after its message went missing, which the counts show by themselves.
double wait_ms(Tally tally, double share) {
  tally.failed = 0;
  return rounded(tally.waits.quantile_ms(share, tally.never()));
}

bool is_normal(Tally tally, const Tally& before) {
  constexpr double kLeastLeewayMs = 10;
  const double usual_ms = before.waits.quantile_ms(0.99);
  tally.failed = 0;
  return tally.never() == 0 &&
         wait_ms(tally, 0.99) <= usual_ms + std::max(usual_ms, kLeastLeewayMs);
}

class OutageFigures {
 public:
  OutageFigures(const Report& report, std::size_t index)
      : report_(report),
        outage_(report.outages[index]),
        calm_until_(second_at(report.outages.front().began - kTenth)),
        next_(std::chrono::seconds(report.timeline.size())),
        before_(sum_seconds(report, std::min<std::size_t>(report.plan.warmup, calm_until_ - 1),
                            calm_until_)) {
    if (index + 1 < report.outages.size()) next_ = report.outages[index + 1].began - kTenth;
  }

  [[nodiscard]] Summary describe() const {
    Summary out{{"kind", kOutageNames.at(static_cast<std::size_t>(outage_.kind))},
                {"began_s", rounded(to_seconds(outage_.began))}};
    if (outage_.ended != Outage::kNoEnd) out["ended_s"] = rounded(to_seconds(outage_.ended));
    out["healthy"] = waits_of(&Second::healthy);
    out["own"] = waits_of(&Second::faulted);
    if (outage_.ended >= next_) return out;
    const double own = own_recovery_s();
    const double others = others_recovery_s();
    out["back_to_normal_s"] = rounded(std::max(own, others));
    out["own_back_to_normal_s"] = rounded(own);
    out["others_back_to_normal_s"] = rounded(others);
    return out;
  }

 private:
  // The seconds before this one count as the return from the outage.
  [[nodiscard]] std::size_t aftermath_end() const {
    return std::min(second_at(next_), second_at(outage_.ended + 10s));
  }

  [[nodiscard]] Summary waits_of(Tally Second::*part) const {
    const std::size_t end =
        std::min(std::max(second_after(outage_.ended), second_at(outage_.began) + 1),
                 report_.timeline.size());
    Tally during = sum_seconds(report_, second_at(outage_.began), end).*part;
    during.failed = 0;
    // What was under way as the machine failed was sent a little earlier.
    double worst_second_ms = 0;
    double max_ms = 0;
    for (std::size_t second = second_at(outage_.began - kTenth); second < end; ++second) {
      worst_second_ms = std::max(worst_second_ms, wait_ms(report_.timeline[second].*part, 0.99));
      max_ms = std::max(max_ms, wait_ms(report_.timeline[second].*part, 1));
    }
    double worst_after_ms = 0;
    for (std::size_t second = end; second < aftermath_end(); ++second) {
      worst_after_ms = std::max(worst_after_ms, wait_ms(report_.timeline[second].*part, 0.99));
    }
    return {{"sent", during.sent},
            {"lost", during.never()},
            {"p99_ms_before", wait_ms(before_.*part, 0.99)},
            {"p99_ms", wait_ms(during, 0.99)},
            {"worst_second_p99_ms", worst_second_ms},
            {"worst_second_after_p99_ms", worst_after_ms},
            {"max_ms", max_ms}};
  }

  [[nodiscard]] Tally sum_tenths(std::size_t first, std::size_t end) const {
    Tally sum;
    for (auto tenth = first; tenth < std::min(end, report_.tenths.size()); ++tenth) {
      sum += report_.tenths[tenth];
    }
    return sum;
  }

  // Until the start of the first normal second of the failing machines' own messages.
  [[nodiscard]] double own_recovery_s() const {
    const Tally before =
        sum_tenths(kTenthsInSecond * std::min<std::size_t>(report_.plan.warmup, calm_until_ - 1),
                   kTenthsInSecond * calm_until_);
    const auto end = std::min(static_cast<std::size_t>(next_ / kTenth), report_.tenths.size());
    for (auto first = static_cast<std::size_t>((outage_.ended + kTenth - 1ns) / kTenth);
         first + kTenthsInSecond <= end; ++first) {
      const Tally second = sum_tenths(first, first + kTenthsInSecond);
      if (second.received > 0 && is_normal(second, before)) {
        return to_seconds(static_cast<std::int64_t>(first) * kTenth - outage_.ended);
      }
    }
    return kNeverMs;
  }

  // Until the end of the healthy messages' last second that is not normal, among the next ten.
  [[nodiscard]] double others_recovery_s() const {
    const std::size_t end = aftermath_end();
    double seconds = 0;
    for (std::size_t second = second_at(outage_.ended); second < end; ++second) {
      if (is_normal(report_.timeline[second].healthy, before_.healthy)) continue;
      if (second + 1 == end) return kNeverMs;
      seconds = static_cast<double>(second + 1) - to_seconds(outage_.ended);
    }
    return seconds;
  }

  const Report& report_;
  const Outage& outage_;
  std::size_t calm_until_;  // The second that the first outage touches.
  RunTime next_;            // When the next outage shows, or the run ends.
  Second before_;
};

}  // namespace

void add_outages(Summary& summary, const Report& report) {
  summary["outages"] = Summary::array();
  for (std::size_t index = 0; index < report.outages.size(); ++index) {
    summary["outages"].push_back(OutageFigures(report, index).describe());
  }
}

}  // namespace hearsay::bench
