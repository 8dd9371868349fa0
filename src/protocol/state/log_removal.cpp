#include "protocol/state/log_removal.hpp"

namespace hearsay {

std::multimap<RunKey, PageRange> LogRemoval::named_pages() const {
  std::multimap<RunKey, PageRange> named;
  const auto add = [&](Owner owner, const LogHead& head) {
    for (const NamedPages& one : head.runs)
      named.emplace(RunKey{owner, one.run}, PageRange{one.first, one.end});
  };
  store_.for_each_head(add);
  gate_.for_each_head(add);
  for (const LogStore::OpenRun& open : logs_.open_runs()) named.emplace(open.run, open.wanted);
  return named;
}

void LogRemoval::tick() {
  LogPages& pages = store_.pages();
  const LogTuning& tuning = context_.tuning.logs;
  if (pages.files.empty() || context_.now < review_at_) return;
  review_at_ = context_.now + tuning.review_gap;
  const std::multimap<RunKey, PageRange> named = named_pages();
  // What the scan has not read may name anything.
  const auto may_be_named = [&](RunKey run, PageRange range) {
    const auto [first, end] = named.equal_range(run);
    return store_.is_blind() || std::any_of(first, end, [&](const auto& one) {
             return one.second.first < range.end && range.first < one.second.end;
           });
  };
  pages.thin_out(may_be_named);

  // A reader goes on through its run, so the files after its own are the next to keep.
  constexpr Time kReadWithin = 10 * kSecond;
  std::vector<LogFile> awaited;
  std::vector<std::pair<Time, LogFile>> lingering;
  std::uint64_t unnamed = 0;
  std::optional<RunKey> being_read;
  for (auto& [file, state] : pages.files) {
    if (state.read_at > context_.now - kReadWithin) being_read = file.run;
    if (may_be_named(file.run, pages.range_of(file))) {
      state.note_use(context_.now);
      continue;
    }
    unnamed += state.pages;
    if (state.is_doomed) {
      if (!store_.is_blanking()) logs_.remove(file);
    } else if (being_read == file.run) {
      awaited.push_back(file);
    } else {
      lingering.emplace_back(state.used_at, file);
    }
  }
  logs_.note_unnamed(unnamed);
  std::uint64_t taken = 0;
  const auto keep_within = [&](const LogFile& file, std::uint64_t room) {
    LogPages::File& state = pages.files.at(file);
    // However short, each costs memory and a place in every listing.
    taken += std::max(state.pages, tuning.file_pages / 16);
    if (taken <= std::min(room, tuning.most_lingering_pages) &&
        context_.now - state.used_at < tuning.linger)
      return;
    state.is_doomed = true;
    pages.remove(file.run, pages.range_of(file));
    store_.blank_replaced();
  };
  // Those may take most of the room that live files leave, and the others no more than is free.
  const std::uint64_t left = logs_.free_pages() + unnamed;
  for (const LogFile& file : awaited) keep_within(file, left / 4 * 3);
  std::ranges::sort(lingering, std::greater());
  for (const auto& [used_at, file] : lingering) keep_within(file, logs_.free_pages());
}

}  // namespace hearsay
