// Sets the record's keeper in an agent, and carries its words over links and sessions.
#pragma once

#include "protocol/epochs/reservation.hpp"
#include "protocol/record/record_file.hpp"
#include "protocol/record/record_service.hpp"
#include "protocol/routing/routes.hpp"
#include "protocol/sessions/session.hpp"

namespace hearsay {

namespace consensus {
class Keeper;
}

class RecordCarrier final : consensus::Surroundings {
 public:
  RecordCarrier(Context& context, Links& links, const Routes& routes, Reservation& reservation,
                consensus::StoredRecord stored);
  ~RecordCarrier() override;

  [[nodiscard]] RecordService& service() const;
  // The record has admitted a later life of this machine.
  [[nodiscard]] bool is_replaced() const;

  // Call at the start of each turn.
  void update();
  [[nodiscard]] bool is_due() const;
  void tick();
  // Call before each turn of an agent that is to stop. True once the record is on the disk, or it
  // has waited long enough.
  bool hand_over();

  void on_open(const Link& link);
  void on_close(const Link& link);
  void on_tidings(const Link& link, Reader& in);

  // It calls this when a machine's session should be filled. The rest are as in `SessionUser`.
  std::function<void(MachineId)> wake_session;
  bool fill(Session& session);
  void on_word(MachineId from, Reader& in);
  void on_reset(MachineId machine);

 private:
  using Packed = std::shared_ptr<const consensus::Blob>;
  struct Outbox {
    std::vector<Packed> words;  // Each starts with its kind.
    std::size_t sent = 0;       // Of the first.
  };

  [[nodiscard]] bool is_in_doubt() const;
  void follow();
  [[nodiscard]] bool has_lived_here(const WorkerEntry& worker) const;
  void follow_founding(const FleetRecord& record);
  void stay_out(Error reason);

  [[nodiscard]] MachineId self() const override { return context_.self; }
  [[nodiscard]] const RecordTuning& tuning() const override { return context_.tuning.record; }
  [[nodiscard]] Time now() const override { return context_.now; }
  std::uint64_t random() override { return context_.random(); }
  void warn(std::string_view line) override { context_.warn(line); }
  [[nodiscard]] std::span<const MachineId> first_listed() const override {
    return context_.first_listed;
  }
  [[nodiscard]] bool is_joinable() const override { return context_.is_joinable; }
  [[nodiscard]] const MachineList* borrowed_witnesses() const override {
    return reservation_.borrowed_witnesses();
  }
  [[nodiscard]] const Fleet& file() const override { return context_.fleet; }
  [[nodiscard]] bool may_keep_strays(const MachineEntry& machine) const override;
  [[nodiscard]] bool hears_most() const override;
  [[nodiscard]] std::optional<Identity> in_reach(MachineId machine) const override;
  void send(MachineId machine, const consensus::Word& word) override;
  void tell(LinkId id, const consensus::Tidings& tidings) override;
  void store(const StoreJob& job, Stores::Then then) override;
  [[nodiscard]] Latch<RecordInventory>& inventory() const override {
    return context_.view.header->record;
  }
  void on_new_life() override;

  Context& context_;
  Links& links_;
  const Routes& routes_;
  Reservation& reservation_;
  std::map<MachineId, Outbox> outboxes_;
  std::weak_ptr<const consensus::Blob> last_word_;  // The witnesses share one bid.
  std::map<MachineId, Buffer> partial_words_;
  Time storing_since_ = kEndOfTime;
  Time hand_over_until_ = kEndOfTime;
  Time uncounted_at_ = kLongAgo;  // When a machine last became so.
  bool stays_out_ = false;
  std::unique_ptr<consensus::Keeper> keeper_;
};

}  // namespace hearsay
