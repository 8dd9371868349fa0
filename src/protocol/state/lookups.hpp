// Finds a worker's newest version, and answers other agents' questions about this machine's copies.
//
// A worker's own machine has its newest version, so it is asked first and that is usually all.
// Otherwise the other keepers are asked at once: the best by its claim for the bytes, and the rest
// only for something newer, which covers claims that are still on their way.
#pragma once

#include <deque>

#include "protocol/sessions/sessions.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

struct Found {
  Stamp stamp = {};
  Stamp newer = {};
  MachineId source = 0;
  std::uint32_t length = 0;
  Bytes bytes = {};  // Only if they are no more than was asked for, and only during the call.
  FixedList<MachineId, 4> copies = {};
  bool out_of_reach = false;
};

class LookupUser {
 public:
  virtual void on_found(std::uint64_t number, const Found& found) = 0;

 protected:
  ~LookupUser() = default;
};

class Lookups {
 public:
  Lookups(Context& context, const Routes& routes, Sessions& sessions, const Store& store,
          const Placement& placement, const KeeperTables& tables, LookupUser& user)
      : context_(context),
        tuning_(context.tuning.state),
        routes_(routes),
        sessions_(sessions),
        store_(store),
        placement_(placement),
        tables_(tables),
        user_(user) {}

  // The result may come before this returns.
  void begin(std::uint64_t number, WorkerId subject, Incarnation incarnation,
             std::size_t most_bytes);
  void cancel(std::uint64_t number) { searches_.erase(number); }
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
  struct Search {
    WorkerId subject = 0;
    Incarnation incarnation = 0;
    std::size_t most_bytes = 0;
    Time began_at = 0;
    Found reply = {};
    std::vector<std::byte> bytes = {};
    std::vector<Inquiry> inquiries = {};
    std::size_t swept = 0;  // The machines of the fleet file that `sweep` has done with.
  };
  using Searches = std::map<std::uint64_t, Search>;

  [[nodiscard]] bool can_ask(MachineId machine) const;
  [[nodiscard]] bool awaits_route(const Search& search) const;
  [[nodiscard]] const Keeping* best_claim(const Search& search, bool in_reach) const;
  void ask(Searches::value_type& entry, MachineId machine, Stamp above);
  bool sweep(Searches::value_type& entry);
  bool ask_further(Searches::value_type& entry);
  std::byte* make_room(Search& search, MachineId source, Stamp stamp, std::size_t length);
  void advance(Searches::iterator entry);
  void finish(std::uint64_t number, Search& search);

  Context& context_;
  const StateTuning& tuning_;
  const Routes& routes_;
  Sessions& sessions_;
  const Store& store_;
  const Placement& placement_;
  const KeeperTables& tables_;
  LookupUser& user_;
  Searches searches_;
  std::vector<Peer> peers_;
  std::size_t owed_ = 0;
};

}  // namespace hearsay
