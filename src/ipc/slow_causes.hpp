// Picks from a survey the places that cause slow messages, and leaves out their victims.
#pragma once

#include "ipc/wait_board.hpp"

namespace hearsay {

inline constexpr Time kUsuallySlowOver = 20 * kMillisecond;
inline constexpr Time kLongestSlowOver = band_start(kWaitBands - 1);

struct SlowCause {
  WaitPlace place;
  WaitStage stage = WaitStage::wire;
  double share = 0;  // Of all messages, those that it held up for longer than was asked about.
  Time delay = 0;    // By how much it held up half of those, roughly.
};

struct SlowCauses {
  // `over` is rounded up to the end of a band.
  SlowCauses(const FleetWaits& survey, Time wanted_over)
      : first_band_(std::min(band_of(wanted_over) + 1, kWaitBands - 1)),
        over(band_start(first_band_)) {
    const double all = survey.table.messages();
    for (const WaitTable::Band& band : std::span(survey.table.bands).subspan(first_band_))
      slow_share += all > 0 ? band.messages / all : 0;
    std::vector<Suspect> named;
    std::ranges::copy_if(survey.suspects.span(), std::back_inserter(named),
                         [&](const Suspect& one) { return one.lasting_band >= first_band_; });
    is_cut = named.size() == survey.suspects.items.size();
    gather_links(named);
    drop_victims(named);
    for (const Suspect& one : named) causes.push_back(cause_of(one, all));
    std::ranges::stable_sort(causes, std::greater(), [](const SlowCause& one) {
      return one.share * static_cast<double>(one.delay);
    });
  }

 private:
  using Kind = WaitPlace::Kind;

  static bool touches(const Suspect& link, std::uint32_t machine) {
    return link.place.kind == Kind::link &&
           (link.place.first == machine || link.place.second == machine);
  }
  static bool is_named(std::span<const Suspect> named, std::uint32_t machine) {
    return std::ranges::count(named, WaitPlace{machine}, &Suspect::place) != 0;
  }

  // A machine that three slow links have in common is their cause.
  static void gather_links(std::vector<Suspect>& named) {
    for (std::size_t index = 0; index < named.size(); ++index) {
      const WaitPlace link = named[index].place;
      for (const std::uint32_t end : {link.first, std::uint32_t{link.second}}) {
        const auto is_its = [&](const Suspect& one) { return touches(one, end); };
        if (link.kind != Kind::link || is_named(named, end) ||
            std::ranges::count_if(named, is_its) < 3)
          continue;
        Suspect machine{.place = {end}};
        for (const Suspect& one : named) {
          for (std::size_t band = 0; is_its(one) && band < kWaitBands; ++band)
            machine.messages[band] += one.messages[band];
        }
        named.push_back(machine);
      }
    }
  }

  // The links of a slow machine fill up, and windows close on every way through either.
  static void drop_victims(std::vector<Suspect>& named) {
    const std::vector<Suspect> all = named;
    const bool has_part_of_a_way = std::ranges::any_of(all, [](const Suspect& one) {
      return one.place.kind == Kind::machine || one.place.kind == Kind::link;
    });
    std::erase_if(named, [&](const Suspect& one) {
      if (one.place.kind == Kind::way) return has_part_of_a_way;
      return one.place.kind == Kind::link &&
             (is_named(all, one.place.first) || is_named(all, one.place.second));
    });
  }

  [[nodiscard]] SlowCause cause_of(const Suspect& suspect, double all) const {
    const double messages =
        std::accumulate(suspect.messages.begin() + first_band_, suspect.messages.end(), 0.0);
    std::size_t band = first_band_;
    for (double sum = 0; band + 1 < kWaitBands; ++band) {
      sum += suspect.messages[band];
      if (sum >= messages / 2) break;
    }
    const Time delay = (band_start(band) + band_start(std::min(band + 1, kWaitBands - 1))) / 2;
    return {suspect.place, suspect.stage, messages / std::max(all, messages), delay};
  }

  std::size_t first_band_;

 public:
  Time over;
  double slow_share = 0;          // Of all messages, those whose whole wait was longer.
  std::vector<SlowCause> causes;  // Those that add most waiting first.
  bool is_cut = false;            // There may be lesser ones.
};

}  // namespace hearsay
