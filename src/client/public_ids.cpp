#include "client/public_ids.hpp"

namespace hearsay {
namespace {

// Whether it holds anything of the subject.
bool make_public(const View& view, Holder& holder, WorkerId subject) {
  holder.worker = view.id_at(holder.worker, holder.incarnation);
  return holder.stamp.known() && view.is_of(subject, holder.stamp.incarnation);
}

template <class Item>
void name_owners(const View& view, std::vector<Item>& items,
                 std::same_as<WorkerId Item::*> auto... fields) {
  for (Item& item : items) ((item.*fields = view.id_at(item.*fields)), ...);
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
  for (Ranking* ranking : {&answer.holders, &answer.readers, &answer.keepers}) {
    for (Holder holder : std::exchange(*ranking, {})) {
      if (!make_public(view, holder, subject)) continue;
      // The record can be far ahead of word that a holder has ended.
      if (ranking == &answer.readers || reuses_of(holder.worker) != ColumnOwner::kForgotten)
        ranking->entries[ranking->count++] = holder;
    }
  }
  if (!make_public(view, answer.lost_reader, subject)) answer.lost_reader = {};
  if (!view.is_of(subject, answer.earlier)) answer.earlier = 0;
}

void make_public(const View& view, Presence& answer, WorkerId subject) {
  answer.worker = subject;
  if (view.is_of(subject, answer.incarnation)) return;
  answer = {.worker = subject,
            .cause = Cause::never_started,
            .silent_for = kUnknownAge,
            .unheard_for = kUnknownAge,
            .optional = answer.optional};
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

// The agent writes public ids into the history.
void make_public(const View& view, Health& answer) {
  for (Backlog& backlog : answer.backlogs) name_owners(view, backlog.feeders, &Feeder::sender);
  name_owners(view, answer.slow, &Slowness::sender);
  name_and_sort(view, answer.slow, &Slowness::receiver);
  name_and_sort(view, answer.backlogs, &Backlog::worker);
  name_and_sort(view, answer.crash_loops, &CrashLoop::worker);
  name_and_sort(view, answer.busy, &Busy::worker);
  name_and_sort(view, answer.saving, &SavingTrouble::worker);
}

void make_public(const View& view, Status& answer) {
  name_owners(view, answer.queues, &QueueStatus::worker);
  name_owners(view, answer.stuck, &StuckChannel::sender, &StuckChannel::receiver);
  name_owners(view, answer.fed_backlogs, &FedBacklog::sender, &FedBacklog::receiver);
}

void make_public(const View& view, std::vector<News::Entry>& entries) {
  for (News::Entry& entry : entries) {
    entry.worker = view.id_at(entry.worker, entry.after.incarnation);
    entry.before = stamp_of(view, entry.worker, entry.before);
  }
  std::ranges::sort(entries, {}, &News::Entry::worker);
}

}  // namespace hearsay
