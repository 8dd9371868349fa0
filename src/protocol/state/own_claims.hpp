// What this machine's workers and its agent claim to keep, as a log that other machines follow.
//
// The log names only keepers and subjects. What is claimed is read when it is sent, from the
// mailbox or the store, so a claim that changes faster than it can be announced costs nothing more.
#pragma once

#include <deque>

#include "protocol/residents/residents.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

class OwnClaims {
 public:
  OwnClaims(Context& context, const Residents& residents, const Store& store, KeeperTables& tables)
      : context_(context), residents_(residents), store_(store), tables_(tables) {}

  // What that keeper keeps of the subject has changed.
  void touch(WorkerId keeper, WorkerId subject);
  void tick();

  [[nodiscard]] bool has_news() const { return !news_.empty(); }
  // Whether any of it is a worker's. Nothing waits for an agent's claims.
  [[nodiscard]] bool has_urgent_news() const { return urgent_ != 0; }
  // Appends the oldest news, each of which raises the version by one.
  void put_news(Buffer& out, std::size_t most);
  [[nodiscard]] std::uint64_t version() const { return version_; }
  // Appends the claims that still stand of those after `version`, and returns how far it got.
  std::uint64_t put_since(std::uint64_t version, Buffer& out, std::size_t most) const;

  // Reads one claim of the machine whose epoch that is.
  static KeeperClaim take(Reader& in, MachineId origin, std::uint64_t epoch, Time written_at);

 private:
  struct Key {
    WorkerId keeper = 0;
    WorkerId subject = 0;
  };
  struct Logged {
    std::uint64_t version = 0;
    Key key;
  };
  struct Standing {
    std::uint64_t version : 55 = 0;
    std::uint64_t is_news : 1 = 0;
    std::uint64_t repeats : 8 = 0;  // Left of those that follow a return to a crowded table.
  };

  Standing& standing(Key key);
  [[nodiscard]] bool stands(const Logged& entry) const;
  [[nodiscard]] KeeperClaim read(Key key) const;
  void put(Key key, Buffer& out) const;
  void review_crowded(Key key);

  Context& context_;
  const Residents& residents_;
  const Store& store_;
  KeeperTables& tables_;
  std::map<WorkerId, std::vector<Standing>> standings_;  // By keeper, then by subject.
  std::deque<Key> news_;
  std::size_t urgent_ = 0;
  std::deque<Logged> log_;
  std::size_t superseded_ = 0;  // Entries of the log.
  std::uint64_t version_ = 0;
  Time review_at_ = 0;
};

}  // namespace hearsay
