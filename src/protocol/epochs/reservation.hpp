// Reserves the era that this machine's incarnations are drawn from, and witnesses others'.
//
// An era is above three floors: this machine's disk, its wall clock, and what the machines in
// reach remember. It is used only once it is synced here and at a majority of the witnesses.
#pragma once

#include "protocol/epochs/floors.hpp"
#include "protocol/links/links.hpp"

namespace hearsay {

class Reservation {
 public:
  // Says whether a copy of the machine other than this one was heard a moment ago.
  using HearsRival = std::function<bool(MachineId, std::uint64_t copy)>;

  Reservation(Context& context, Links& links, Floors floors, HearsRival hears_rival);

  // Starts to reserve a new era, unless that is under way.
  void begin();
  // The numbers that were reserved, once, when they may be used.
  std::optional<SerialRange> take_range();
  [[nodiscard]] std::uint64_t own_floor() const { return floors_.of(context_.self).era; }
  [[nodiscard]] std::vector<MachineId> waiting_for() const;

  // An agent was heard to run with this identity.
  void remember(MachineId machine, const Identity& identity);
  void on_open(Link& link);
  void on_close(const Link& link);
  void on_record(Link& link, Record type, Reader& in);
  void on_stored(const Result<>& result);
  void put_owed(Link& link);
  void tick();

 private:
  enum class Step : std::uint8_t { idle, gathering, storing, asking };
  enum class Verdict : std::uint8_t { recorded, too_low, in_use };

  // A machine that is asked for its floors or its vote.
  struct Errand {
    MachineId machine = 0;
    LinkId link = 0;
    Time retry_at = 0;
    bool gathered = false;  // It has answered, or could not be reached.
    bool recorded = false;
  };
  // A vote that waits for this machine's disk.
  struct Promise {
    LinkId link = 0;
    std::uint64_t era = 0;
    std::uint64_t floors_version = 0;
  };

  [[nodiscard]] bool is_witness(MachineId machine) const;
  Errand* errand_of(const Link& link);
  void start_errands();
  void run_errands();
  void advance();
  [[nodiscard]] SerialRange won_range() const;
  void propose();
  void store();
  void witness(Link& link, std::uint64_t era);
  void answer(Link& link, std::uint64_t era, Verdict verdict);
  void on_verdict(Link& link, Reader& in);

  Context& context_;
  Links& links_;
  Floors floors_;
  HearsRival hears_rival_;

  Step step_ = Step::idle;
  bool wanted_ = false;
  bool caught_up_ = false;  // It has gathered floors since it started, and so may witness.
  std::vector<Errand> errands_;
  std::uint64_t proposal_ = 0;
  std::uint64_t proposal_version_ = 0;
  Time usable_at_ = 0;
  std::optional<SerialRange> range_;
  Time rival_first_heard_ = 0;
  Time rival_last_heard_ = 0;

  std::vector<Promise> promises_;
  std::uint64_t storing_version_ = 0;  // 0 while the disk is idle.
  std::uint64_t stored_version_ = 0;
  Time stored_at_ = 0;
  bool floors_rose_ = false;
  Time floors_spread_at_ = 0;
};

}  // namespace hearsay
