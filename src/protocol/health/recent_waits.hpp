// The messages that were read on this machine in the last seconds, and the places that held them
// up.
#pragma once

#include "ipc/wait_board.hpp"
#include "protocol/common/machine_context.hpp"

namespace hearsay {

// So many messages were held up at one place, for about as long.
struct Delays {
  [[nodiscard]] double weight() const { return messages * static_cast<double>(band_start(band)); }

  WaitPlace place;
  WaitStage stage = WaitStage::wire;
  std::uint8_t band = 0;
  std::uint16_t seconds = 0;  // A bit for each in which some were, the present one lowest.
  double messages = 0;
};

class RecentWaits {
 public:
  static constexpr std::size_t kMostDelays = 48;

  explicit RecentWaits(const MachineContext& context) : context_(context) {}

  void note(const ByStage<Time>& stages, double messages) {
    present().table.note(stages, messages);
  }
  void note_delay(WaitPlace place, WaitStage stage, Time delay, double messages);

  [[nodiscard]] WaitTable table() const;
  // Those that weigh most.
  [[nodiscard]] std::vector<Delays> delays() const;

 private:
  // On the fleet's clock, so that one stall is in the same second everywhere.
  struct Second {
    Time number = -1;
    WaitTable table;
    std::vector<Delays> delays;
  };

  [[nodiscard]] Time age_of(const Second& second) const {
    return context_.fleet_time() / kSecond - second.number;
  }
  [[nodiscard]] bool is_recent(const Second& second) const {
    return age_of(second) >= 0 && age_of(second) < Time{kSurveyedSeconds};
  }
  Second& present();

  const MachineContext& context_;
  std::array<Second, kSurveyedSeconds> seconds_;
};

}  // namespace hearsay
