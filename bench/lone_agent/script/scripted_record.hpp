// The fleet record of the scripted machines. Its witnesses decide each entry at once, and the
// product's own `Spreading` brings it to the real agent.
#pragma once

#include "bench/lone_agent/script/scripted_sessions.hpp"
#include "protocol/record/docket.hpp"
#include "protocol/record/spreading.hpp"

namespace hearsay::lone {

class ScriptedRecord final : consensus::Surroundings {
 public:
  // It starts with every scripted machine admitted, and a set for every scripted worker.
  ScriptedRecord(Cast& cast, Neighbours& neighbours, ScriptedSessions& sessions);

  void on_open(const Link& link) { spreading_.on_open(link.id, link.peer); }
  void on_close(const Link& link) { spreading_.on_close(link.id); }
  void on_tidings(const Link& link, Reader& in);
  void on_word(MachineId witness, Reader& in);
  void update();

  // Three entries: the move, its release by the old machine, and a set for the new one.
  void move(WorkerId worker, MachineId to);

 private:
  void decide(std::vector<Proposal> proposals);

  [[nodiscard]] MachineId self() const override { return cast_.context.self; }
  [[nodiscard]] const RecordTuning& tuning() const override { return cast_.context.tuning.record; }
  [[nodiscard]] Time now() const override { return cast_.context.now; }
  std::uint64_t random() override { return cast_.random.next(); }
  void warn(std::string_view line) override { cast_.context.warn(line); }
  [[nodiscard]] const Fleet& file() const override { return cast_.context.fleet; }
  [[nodiscard]] bool may_keep_strays(const MachineEntry&) const override { return false; }
  [[nodiscard]] std::optional<Identity> in_reach(MachineId machine) const override {
    return cast_.machines[machine].identity;
  }
  void send(MachineId machine, const consensus::Word& word) override;
  void tell(LinkId id, const consensus::Tidings& tidings) override;
  void store(const StoreJob& job, Stores::Then then) override {
    cast_.context.stores.store(job, std::move(then));
  }
  [[nodiscard]] Latch<RecordInventory>& inventory() const override {
    return cast_.context.view.header->record;
  }

  Cast& cast_;
  Neighbours& neighbours_;
  ScriptedSessions& sessions_;
  consensus::History history_;
  consensus::Docket docket_{*this, history_};
  consensus::Spreading spreading_{*this, history_};
  std::map<MachineId, Buffer> partial_words_;
};

}  // namespace hearsay::lone
