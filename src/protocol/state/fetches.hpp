// Turns the requests on this machine's desks into lookups, and their results into replies.
#pragma once

#include "protocol/state/lookups.hpp"

namespace hearsay {

class Fetches final : public LookupUser {
 public:
  Fetches(Context& context, Lookups& lookups) : context_(context), lookups_(lookups) {}
  // Takes over the desks, with the requests that the last agent left open.
  Result<> open();
  [[nodiscard]] DesksHeader& header() const { return desks_.header(); }

  // Call each turn: the first takes in new requests, and the second wakes their clients.
  // The first says whether there were any.
  bool poll();
  void wake_clients(bool has_other_news);
  // Ends the lookups whose requests have been withdrawn, and closes the desks that the memory plan
  // has no room for.
  void tick();

  void on_bytes(std::uint64_t number, Bytes bytes) override;
  void on_found(std::uint64_t number, const Found& version) override;

 private:
  // What was last taken from one place of one desk.
  struct Taken {
    DeskRequest request;
    Incarnation incarnation = 0;
    std::uint64_t lookup = 0;  // 0 unless it is under way.
  };

  void close_desks();
  void take_requests(std::size_t index);
  [[nodiscard]] bool stands(std::size_t slot) const;
  [[nodiscard]] std::span<std::byte> room(std::size_t slot) const;
  void cancel(Taken& taken);

  Context& context_;
  Lookups& lookups_;
  Desks desks_;
  std::size_t open_count_ = 0;
  std::vector<Taken>
      taken_;  // By desk and then place, which is also a lookup's number modulo this.
  std::uint64_t lookups_begun_ = 0;
  std::size_t under_way_ = 0;
  bool has_replied_ = false;
};

}  // namespace hearsay
