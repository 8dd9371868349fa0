#include "client/state_writer.hpp"

#include "base/bytes.hpp"
#include "ipc/log_format.hpp"

namespace hearsay {

void StateWriter::hold(WorkerId q, Stamp stamp, Track last_track, Time now) {
  const auto is_covered_by = [&](Stamp known) {
    return stamp.incarnation == known.incarnation && stamp <= known;
  };
  bool is_proven = is_covered_by(mailbox_.knows(q));
  // Sends in one interval share a stamp, so their order tells the later state from the earlier.
  // The state is the last message received, though another track may have brought a later one.
  std::uint64_t send_count = 0;
  for (const Track track : mailbox_.geometry.tracks().first(mailbox_.tracks_in_use())) {
    const Reading read = mailbox_.on(track).contact(q).read.live();
    const Stamp last{read.mark.incarnation, read.event};
    is_proven |= is_covered_by(last);
    if (read.reader == incarnation_ && last == stamp && (track == last_track || send_count == 0))
      send_count = read.send_count;
  }
  mailbox_.hold(q).store({incarnation_, stamp, is_proven ? send_count : Hold::kUnproven, now});
  StateHeader& header = mailbox_.header->state;
  mailbox_.mark(header.held, &IdGroup::newly_held, q);
  header.changes.fetch_add(1);
}

void StateWriter::publish(Stamp stamp, bool is_event, std::uint16_t recoveries, Bytes state) {
  StateHeader& header = mailbox_.header->state;
  const auto whole_stamp = [&](std::size_t index) {
    const Publication& one = header.publications[index];
    return one.sequence.load(std::memory_order_relaxed) % 2 == 0 ? one.stamp : Stamp{};
  };
  const std::size_t index = whole_stamp(0) <= whole_stamp(1) ? 0 : 1;
  Publication& publication = header.publications[index];
  const std::uint64_t odd = publication.sequence.load(std::memory_order_relaxed) | 1;
  publication.sequence.store(odd, std::memory_order_relaxed);
  // Pairs with the fence in `Publications::take`, as in `Seqlock`.
  std::atomic_thread_fence(std::memory_order_release);
  publication.stamp = stamp;
  publication.length = static_cast<std::uint32_t>(state.size());
  publication.is_event = static_cast<std::uint16_t>(VersionKind{is_event, has_log_}.bits());
  publication.recoveries = recoveries;
  publication.checksum = publication_checksum(state);
  copy_bytes(state, mailbox_.published(index));
  publication.sequence.store(odd + 1, std::memory_order_release);
  header.changes.fetch_add(1);
  published_ = stamp;
  recoveries_ = recoveries;
}

}  // namespace hearsay
