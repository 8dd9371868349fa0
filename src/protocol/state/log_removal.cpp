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

  std::vector<std::pair<Time, LogFile>> lingering;
  for (auto& [file, state] : pages.files) {
    if (may_be_named(file.run, pages.range_of(file))) {
      state.note_use(context_.now);
    } else if (!state.is_doomed) {
      lingering.emplace_back(state.used_at, file);
    } else if (!store_.is_blanking()) {
      logs_.remove(file);
    }
  }
  std::ranges::sort(lingering, std::greater());
  const std::uint64_t room = std::min(tuning.most_lingering_pages, logs_.free_pages());
  std::uint64_t taken = 0;
  for (const auto& [used_at, file] : lingering) {
    LogPages::File& state = pages.files.at(file);
    // However short, each costs memory and a place in every listing.
    taken += std::max(state.pages, tuning.file_pages / 16);
    if (taken <= room && context_.now - used_at < tuning.linger) continue;
    state.is_doomed = true;
    pages.remove(file.run, pages.range_of(file));
    store_.blank_replaced();
  }
}

}  // namespace hearsay
