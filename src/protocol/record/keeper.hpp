// One agent's whole part in the fleet record, with no links or sessions of its own.
#pragma once

#include "protocol/record/acceptor.hpp"
#include "protocol/record/petitions.hpp"
#include "protocol/record/proposer.hpp"
#include "protocol/record/questions.hpp"
#include "protocol/record/seats.hpp"
#include "protocol/record/spreading.hpp"

namespace hearsay::consensus {

class Keeper final : public RecordService {
 public:
  Keeper(Surroundings& world, StoredRecord stored);

  // Call at the start of each turn, and at least every tick.
  void update();
  // Whether `update` has something to do at once.
  [[nodiscard]] bool is_due() const { return is_due_; }
  void wake() { is_due_ = true; }

  void on_word(MachineId from, Word word);
  void on_open(LinkId link, MachineId machine);
  void on_close(LinkId link);
  // False if it is malformed.
  bool on_tidings(LinkId link, Tidings tidings);

  // The record has admitted a later life of this machine, so this one must stop.
  [[nodiscard]] bool is_replaced() const;
  [[nodiscard]] std::size_t rivals() const { return spreading_.rivals(); }

  [[nodiscard]] const FleetRecord& current() const override { return history_.record(); }
  [[nodiscard]] EntryNumber safe_entry() const override { return file_.safe_entry(); }
  [[nodiscard]] bool has_regressed() const override;
  [[nodiscard]] bool is_catching_up() const override;
  [[nodiscard]] bool is_drafted(const WorkerEntry& worker) const override {
    return drafts_.is_agreed(worker);
  }
  void listen(Listener listener) override { listeners_.push_back(std::move(listener)); }
  void propose(RecordChange change, Time deadline, Done done) override;
  Question ask_if_latest(Time deadline) override;
  [[nodiscard]] bool is_confirmed(Question question) const override {
    return questions_.is_confirmed(question);
  }
  [[nodiscard]] MachineLife life() const override { return file_.life(); }
  [[nodiscard]] bool is_named() const override { return current().is_named(world_.self(), life()); }
  [[nodiscard]] bool is_leader() const override {
    return leader_of(current(), world_) == world_.self();
  }
  [[nodiscard]] bool hears_enough_witnesses() const override;
  [[nodiscard]] bool hears_enough_other_witnesses(const MachineList& unfit) const override;
  [[nodiscard]] MachineList witnesses_in_doubt() const override;
  Result<> recover() override;

 private:
  [[nodiscard]] bool is_ready() const { return life().epoch != 0; }
  // Whether all of its one or two witnesses have booted, perhaps from backups.
  [[nodiscard]] bool may_be_outgrown() const;
  // If so, the machines of the file that could show it, and have not been heard.
  [[nodiscard]] MachineList unmet_founders() const;
  // Whether one or two lost disks could have split this history off from a fleet that has grown.
  [[nodiscard]] bool may_be_a_branch() const;
  [[nodiscard]] bool leads() const;
  void advance(const RecordEntry& entry, Bytes bytes);
  void replace(FleetRecord record);
  void announce(const RecordNews& news);
  void take_arrival();
  void begin_new_lineage();
  [[nodiscard]] std::optional<RecordChange> next_chore();

  Surroundings& world_;
  History history_;
  Pledge pledge_;
  RecordFile file_;
  Drafts drafts_{world_, history_.record(), pledge_, file_};
  Acceptor acceptor_{world_, history_.record(), pledge_, file_};
  Docket docket_{world_, history_};
  Proposer proposer_{world_, history_.record(), docket_};
  Petitions petitions_{world_, history_.record()};
  Questions questions_{world_, history_};
  Spreading spreading_{world_, history_};
  Seats seats_{world_, history_.record()};
  std::deque<Listener> listeners_;
  bool is_due_ = true;
  Time started_at_ = world_.now();
  Time updated_at_ = kLongAgo;
  Time seats_seen_at_ = kLongAgo;
  bool has_chore_ = false;
  bool must_recover_ = false;
};

}  // namespace hearsay::consensus
