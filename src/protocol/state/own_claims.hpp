// What this machine's workers claim to keep, and which of those claims are news.
//
// What is claimed is read from the mailbox when it is sent, so a claim that changes faster than it
// can be announced costs nothing more.
#pragma once

#include <deque>

#include "protocol/residents/residents.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

class OwnClaims {
 public:
  struct Key {
    WorkerId keeper = 0;
    WorkerId subject = 0;
  };

  OwnClaims(Context& context, const Residents& residents, KeeperTables& tables)
      : context_(context), residents_(residents), tables_(tables) {}

  // What that keeper keeps of the subject has changed.
  void touch(WorkerId keeper, WorkerId subject);
  void tick();

  [[nodiscard]] bool has_news() const { return !news_.empty(); }
  // Whether any of it is a worker's. Nothing waits for an agent's claims.
  [[nodiscard]] bool has_urgent_news() const { return urgent_ != 0; }
  // The oldest.
  Key take_news();
  [[nodiscard]] Time told_until() const {
    return news_.empty() ? context_.now : news_.front().since;
  }
  void put(Key key, Buffer& out) const;

  // Reads one claim of the machine whose epoch that is.
  static KeeperClaim take(Reader& in, MachineId origin, std::uint64_t epoch, Time written_at);

 private:
  struct News {
    Key key;
    Time since = 0;  // It changed no earlier.
  };
  struct Standing {
    std::uint8_t was_claimed : 1 = 0;
    std::uint8_t is_news : 1 = 0;
    std::uint8_t repeats : 6 = 0;  // Left of those that follow a return to a crowded table.
  };

  Standing& standing(Key key);
  [[nodiscard]] KeeperClaim read(Key key) const;
  void review_crowded(Key key);

  Context& context_;
  const Residents& residents_;
  KeeperTables& tables_;
  std::map<WorkerId, std::vector<Standing>> standings_;  // By keeper, then by subject.
  std::deque<News> news_;
  std::size_t urgent_ = 0;
  Time ticked_at_ = kLongAgo;  // Every hold before this has been noticed.
  Time review_at_ = 0;
};

}  // namespace hearsay
