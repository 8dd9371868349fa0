// The services' side of messages/seam.hpp.
#pragma once

#include "protocol/holders/holders.hpp"
#include "protocol/messages/seam.hpp"
#include "protocol/rows/row_piggyback.hpp"

namespace hearsay {

class ServicesForMessages final : public Destinations, public MessageEvents {
 public:
  ServicesForMessages(Roster& roster, const OriginClocks& clocks, Holders& holders,
                      RowPiggyback& piggyback)
      : roster_(roster), clocks_(clocks), holders_(holders), piggyback_(piggyback) {}

 private:
  [[nodiscard]] const LifeRecord& life(WorkerId worker) const override {
    return roster_.life(worker);
  }
  [[nodiscard]] bool can_be_sent_to(WorkerId worker) const override {
    return roster_.can_be_sent_to(worker);
  }
  [[nodiscard]] bool is_reachable(MachineId machine) const override {
    return roster_.is_reachable(machine);
  }
  [[nodiscard]] bool takes_messages(MachineId machine) const override {
    return roster_.takes_messages(machine);
  }
  [[nodiscard]] Time heard_at(MachineId machine) const override {
    return roster_.heard_at(machine);
  }
  [[nodiscard]] Time transit(MachineId machine) const override { return roster_.transit(machine); }
  [[nodiscard]] Time unheard_timeout() const override { return roster_.unheard_timeout(); }
  [[nodiscard]] std::uint64_t version() const override { return roster_.version(); }
  [[nodiscard]] Time here(MachineId machine, std::uint64_t epoch, Time there) const override {
    return clocks_.here(machine, epoch, there);
  }
  [[nodiscard]] bool is_vague(MachineId machine) const override {
    return clocks_.is_vague(machine);
  }

  void absorb(Resident& worker) override { holders_.absorb(worker); }
  void before_run(Session& session, Lane& lane) override {
    piggyback_.put_changed_rows(session, lane);
  }
  void note_sent(Port& sender, Session& session, Lane& lane, const Envelope& last) override {
    holders_.note_sent(sender, session, lane, last);
  }
  void expect_accepted(MachineId machine, WorkerId sender) const override {
    clocks_.expect(machine);
    roster_.expect_message(machine, sender);
  }
  void note_accepted(WorkerId sender, Incarnation incarnation, Time alive_at) override {
    roster_.note_message(sender, incarnation, alive_at);
  }
  void note_learnt(const Resident& learner, WorkerId subject) override {
    holders_.note_learnt(learner, subject);
  }
  void note_read(const Resident& reader, WorkerId sender) override {
    holders_.note_reading(reader, sender);
  }

  Roster& roster_;
  const OriginClocks& clocks_;
  Holders& holders_;
  RowPiggyback& piggyback_;
};

}  // namespace hearsay
