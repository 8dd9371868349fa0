#include "sim/world/wire_census.hpp"

#include <fmt/format.h>

#include "protocol/gossip/repairs.hpp"
#include "protocol/routing/relay.hpp"
#include "protocol/sessions/segment.hpp"

namespace hearsay::sim {
namespace {

// wire.hpp has the names of the rest.
std::string name_of(Record type) {
  using enum Record;
  static const std::map<Record, const char*> kNames{
#define HEARSAY_NAMED(name) {name, #name}
      HEARSAY_NAMED(frame),        HEARSAY_NAMED(link_state),  HEARSAY_NAMED(subscription),
      HEARSAY_NAMED(bulletin),     HEARSAY_NAMED(machine_row), HEARSAY_NAMED(segment),
      HEARSAY_NAMED(base),         HEARSAY_NAMED(beats),       HEARSAY_NAMED(roll_offers),
      HEARSAY_NAMED(state_offers), HEARSAY_NAMED(run),         HEARSAY_NAMED(statuses),
      HEARSAY_NAMED(nomination),   HEARSAY_NAMED(repair_asks), HEARSAY_NAMED(repair),
      HEARSAY_NAMED(tally),        HEARSAY_NAMED(record_word), HEARSAY_NAMED(trace),
      HEARSAY_NAMED(copy),         HEARSAY_NAMED(receipt),     HEARSAY_NAMED(claim),
      HEARSAY_NAMED(canvass),      HEARSAY_NAMED(wishes),      HEARSAY_NAMED(canvass_answer),
      HEARSAY_NAMED(standings)
#undef HEARSAY_NAMED
  };
  const auto found = kNames.find(type);
  return found != kNames.end() ? found->second : fmt::format("{}", static_cast<unsigned>(type));
}

// Calls `visit(type, body)` on each whole record at the start.
template <class Visit>
void for_each_record(Bytes rest, Visit visit) {
  for (std::size_t size = 0; (size = record_size(rest)) - 1 < rest.size();) {
    visit(static_cast<Record>(rest[0]), rest.first(size).subspan(kRecordHeaderBytes));
    rest = rest.subspan(size);
  }
}

}  // namespace

WireCensus::WireCensus(Network& network) : network_(network) {
  network.tamper = [this](const Station& writer, std::vector<std::byte>& records) {
    count_frame(writer.machine, records);
  };
}

void WireCensus::count_frame(MachineId writer, Bytes records) {
  for_each_record(records, [&](Record type, Bytes body) {
    Count& count = counts_[name_of(type)];
    ++count.records;
    count.bytes += kRecordHeaderBytes + body.size();
    if (type == Record::segment) count_segment(writer, Reader(body));
  });
}

// A piece that starts inside a record is miscounted. Only large records are cut.
void WireCensus::count_segment(MachineId writer, Reader in) {
  const auto header = in.fixed<SegmentHeader>();
  if (header.source != writer) return;
  const Segment segment = Segment::take(in);
  Count* cause = nullptr;
  bool has_message = false;
  for_each_record(segment.piece.data, [&](Record type, Bytes body) {
    if (type < Record::run) return;
    std::string name = name_of(type);
    if (type == Record::repair || type == Record::repair_asks) {
      const auto topic = static_cast<Topic>(Reader(body).byte());
      name += topic == Topic::row ? ": row" : topic == Topic::row_list ? ": list" : ": feed";
    }
    Count& count = counts_[name];
    ++count.records;
    count.bytes += kRecordHeaderBytes + body.size();
    if (cause == nullptr) cause = &count;
    has_message |= type == Record::run;
  });
  if (has_message) cause = &counts_["segments with messages"];
  ++(cause != nullptr ? *cause : counts_["bare acknowledgements"]).segments;
}

WireCensus::Count WireCensus::of(const std::string& kind) const {
  const auto found = counts_.find(kind);
  return found != counts_.end() ? found->second : Count{};
}

std::string WireCensus::table(double each) const {
  std::string text = fmt::format("{:26}{:>10}{:>10}{:>10}\n", "", "records", "KB", "segments");
  for (const auto& [name, count] : counts_) {
    const auto scaled = [&](std::uint64_t figure) { return static_cast<double>(figure) / each; };
    if (scaled(count.records + count.segments) < 1) continue;
    text += fmt::format("{:26}{:10.0f}{:10.1f}{:10.0f}\n", name, scaled(count.records),
                        scaled(count.bytes) / 1000, scaled(count.segments));
  }
  return text;
}

}  // namespace hearsay::sim
