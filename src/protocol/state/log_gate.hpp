// Holds a log's head until every page that it names is synced on this disk, and gets those.
//
// Only then may the head enter the store. So whatever is said of a head, as in a receipt, is true
// of its whole log. A later head never displaces one that is held, or a busy writer would starve
// it.
#pragma once

#include "protocol/state/page_pulls.hpp"

namespace hearsay {

class LogGate {
 public:
  enum class Failure : std::uint8_t {
    lacking,  // No machine that should have some page has it.
    out_of_reach,
    unable,  // This machine cannot keep it.
  };
  // Time has passed, so it makes every check afresh before it puts the head in the store. If the
  // store is busy, it is called again.
  using Admit = std::function<Store::Verdict(Bytes head)>;

  LogGate(Context& context, const Placement& placement, Store& store, LogStore& logs,
          PagePulls& pulls)
      : context_(context), placement_(placement), store_(store), logs_(logs), pulls_(pulls) {}

  // `admit` is called from `serve`, unless the head fails, or its id's owner or the record's
  // lineage changes first. `source` most likely has the pages. Does nothing while the incarnation
  // `is_busy`. False if there is no room.
  bool hold(WorkerId subject, Stamp stamp, SharedHead head, MachineId source, Admit admit);
  // Whether a head of that incarnation is held, or failed a moment ago.
  [[nodiscard]] bool is_busy(Store::Key key) const { return held_.contains(key); }
  [[nodiscard]] std::optional<Failure> failure(Store::Key key) const {
    const auto found = held_.find(key);
    return found != held_.end() ? found->second.failure : std::nullopt;
  }
  void for_each_head(const Store::HeadVisitor& visit) const;
  // Those with a head that has waited since then, or longer, and has not failed.
  [[nodiscard]] std::vector<WorkerId> subjects_held_since(Time time) const;
  // Whether that incarnation's has failed, or is long in coming.
  [[nodiscard]] bool is_overdue(Store::Key key) const {
    const auto found = held_.find(key);
    return found != held_.end() && (found->second.failure || context_.now - found->second.held_at >=
                                                                 context_.tuning.state.slow_after);
  }
  // Gives up another machine's head that is overdue and later than that one, which is enough.
  void make_way_for(WorkerId subject, Stamp stamp);
  // How many it has pulled and synced so far.
  [[nodiscard]] std::uint64_t pages_synced() const { return pages_synced_; }

  // Call each turn. Returns whether any head has passed or failed, or any failure is forgotten.
  bool serve();
  // Also holds the store's own heads that have lost pages, which mends them.
  void tick();

 private:
  // One on its way, one arriving and one being synced. Wide stretches come on top.
  static constexpr std::size_t kMostPieces = 3;

  struct Piece {
    SharedStretch stretch;
    bool is_got = false;
    bool is_writing = false;
  };
  struct Held {
    std::uint64_t serial = 0;
    Owner owner = kAnyOwner;
    std::uint64_t lineage = 0;
    Stamp stamp;
    SharedHead head;
    MachineId source = 0;
    Admit admit;
    Time held_at = 0;
    bool is_own = false;            // No other machine gave it.
    std::deque<Piece> pieces = {};  // In the head's order.
    std::size_t proven = 0;         // So many of its runs end in the very page that it names.
    bool is_proving = false;
    bool is_in_the_way = false;
    std::optional<Failure> failure = {};
    Time failed_at = 0;
  };

  // Null if it has failed or gone.
  Held* find(Store::Key key, std::uint64_t serial);
  void drop_pieces(Held& held);
  void give_up(Held& held, Failure failure);
  // Returns whether it is to go.
  bool review(Store::Key key, Held& held);
  bool prove(Store::Key key, Held& held);
  [[nodiscard]] bool is_named_here(WorkerId subject, const NamedPages& named) const;
  void pull_for_all();
  void pull(Store::Key key, Held& held, std::span<const LogStore::OpenRun> open);
  void on_not_got(Store::Key key, Held& held, const Stretch& stretch, PagePulls::End end);
  void on_got(Store::Key key, Held& held, const Stretch* stretch);

  Context& context_;
  const Placement& placement_;
  Store& store_;
  LogStore& logs_;
  PagePulls& pulls_;
  std::map<Store::Key, Held> held_;
  std::uint64_t serials_ = 0;
  std::uint64_t pages_synced_ = 0;
  std::size_t held_bytes_ = 0;
  bool has_changed_ = false;
  Time mend_at_ = 0;
  Time complain_at_ = 0;
};

}  // namespace hearsay
