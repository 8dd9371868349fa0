// Keeps the standings of the subjects that machines have subscribed to here proven, and sends those
// machines what changes.
//
// A subject's clerk is its own machine, which proves a busy one by its ceilings at no cost. Any
// other subject takes canvasses, which any machine can make. Those are paid for from a budget, so
// in a large fleet they are rare and last long.
#pragma once

#include <map>
#include <set>

#include "protocol/holders/canvasses.hpp"

namespace hearsay {

// Ceilings and floors age, so a subscriber hears this often even if nothing changes.
inline constexpr Time kStandingsEvery = 500 * kMillisecond;

// One subject of a subscription. It replaces the last, and lapses unless it is repeated.
struct Wish {
  static constexpr Time kLasts = 8 * kSecond;
  // A listener's question starts with this, which is no `Topic`, and has at most so many.
  static constexpr unsigned kListenersTag = 0;
  static constexpr std::size_t kMostOfListener = 4;

  WorkerId subject = 0;
  bool is_wanted = false;
  bool is_keen = false;        // A client is asking.
  bool wants_earlier = false;  // One is asking about earlier incarnations.
  bool wants_all = false;      // What was sent before is gone.

  void put(Buffer& out) const {
    out.varint(16U * subject + (is_wanted ? 1 : 0) + (is_keen ? 2 : 0) + (wants_earlier ? 4 : 0) +
               (wants_all ? 8 : 0));
  }
  static Wish take(Reader& in) {
    const std::size_t all = in.below(16 * kMaxWorkers);
    return {static_cast<WorkerId>(all / 16), (all & 1) != 0, (all & 2) != 0, (all & 4) != 0,
            (all & 8) != 0};
  }
};

// Starts a record of standings. `cover` is null if its receiver has the latest.
inline void put_standings_head(const MachineContext& context, const Cover* cover, Buffer& out) {
  put_dateline(context, out);
  out.varint(cover != nullptr ? cover->edition : 0);
  if (cover != nullptr) cover->machines.put(out);
}

class Clerk {
 public:
  Clerk(Context& context, const Roster& roster, const Residents& residents, Sessions& sessions,
        Tables& tables, Canvasses& canvasses, const Covers& covers);

  void take(MachineId subscriber, Wish wish);
  // For a listener, which has no session: it subscribes, and gets the whole standings as they are.
  void answer_at_once(Reader& wishes, Buffer& out);
  // For `freshest_exact`.
  void canvass_soon(WorkerId subject);
  [[nodiscard]] bool is_idle() const { return watched_.empty() && exact_.empty(); }

  void tick();
  // As in `SessionUser`.
  bool fill(Session& session);
  void on_reset(MachineId machine);

 private:
  // As a subscriber, all of them together.
  static constexpr MachineId kListeners = kMaxMachines;

  enum class Need : std::uint8_t { none, some, urgent };

  struct Watched {
    static constexpr std::uint32_t kLogged = 4;

    std::uint32_t version = kLogged + 1;          // Counts changes.
    std::array<StoredWorker, kLogged> changed{};  // The holders of the latest.
    std::uint32_t losses = 0;                     // A digest of who was lost at the last canvass.
    Time canvassed_at = kLongAgo;                 // When that began.
    bool is_wanted = true;
    bool is_keen = false;
    bool wants_earlier = false;
  };
  // What one subscriber has of one subject.
  struct Item {
    Wish wish;
    std::uint32_t version = 0;
    std::uint32_t proven_version = 0;  // The last that it got whole, with its floors.
    Time canvassed_at = 0;
    Time sent_at = kLongAgo;
    Time until = 0;
  };
  struct Subscriber {
    std::vector<Item> items;  // In order of subject.
    std::uint32_t cover_version = 0;
    Time due = kEndOfTime;
    Time sent_at = 0;
  };

  void note_change(WorkerId subject, WorkerId worker, bool leads);
  void hurry(WorkerId subject);
  void send_by(MachineId machine, Subscriber& subscriber, Time time);
  void put(Item& item, Buffer& out);
  [[nodiscard]] bool has_own_canvass(const Standings& standings) const;
  void review_wishes();

  void take_step(Resident& resident) const;
  void vouch(Resident& resident);
  [[nodiscard]] std::uint32_t digest_losses(WorkerId subject, Standings& standings) const;
  [[nodiscard]] Need need_of(WorkerId subject, const Watched& watched, Time cycle);
  [[nodiscard]] std::size_t most_canvassed() const;
  [[nodiscard]] Time cost_of(std::size_t machines, std::size_t subjects) const;
  void plan_canvasses();
  void plan_exact_canvass();
  [[nodiscard]] bool begins_recall(WorkerId subject);
  void recall();

  Context& context_;
  const Roster& roster_;
  const Residents& residents_;
  Sessions& sessions_;
  Tables& tables_;
  Canvasses& canvasses_;
  const Covers& covers_;
  std::map<WorkerId, Watched> watched_;
  std::map<MachineId, Subscriber> subscribers_;
  std::size_t items_ = 0;
  WorkerId last_weighed_ = 0;
  std::vector<WorkerId> exact_;
  Time paid_at_ = 0;  // When the budget will have paid for the canvasses so far.
  Time exact_paid_at_ = 0;
  std::set<WorkerId> to_recall_;
  Time recall_at_ = 0;
  std::uint64_t ticks_ = 0;
  Extract extract_;
};

}  // namespace hearsay
