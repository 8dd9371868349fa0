// The third parties that a worker wants named in `news`, and how a letter names them.
#pragma once

#include <atomic>
#include <hearsay/worker.hpp>

#include "base/bytes.hpp"
#include "fleet/fleet.hpp"
#include "knowledge/row.hpp"

namespace hearsay {

// A bit for each worker id.
using NewsSubjects = std::array<std::uint64_t, blocks_for(kMaxWorkers)>;

// Enough for an entry after a restart, at an event below two million. Most take half of that.
inline constexpr std::size_t kNewsEntryBytes = 24;

// Appends the entries, which are in order of id, and then their length. It leaves out those that
// would take it past `room` bytes in all.
inline void put_news_entries(std::span<const News::Entry> entries, Incarnation base,
                             std::size_t room, Buffer& out, bool is_cut = false) {
  const std::size_t start = out.size();
  WorkerId last = 0;
  bool cut = false;
  for (const auto& [worker, before, after] : entries) {
    const std::size_t whole = out.size();
    out.varint(worker - std::exchange(last, worker));
    out.step(base, after.incarnation);
    out.varint(after.event);
    out.varint(before.known() ? after.incarnation - before.incarnation + 1 : 0);
    if (before.known()) out.step(after.event, before.event);
    cut = out.size() - start + sizeof(std::uint32_t) > room;
    if (!cut) continue;
    out.truncate(whole);
    break;
  }
  out.fixed(static_cast<std::uint32_t>((out.size() - start) << 1 | (cut || is_cut ? 1 : 0)));
}

// Splits the body of a letter that ends in entries, and returns its payload.
inline Bytes take_news_entries(Bytes body, Incarnation base, std::vector<News::Entry>& entries,
                               bool& cut) {
  const Bytes tail = body.last(std::min(body.size(), sizeof(std::uint32_t)));
  const auto word = Reader(tail).fixed<std::uint32_t>();
  body = body.first(body.size() - tail.size());
  const Bytes listed = body.last(std::min<std::size_t>(body.size(), word >> 1));
  cut = (word & 1) != 0;
  entries.clear();
  News::Entry entry;
  for (Reader in(listed); !in.empty(); entries.push_back(entry)) {
    entry.worker += static_cast<WorkerId>(in.varint());
    entry.after = {in.step(base), in.varint()};
    const std::uint64_t back = in.varint();
    entry.before =
        back == 0 ? Stamp{} : Stamp{entry.after.incarnation + 1 - back, in.step(entry.after.event)};
  }
  return body.first(body.size() - listed.size());
}

}  // namespace hearsay
