// What a machine has made of its earlier fleet files. The record loses the grounds for that as
// workers move and ids are reused, so each agent hands it on to the next.
#pragma once

#include <set>

#include "fleet/fleet.hpp"

namespace hearsay {

class Verdicts {
 public:
  // Stands for a text that is not there, as on a new disk. It may have had a refusal.
  static constexpr std::string_view kLost = "lost";

  // From what `take_news` last gave.
  explicit Verdicts(std::string_view text);
  // The text to keep, if it has changed.
  std::optional<std::string> take_news();

  // The record has contradicted the file whose text has that digest, or has let one pass.
  void note_refused(std::uint64_t digest) { set(refused_, std::optional(digest)); }
  void note_passed(std::uint64_t digest) {
    set(passed_, std::optional(digest));
    is_just_started_ = false;
    set(refused_, {});
    set(is_lost_, false);
  }
  // The record has all that this file asks for.
  void note_settled(const Fleet& file);

  // The last file that was contradicted, unless one has passed since.
  [[nodiscard]] std::optional<std::uint64_t> refused() const { return refused_; }
  [[nodiscard]] bool may_have_refused() const { return refused_ || is_lost_; }
  // Whether that text came while no agent ran, as far as this disk knows. If it is from a backup,
  // the text may have been refused since.
  [[nodiscard]] bool came_unseen(std::uint64_t digest) const {
    return is_just_started_ && passed_ && passed_ != digest;
  }
  // Whether the last settled file had this very retirement of a worker that had joined.
  [[nodiscard]] bool is_settled(const WorkerEntry& line) const;

 private:
  template <class T>
  void set(T& field, T value) {
    has_news_ |= field != value;
    field = std::move(value);
  }

  std::optional<std::uint64_t> refused_;
  std::set<std::uint64_t> settled_;
  std::optional<std::uint64_t> passed_;
  bool is_just_started_ = true;  // No file has passed under this agent.
  bool is_lost_ = false;
  bool has_news_ = false;
};

}  // namespace hearsay
