// The receiving end of timing messages: adds each sample's way and its time in the queue, and
// counts it once it is read.
#pragma once

#include "protocol/health/recent_waits.hpp"
#include "protocol/health/slow_messages.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/routing/routes.hpp"
#include "protocol/routing/waybill.hpp"
#include "protocol/sessions/session.hpp"

namespace hearsay {

class WaitMeter {
 public:
  WaitMeter(Context& context, const Residents& residents, const Routes& routes,
            const OriginClocks& clocks)
      : recent(context),
        context_(context),
        residents_(residents),
        routes_(routes),
        clocks_(clocks) {}

  void on_waybill(MachineId source, const Waybill& waybill) {
    arrived_[arrivals_++ % arrived_.size()] = {waybill, source};
  }
  void on_trace(Session& session, const Lane& lane, Reader& in);
  // Call it at the end of each turn.
  void follow() {
    unread_.follow(context_.now, [this](WaitSample& sample) { return look_at(sample); });
  }
  void tick();

  RecentWaits recent;

 private:
  struct Arrived {
    Waybill waybill;
    MachineId source = 0;
  };

  // That of the first piece to come with the record that was written then, at that offset.
  [[nodiscard]] const Waybill* find_waybill(MachineId source, bool is_bulk, std::uint32_t offset,
                                            Time written_at) const;
  void add_way(WaitSample& sample, const Waybill& waybill, const Lane& lane, Time written_at) const;
  // Returns false if the sender's clock is not known.
  bool guess_way(WaitSample& sample, Time written_at, bool is_sender_starved) const;
  void take_own_share(WaitSample& sample, std::initializer_list<WaitStage> from) const;
  // Returns whether the sample is over.
  bool look_at(WaitSample& sample);
  void count(const WaitSample& sample);
  void place_delays(const WaitSample& sample);

  Context& context_;
  const Residents& residents_;
  const Routes& routes_;
  const OriginClocks& clocks_;
  std::array<Arrived, 128> arrived_;  // The latest. Their segments may have yet to be read.
  std::size_t arrivals_ = 0;
  WaitSamples unread_;
  Time ask_for_board_at_ = 0;
  SlowMessages slow_{context_, residents_};
};

}  // namespace hearsay
