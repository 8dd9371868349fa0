#include "bench/load/diary.hpp"

#include <algorithm>

namespace hearsay::bench {

using namespace std::chrono_literals;

Duration last_stretch(const Plan& plan) {
  constexpr double kLastBursts = 30;
  const double seconds =
      std::min<double>(kLastBursts * plan.burst / plan.rate, plan.total_seconds());
  return 500ms + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

Diary::Diary(Stage& stage, Endpoint& endpoint, WorkerId self)
    : stage_(stage),
      endpoint_(endpoint),
      self_(self),
      traced_(std::ranges::count(stage.roster.traced, self) > 0) {
  if (std::ranges::count(stage.roster.watched, self) > 0) columns_ = stage.roster.watched;
}

void Diary::trace(RunTime now) {
  const Stamp stamp = endpoint_.knows(self_);
  if (stamp == last_sent_) return;
  last_sent_ = stamp;
  // Stamps close in time share a note, which makes the later ones look older, never newer.
  if (!notes_.empty() && now - notes_.back().time < 2ms) {
    notes_.back().stamp = stamp;
  } else {
    notes_.push_back({.kind = Note::Kind::stamp_sent, .who = self_, .time = now, .stamp = stamp});
  }
}

void Diary::read(const Message& message, RunTime intended, RunTime now) {
  const Fault* fault = stage_.roster.fault_of(message.sender);
  const bool near_kill = fault != nullptr && fault->kind == Fault::Kind::kill &&
                         intended > fault->at - last_stretch(stage_.plan) &&
                         intended < fault->at + 1s;
  // When a machine failed may not be known until later, so the host picks from these at the end.
  if (!near_kill && std::ranges::count(stage_.roster.stranded, message.sender) == 0) return;
  const Note note{.kind = Note::Kind::read,
                  .who = self_,
                  .subject = message.sender,
                  .time = now,
                  .stamp = {message.id.incarnation, message.send_count}};
  stage_.board.write(note);
}

void Diary::record_row() {
  if (columns_.empty()) return;
  const RunTime now = stage_.board.now();
  for (const WorkerId column : columns_) {
    notes_.push_back({Note::Kind::cell_known, self_, column, now, endpoint_.knows(column)});
  }
  stage_.board.write(notes_);
  notes_.clear();
}

}  // namespace hearsay::bench
