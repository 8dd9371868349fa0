// Sorts the real agent's bytes by what they are for.
#pragma once

#include "bench/lone_agent/board.hpp"
#include "protocol/gossip/repairs.hpp"

namespace hearsay::lone {

inline Use use_of(Topic topic) {
  if (topic == Topic::life || topic == Topic::health) return Use::life;
  return is_of_rows(topic) ? Use::rows : Use::claims;
}

inline Use use_of(Record type, Reader body) {
  switch (type) {
    using enum Record;
    case run:
    case statuses:
    case tally:
    case flushing:
    case asks:
    case fate_asks:
    case fates:
    case trace:
      return Use::channels;
    case machine_row:
      return Use::differences;
    case bulletin:
    case subscription:
    case beats:
    case roll_offers:
    case roll_asks:
      return Use::life;
    case nomination:
    case claim:
    case canvass:
    case canvass_answer:
    case wishes:
    case standings:
      return Use::claims;
    case repair_asks:
    case repair:
      return use_of(take_ask(body).topic);
    case base:
      return Use::bases;
    case link_state:
    case state_offers:
    case state_asks:
      return Use::routing;
    case floors:
    case reserve:
      return Use::epochs;
    case record_tidings:
    case record_word:
      return Use::record;
    default:
      return Use::other;
  }
}

// For any but a segment or a run, which are counted by those who take them apart.
inline void count_record(ScriptCounts& counts, Record type, Bytes body) {
  std::size_t left = kRecordHeaderBytes + body.size();
  if (type == Record::bulletin) {
    Reader in(body);
    BulletinDating::skip(in);
    BulletinHead::take(in);
    for_each_section(in, [&](std::uint64_t topic, Bytes section) {
      counts.count(use_of(static_cast<Topic>(topic)), section.size());
      left -= section.size();
    });
  }
  counts.count(use_of(type, Reader(body)), left);
}

}  // namespace hearsay::lone
