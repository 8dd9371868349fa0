#include "client/public_ids.hpp"

namespace hearsay {
namespace {

template <class Item>
void name_owners(const View& view, std::vector<Item>& items, WorkerId Item::*field) {
  for (Item& item : items) item.*field = view.id_at(item.*field);
}

template <class Item>
void name_and_sort(const View& view, std::vector<Item>& items, WorkerId Item::*field) {
  name_owners(view, items, field);
  std::ranges::stable_sort(items, {}, field);
}

}  // namespace

std::vector<WorkerId> columns_of(const View& view, std::span<const WorkerId> public_ids) {
  std::vector<WorkerId> columns;
  for (const WorkerId id : public_ids) {
    if (view.is_of(id)) columns.push_back(column_of(id));
  }
  return columns;
}

void make_public(const View& view, Freshest& answer, WorkerId subject) {
  answer.subject = subject;
  // The answer has nothing of earlier owners, but a retired worker's may have its successor.
  const auto is_about_it = [&](const Holder& one) {
    return view.is_of(subject, one.stamp.incarnation);
  };
  for (Ranking* ranking : {&answer.holders, &answer.readers, &answer.keepers}) {
    for (const Holder& holder : std::exchange(*ranking, {})) {
      if (is_about_it(holder)) ranking->entries[ranking->count++] = holder;
    }
  }
  if (!is_about_it(answer.lost_reader)) answer.lost_reader = {};
  if (!view.is_of(subject, answer.earlier)) answer.earlier = 0;
}

void make_public(const View& view, Presence& answer, WorkerId subject) {
  answer.worker = subject;
  if (view.is_of(subject, answer.incarnation)) return;
  answer.optional = std::exchange(answer, presence_of_stranger(subject)).optional;
}

void make_public(const View& view, std::vector<Freshest>& answers) {
  for (Freshest& answer : answers) make_public(view, answer, view.id_at(answer.subject));
  if (!std::ranges::is_sorted(answers, {}, &Freshest::subject))
    std::ranges::sort(answers, {}, &Freshest::subject);
}

void make_public(const View& view, Silent& answer) {
  for (Presence& one : answer.workers) make_public(view, one, view.id_at(one.worker));
  std::ranges::sort(answer.workers, {}, &Presence::worker);
}

// The agent writes public ids into the history, and those of senders.
void make_public(const View& view, Health& answer) {
  name_and_sort(view, answer.slow, &Slowness::receiver);
  name_and_sort(view, answer.backlogs, &Backlog::worker);
  name_and_sort(view, answer.crash_loops, &CrashLoop::worker);
  name_and_sort(view, answer.busy, &Busy::worker);
  name_and_sort(view, answer.saving, &SavingTrouble::worker);
  name_and_sort(view, answer.relocations, &Relocation::worker);
}

// And those of a channel's two ends.
void make_public(const View& view, Status& answer) {
  name_owners(view, answer.queues, &QueueStatus::worker);
}

void make_public(const View& view, std::vector<News::Entry>& entries) {
  for (News::Entry& entry : entries) {
    entry.worker = view.id_at(entry.worker, entry.after.incarnation);
    entry.before = stamp_of(view, entry.worker, entry.before);
  }
  std::ranges::sort(entries, {}, &News::Entry::worker);
}

}  // namespace hearsay
