// Finds out whether a subject has reached a stamp that a keeper holds and does not know.
//
// That is a published version, or an event of an earlier incarnation, or else it is invented. Such
// a claim is shown only once this agent has seen as much of that incarnation. If need be, a lookup
// asks the subject's machine, or those that keep its copies, and then a canvass asks all. See
// journal/naming-versions.md.
#pragma once

#include "protocol/state/lookups.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class Vetting final : LookupUser {
 public:
  struct Result {
    WorkerId subject = 0;
    Incarnation incarnation = 0;
    Time asked_at = 0;
    Stamp seen;    // The most that it showed.
    Stamp last;    // As in `Found`.
    Keeping kept;  // The hold that it was asked for.
  };

  Vetting(const Context& context, const Store& store, Lookups& lookups)
      : context_(context), store_(store), lookups_(lookups) {}

  [[nodiscard]] bool is_reached(WorkerId subject, Stamp stamp) const;
  // False if it must be asked again, since there is no room or an earlier question is still out.
  bool ask(WorkerId subject, const Keeping& kept);
  // Those that have come since the last call. They count in `is_reached` until the next.
  std::span<const Result> take_results() { return taken_ = std::exchange(results_, {}); }

 private:
  [[nodiscard]] bool must_be_sure() const override { return false; }
  void on_found(std::uint64_t number, const Found& found) override;

  const Context& context_;
  const Store& store_;
  Lookups& lookups_;
  std::map<std::uint64_t, Result> asked_;
  std::vector<Result> results_;
  std::vector<Result> taken_;
  std::uint64_t next_number_ = std::uint64_t{1} << 55;  // Above those of fetches.
};

}  // namespace hearsay
