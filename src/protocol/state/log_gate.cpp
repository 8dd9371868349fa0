#include "protocol/state/log_gate.hpp"

#include <fmt/core.h>

namespace hearsay {
namespace {

std::size_t heap_for(const LogHead& head) { return 1024 + LogHead::bytes_for(head.runs.size()); }

}  // namespace

bool LogGate::hold(WorkerId subject, Stamp stamp, SharedHead head, MachineId source, Admit admit) {
  const Store::Key key{subject, stamp.incarnation};
  if (is_busy(key)) return true;
  if (held_bytes_ > context_.plan.store_bytes / 8) return false;
  store_.lend(Store::Loan::heads, held_bytes_ += heap_for(*head));
  held_[key] = {++serials_,
                placement_.owner_of(subject),
                placement_.record().lineage,
                stamp,
                std::move(head),
                source,
                std::move(admit),
                context_.now,
                source == context_.self};
  return true;
}

void LogGate::for_each_head(const Store::HeadVisitor& visit) const {
  for (const auto& [key, held] : held_) visit(held.owner, *held.head);
}

std::vector<WorkerId> LogGate::subjects_held_since(Time time) const {
  std::vector<WorkerId> subjects;
  for (const auto& [key, held] : held_) {
    if (!held.failure && held.held_at <= time) subjects.push_back(key.first);
  }
  return subjects;
}

LogGate::Held* LogGate::find(Store::Key key, std::uint64_t serial) {
  const auto found = held_.find(key);
  return found != held_.end() && found->second.serial == serial && !found->second.failure
             ? &found->second
             : nullptr;
}

void LogGate::make_way_for(WorkerId subject, Stamp stamp) {
  const Store::Key key{subject, stamp.incarnation};
  if (!is_overdue(key)) return;
  Held& held = held_.at(key);
  held.is_in_the_way |= !held.is_own && held.stamp > stamp;
}

void LogGate::drop_pieces(Held& held) {
  for (const Piece& piece : std::exchange(held.pieces, {})) pulls_.abandon(*piece.stretch);
}

void LogGate::give_up(Held& held, Failure failure) {
  held.failure = failure;
  held.failed_at = context_.now;
  drop_pieces(held);
  has_changed_ = true;
}

bool LogGate::is_named_here(WorkerId subject, const NamedPages& named) const {
  const auto ends_alike = [&](const NamedPages& one) {
    return one.run == named.run && one.end == named.end && one.last_sum == named.last_sum;
  };
  return std::ranges::any_of(store_.versions_of(subject), [&](const auto& entry) {
    const Store::Version& version = entry.second;
    return version.head && !version.is_missing() &&
           std::ranges::any_of(version.head->runs, ends_alike);
  });
}

// Two clones of one running worker go on with one run. Its last page's sum tells them apart.
bool LogGate::prove(Store::Key key, Held& held) {
  for (; !held.is_proving && held.proven < held.head->runs.size(); ++held.proven) {
    const NamedPages named = held.head->runs[held.proven];
    const RunKey run{held.owner, named.run};
    if (store_.pages().last_sum(run, named.end) == named.last_sum ||
        is_named_here(key.first, named))
      continue;
    const SharedStretch last =
        logs_.take_stretch(LogStore::Use::getting, run, {named.end - 1, named.end});
    if (!last) return false;
    held.is_proving = true;
    logs_.read(last, [this, key, serial = held.serial, last, named](const Result<>&) {
      Held* const one = find(key, serial);
      if (one == nullptr) return;
      one->is_proving = false;
      // Otherwise the page no longer counts, and is pulled again.
      if (!last->is_full()) return;
      if (last->page(named.end - 1)->sum != named.last_sum) return give_up(*one, Failure::unable);
      ++one->proven;
    });
    return false;
  }
  return !held.is_proving;
}

bool LogGate::review(Store::Key key, Held& held) {
  if (held.is_in_the_way || held.owner != placement_.owner_of(key.first) ||
      held.lineage != placement_.record().lineage)
    return true;
  if (held.failure) return context_.now - held.failed_at >= context_.tuning.state.disk_retry_gap;
  if (store_.wants(key.first, held.stamp)) {
    // Another member can take this one's place, but only this disk can take a mailbox's commit.
    const bool is_hung = held.is_own ? store_.disk().has_given_out() : store_.disk().is_hung();
    // Until the scan has ended, it is not known which pages count.
    if (is_hung || (!store_.is_open() && !store_.is_scanning())) give_up(held, Failure::unable);
    if (held.failure || !store_.is_open() || !store_.pages().has_all(held.owner, *held.head) ||
        !prove(key, held))
      return false;
  }
  Buffer bytes;
  held.head->put(bytes);
  const Store::Verdict verdict = held.admit(bytes.bytes());
  if (verdict == Store::Verdict::full) give_up(held, Failure::unable);
  return verdict == Store::Verdict::kept;
}

// A damaged head that nobody could make whole would keep every fetch unsure. But one that every
// member misses may have been saved, and stays: its worker must not start again without it.
void LogGate::on_not_got(Store::Key key, Held& held, const Stretch& stretch, PagePulls::End end) {
  const PageNumber page = stretch.unfilled().first;
  const LogFile file = store_.pages().file_of(stretch.run(), page);
  give_up(held, end == PagePulls::End::out_of_reach ? Failure::out_of_reach : Failure::lacking);
  const Store::Version* version = store_.find(key.first, key.second);
  if (version == nullptr || version->written_head != held.head || !version->lacks_pages ||
      !version->is_missing())
    return;
  const WorkerEntry* worker = context_.fleet.worker(key.first);
  if (end == PagePulls::End::lacking) {
    context_.host.log(
        LogLevel::warning,
        fmt::format("gave up a damaged commit of {}, which no machine has whole. Another member "
                    "never had it, so it was not saved, unless that one's disk is from a backup",
                    worker != nullptr ? worker->name : "a worker"));
    return store_.drop(key, Store::Grounds::damaged);
  }
  if (end != PagePulls::End::lost || worker == nullptr || context_.now < complain_at_) return;
  complain_at_ = context_.now + 60 * kSecond;
  context_.host.log(
      LogLevel::error,
      fmt::format("the log of {} cannot be read, since no machine has page {} of the file {}: lay "
                  "that file from a backup of any machine's state folder over it, with `dd "
                  "if=BACKUP of=FILE bs=4096 conv=notrunc,sparse`, or use `hearsay log restore`",
                  worker->name, page % context_.tuning.logs.file_pages, file.name()));
}

// They are written in order, so that each is checked against the page before it.
void LogGate::on_got(Store::Key key, Held& held, const Stretch* stretch) {
  for (Piece& piece : held.pieces) piece.is_got |= piece.stretch.get() == stretch;
  for (Piece& piece : held.pieces) {
    if (!piece.is_got) return;
    if (std::exchange(piece.is_writing, true)) continue;
    logs_.write(piece.stretch, [this, key, serial = held.serial](const Result<>& outcome) {
      Held* const one = find(key, serial);
      if (one == nullptr) return;
      if (!outcome) return give_up(*one, Failure::unable);
      pages_synced_ += one->pieces.front().stretch->range().size();
      one->pieces.pop_front();
    });
  }
}

void LogGate::pull(Store::Key key, Held& held, std::span<const LogStore::OpenRun> open) {
  const std::vector<NamedPages>& runs = held.head->runs;
  auto named = runs.begin();
  PageNumber from = 0;
  if (!held.pieces.empty()) {
    const Stretch& last = *held.pieces.back().stretch;
    named = std::ranges::find(runs, last.run().run, &NamedPages::run);
    from = last.range().end;
  }
  while (named != runs.end()) {
    const RunKey run{held.owner, named->run};
    PageRange gap = store_.pages().first_gap(run, {std::max(from, named->first), named->end});
    if (const auto one = std::ranges::find(open, run, &LogStore::OpenRun::run);
        one != open.end() && gap.first < one->in_ring.end) {
      if (one->is_refused && one->in_ring.first < named->end) return give_up(held, Failure::unable);
      gap.end = std::min(gap.end, one->in_ring.first);
    }
    if (gap.empty()) {
      ++named;
      from = 0;
      continue;
    }
    SharedStretch stretch = logs_.take_wide_stretch(run, gap);
    if (!stretch && held.pieces.size() < kMostPieces)
      stretch = logs_.take_stretch(LogStore::Use::getting, run, gap);
    if (!stretch) return;
    from = stretch->range().end;
    held.pieces.push_back({stretch});
    pulls_.get(key.first, stretch, held.source, held.head->saved,
               [this, key, serial = held.serial, got = stretch.get()](PagePulls::End end,
                                                                      MachineId source) {
                 Held* const one = find(key, serial);
                 if (one == nullptr) return;
                 if (end != PagePulls::End::got) return on_not_got(key, *one, *got, end);
                 one->source = source;
                 on_got(key, *one, got);
               });
  }
}

// The one that lacks least goes first, and only one that lacks much. So commits pass a repair, and
// each log of a repair is whole as soon as it can be. One worker's heads mostly share their pages.
void LogGate::pull_for_all() {
  std::vector<std::pair<std::uint64_t, Store::Key>> lacking;
  for (const auto& [key, held] : held_) {
    const std::uint64_t count =
        held.failure ? 0 : store_.pages().count_lacking(held.owner, *held.head);
    if (count != 0) lacking.emplace_back(count, key);
  }
  if (lacking.empty()) return;
  std::ranges::sort(lacking);
  const std::vector<LogStore::OpenRun> open = logs_.open_runs();
  std::set<WorkerId> pulling;
  for (const auto& [count, key] : lacking) {
    if (pulling.contains(key.first)) continue;
    Held& held = held_.at(key);
    // A long copy that cannot end would fill the disk and the link, again and again.
    const std::optional<bool> has_room =
        count <= context_.tuning.logs.most_stretch_pages
            ? true
            : logs_.has_room_for(store_.pages().count_beyond_files(held.owner, *held.head));
    if (has_room == false) give_up(held, Failure::unable);
    if (has_room != true) continue;
    pull(key, held, open);
    if (held.pieces.empty()) continue;
    if (count > kMostPieces * logs_.stretch_pages()) return;
    pulling.insert(key.first);
  }
}

bool LogGate::serve() {
  for (auto next = held_.begin(); next != held_.end();) {
    if (!review(next->first, next->second)) {
      ++next;
      continue;
    }
    drop_pieces(next->second);
    store_.lend(Store::Loan::heads, held_bytes_ -= heap_for(*next->second.head));
    next = held_.erase(next);
    has_changed_ = true;
  }
  if (!held_.empty() && store_.is_open()) pull_for_all();
  return std::exchange(has_changed_, false);
}

// A moment apart, so that a later head gets its turn though this one cannot be mended.
void LogGate::tick() {
  if (context_.now < mend_at_) return;
  mend_at_ = context_.now + 3 * context_.tuning.state.disk_retry_gap;
  for (const Store::Key& key : store_.keys_lacking_pages()) {
    const Store::Version& version = store_.versions().at(key);
    hold(key.first, version.stamp, version.written_head, context_.self,
         [](Bytes) { return Store::Verdict::kept; });
  }
}

}  // namespace hearsay
