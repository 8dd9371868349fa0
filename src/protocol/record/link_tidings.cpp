#include "protocol/record/link_tidings.hpp"

#include "protocol/record/encoding.hpp"

namespace hearsay::consensus {
namespace {

// An honest neighbour pulls one piece at a time. One that asks and never reads gets no more.
constexpr std::size_t kMostQueuedTidings = 1 << 20;

bool is_short_lived(const Link& link) {
  return link.errand || link.stage == Link::Stage::estranged;
}

bool is_of_snapshot(const Tidings& tidings) {
  const auto* pull = std::get_if<Pull>(&tidings);
  return pull != nullptr ? pull->offset != 0 : std::holds_alternative<Part>(tidings);
}

}  // namespace

void put_tidings(Links& links, Link& link, const Tidings& tidings, Time now) {
  if (link.control.size() > kMostQueuedTidings) return;
  put_record(link.control, Record::record_tidings, [&] { link.control.append(encode(tidings)); });
  link.send_by(now);
  if (is_short_lived(link)) links.send_frame(link);
}

std::optional<Tidings> take_tidings(Link& link, Bytes bytes, Time now) {
  std::optional<Tidings> tidings = decode_tidings(bytes);
  // The next link would begin the snapshot again.
  if (tidings && is_of_snapshot(*tidings) && is_short_lived(link)) link.since = now;
  return tidings;
}

}  // namespace hearsay::consensus
