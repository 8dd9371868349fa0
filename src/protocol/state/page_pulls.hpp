// Gets pages of a worker's log from wherever they are: this disk, or any machine that may have
// them.
#pragma once

#include "protocol/sessions/sessions.hpp"
#include "protocol/state/log_store.hpp"
#include "protocol/state/log_wire.hpp"
#include "protocol/state/placement.hpp"

namespace hearsay {

class PagePulls {
 public:
  enum class End : std::uint8_t {
    got,
    // Every machine that was asked has said that it lacks the next page. Some other member of the
    // set has the worker's state whole without it, so it was never saved or has been trimmed.
    lacking,
    lost,      // The same, but no member has said that.
    forsaken,  // Like `lacking`, but a machine that has been gone for seconds may have the page.
    out_of_reach,
  };
  // `source` is the best hint for the next ones, and never this machine unless `hint` was.
  using Done = std::function<void(End, MachineId source)>;

  PagePulls(Context& context, Sessions& sessions, const Placement& placement, const LogPages& pages,
            LogStore& logs)
      : context_(context), sessions_(sessions), placement_(placement), pages_(pages), logs_(logs) {}

  // Fills the stretch, and ends in one later call of `done`. It tries this disk, then `hint`, and
  // then the subject's set and homes. Each may give a part. A member with nothing as new as `saved`
  // has an old disk, and shows nothing by what it lacks.
  void get(WorkerId subject, SharedStretch stretch, MachineId hint, Stamp saved, Done done);
  // Frees it soon, and has its source send no more. `done` may then never be called.
  void abandon(const Stretch& stretch);
  void tick();

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_pages(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  // What the asks since the last page have shown.
  struct Fruitless {
    std::size_t asks = 0;
    bool is_needless = false;
    bool is_vouched_needless = false;  // By a member that has forgotten nothing.
    bool is_any_unable = false;
    bool is_any_gone = false;

    [[nodiscard]] End end() const {
      if (is_any_unable || (is_any_gone && !is_vouched_needless)) return End::out_of_reach;
      return !is_needless ? End::lost : is_any_gone ? End::forsaken : End::lacking;
    }
  };
  struct Get {
    WorkerId subject = 0;
    SharedStretch stretch;
    MachineId hint = 0;
    Stamp saved;
    Done done;
    std::vector<MachineId> sources;  // The first is being asked.
    Fruitless fruitless = {};
    bool is_sent = false;
    bool is_abandoned = false;
    PageNumber asked_from = 0;
    Time asked_at = 0;
  };

  void add_source(Get& get, MachineId machine) const;
  void add_keepers(Get& get, std::span<const MachineId> members) const;
  void note_answer(const Get& get);
  void ask(Get get);
  void withdraw(std::uint64_t number, const Get& get);
  void end_ask(std::uint64_t number, PagesGiven::Sequel sequel, Stamp newest = {});

  Context& context_;
  Sessions& sessions_;
  const Placement& placement_;
  const LogPages& pages_;
  LogStore& logs_;
  std::map<std::uint64_t, Get> gets_;  // By the number of the present ask.
  // Asks that have been given up, by source, until it is told. It would send all their pages in
  // vain, ahead of later ones, and on a narrow link nothing else would ever get through.
  std::multimap<MachineId, std::uint64_t> withdrawn_;
  std::map<MachineId, Time> slow_until_;
  std::uint64_t numbers_ = 0;
};

}  // namespace hearsay
