// One agent's whole part in the fleet record, with no links or sessions of its own.
#pragma once

#include "protocol/record/acceptor.hpp"
#include "protocol/record/past.hpp"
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
  // As in `RecordFile`.
  bool flush() { return file_.flush(); }

  void on_word(MachineId from, Word word);
  void on_open(LinkId link, MachineId machine);
  void on_close(LinkId link);
  // False if it is malformed.
  bool on_tidings(LinkId link, Tidings tidings);

  // The record has admitted a later life of this machine, so this one must stop.
  [[nodiscard]] bool is_replaced() const;
  // If there is one, this disk's copies could bury what a worker has saved in another history. So
  // this machine does not follow that record, and must stop.
  [[nodiscard]] const std::optional<Error>& conflict() const { return conflict_; }
  // Whether the fleet may have outgrown the one or two witnesses that this disk and file show.
  [[nodiscard]] bool doubts_fleets_size() const;
  // Whether those have all booted, and this machine's file shows that it has not.
  [[nodiscard]] bool vouches_for_size() const { return may_be_outgrown() && !doubts_fleets_size(); }
  // Whether it hears only machines that have booted, and that would know nothing of the fleet's
  // growth if they had lost their disks.
  [[nodiscard]] bool hears_only_doubtful_disks() const;
  [[nodiscard]] std::size_t rivals() const { return spreading_.rivals(); }

  [[nodiscard]] const FleetRecord& current() const override { return history_.record(); }
  [[nodiscard]] EntryNumber safe_entry() const override { return file_.safe_entry(); }
  [[nodiscard]] bool has_regressed() const override;
  [[nodiscard]] bool is_catching_up() const override;
  [[nodiscard]] bool has_superseded() const override { return file_.first_superseded() != nullptr; }
  [[nodiscard]] bool has_past() const override {
    return has_superseded() || file_.has_unvetted_copies() || !are_copies_vetted_;
  }
  [[nodiscard]] Provenance provenance() const override { return past_.provenance(); }
  void note_copies_vetted(bool are_all) override {
    are_copies_vetted_ = are_all;
    if (are_all) file_.note_copies_vetted();
  }
  bool doubt_copies() override { return file_.doubt_copies(); }
  [[nodiscard]] std::span<const LostStays> overtaken_stays() const override {
    return past_.overtaken_stays();
  }
  void note_overtaken_gone() override { past_.note_overtaken_gone(); }
  void note_ownerless(std::vector<WorkerId> ids) override { past_.note_ownerless(std::move(ids)); }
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
  [[nodiscard]] MachineList witnesses_in_the_way() const override;
  [[nodiscard]] bool has_met_another_founding() const override {
    return !spreading_.rivals_met().empty();
  }
  void note_novelty() override { is_new_fleet_ = true; }
  Result<> recover() override;

 private:
  [[nodiscard]] bool is_ready() const { return life().epoch != 0; }
  [[nodiscard]] bool hears_named_witness() const;
  // Whether all of its one or two witnesses have booted, perhaps from backups.
  [[nodiscard]] bool may_be_outgrown() const;
  // If so, they and the machines that could show it.
  [[nodiscard]] MachineList referees() const;
  // Those of the latter that have not been heard.
  [[nodiscard]] MachineList unmet_founders() const;
  // Whether fewer than three disks say how large the fleet is, and the file sets no bound.
  [[nodiscard]] bool awaits_recovery() const;
  // Whether it would found a fleet of one or two, and nothing shows that this is the first time.
  [[nodiscard]] bool lacks_proof_of_novelty() const;
  [[nodiscard]] bool leads_founding() const;
  // Whether one or two lost disks could have split this history off from a fleet that has grown.
  [[nodiscard]] bool may_be_a_branch() const;
  // How long a phase of Paxos probably takes.
  [[nodiscard]] Time phase_time() const;
  [[nodiscard]] bool leads() const;
  void advise();
  void advance(const RecordEntry& entry, Bytes bytes);
  void replace(FleetRecord record);
  void announce(const RecordNews& news);
  void take_arrival();
  void begin_new_lineage();
  // Whether this machine once had entries that the witnesses have lost too.
  [[nodiscard]] bool has_regressed_for_good();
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
  Past past_{world_, *this, file_};
  std::deque<Listener> listeners_;
  std::optional<Error> conflict_;
  std::uint16_t reuses_ = 0;  // Of this machine's id, when the agent started.
  bool is_due_ = true;
  Time started_at_ = world_.now();
  Time advise_at_ = started_at_ + 3 * kSecond;
  Time updated_at_ = kLongAgo;
  Time seats_seen_at_ = kLongAgo;
  Question asked_if_lost_ = 0;
  bool are_copies_vetted_ = true;
  bool has_chore_ = false;
  bool must_recover_ = false;
  bool is_new_fleet_ = false;  // By the operator's word.
  // An edit that makes it so later is the operator's word too.
  bool began_with_small_file_ =
      !world_.file().is_joinable() && founders_for(world_).size() < kSetSize;
};

}  // namespace hearsay::consensus
