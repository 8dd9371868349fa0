// Answers the batches on this machine's desks, and other agents' questions about its copies.
//
// A worker's own machine has its newest version, so it is asked first and that is usually all.
// Otherwise the other keepers are asked at once: the best by its claim for the bytes, and the rest
// only for something newer, which covers claims that are still on their way.
#pragma once

#include <deque>

#include "protocol/sessions/sessions.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

class Fetches {
 public:
  Fetches(Context& context, const Routes& routes, Sessions& sessions, const Store& store,
          const Placement& placement, const KeeperTables& tables)
      : context_(context),
        tuning_(context.tuning.state),
        routes_(routes),
        sessions_(sessions),
        store_(store),
        placement_(placement),
        tables_(tables) {}
  // Takes over the desks, with the batches that the last agent left open.
  Result<> open();
  // Opens or closes all desks but the first, as the memory plan says.
  void follow_plan();

  // Call each turn: the first takes in new batches, and the second wakes their clients.
  void poll();
  void wake_clients();
  void tick();

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_questions(Session& session, Reader& in);
  void on_answer(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  // One agent's question to another.
  struct Question {
    std::uint64_t number = 0;
    WorkerId subject = 0;
    Incarnation incarnation = 0;
    Stamp above;  // Only a later version is wanted.
  };
  struct Peer {
    std::vector<Question> asking;
    std::vector<Question> owed;
  };
  struct Inquiry {
    MachineId machine = 0;
    Stamp above;
    Time asked_at = 0;  // 0 once it has answered.
  };
  // One subject of a batch, until it has its reply.
  struct Search {
    std::size_t desk = 0;
    std::size_t place = 0;
    std::uint64_t ticket = 0;
    WorkerId subject = 0;
    Incarnation incarnation = 0;
    Reply reply;
    std::vector<Inquiry> inquiries;
    std::size_t swept = 0;  // The machines of the fleet file that `sweep` has done with.
    Time began_at = 0;
  };
  struct Counter {
    std::uint64_t ticket = 0;
    std::size_t used = 0;  // Of the desk's area.
  };
  using Searches = std::map<std::uint64_t, Search>;

  void take_batch(std::size_t index);
  [[nodiscard]] bool can_ask(MachineId machine) const;
  [[nodiscard]] bool awaits_route(const Search& search) const;
  [[nodiscard]] const Keeping* best_claim(const Search& search, bool in_reach) const;
  void ask(Searches::value_type& entry, MachineId machine, Stamp above);
  bool sweep(Searches::value_type& entry);
  bool ask_further(Searches::value_type& entry);
  std::byte* make_room(Search& search, MachineId source, Stamp stamp, std::size_t length);
  void advance(Searches::iterator entry);
  void finish(Search& search);

  Context& context_;
  const StateTuning& tuning_;
  const Routes& routes_;
  Sessions& sessions_;
  const Store& store_;
  const Placement& placement_;
  const KeeperTables& tables_;
  Desks desks_;
  std::vector<Counter> counters_;
  Searches searches_;
  std::uint64_t next_number_ = 0;
  std::vector<Peer> peers_;
  std::size_t owed_ = 0;
  bool has_replied_ = false;
};

}  // namespace hearsay
