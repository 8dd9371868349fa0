// Agents pull a log's pages from each other, and survey their waits. The input edits those records
// inside their sessions, where an edit at a random place of a segment would seldom find them.
#include "fuzz/logging_fleet.hpp"
#include "fuzz/targets.hpp"
#include "ipc/wait_board.hpp"
#include "protocol/routing/relay.hpp"
#include "protocol/sessions/segment.hpp"

namespace hearsay::fuzz {
namespace {

constexpr std::array kPullRecords{Record::page_ask, Record::pages, Record::pulling,
                                  Record::wait_question, Record::wait_answer};

// Calls `visit` on each record that starts here. The last may be cut short.
template <class Visit>
void for_each_start(std::span<std::byte> rest, Visit visit) {
  while (const std::size_t size = std::min(record_size(rest), rest.size())) {
    visit(rest.first(size));
    rest = rest.subspan(size);
  }
}

class Pulling : LoggingFleet {
 public:
  // Two of the five machines keep no copy, so a reader there must pull every page.
  explicit Pulling(Bytes script) : LoggingFleet(sim::make_fleet(5, 5)), script_(script) {
    rig_.network.tamper = [this](const sim::Station&, std::vector<std::byte>& frame) {
      for_each_start(frame, [&](std::span<std::byte> record) { edit_segment(record); });
    };
  }

  void round() {
    sim::Computer& asker = rig_.computers[script_.byte() % rig_.computers.size()];
    asker.asked_rows.insert(ask_for_survey(asker.view()->column_count()));
    for (WorkerId worker = 0; worker < rig_.workers.size(); ++worker)
      rig_.require_delivery(worker, (worker + 1) % rig_.workers.size());
    std::ignore = save();
    std::ignore = read_on(asker);
    rig_.run_for(script_.byte() * kMillisecond);
  }

  void require_no_harm() {
    rig_.network.tamper = nullptr;
    // An ask that an edit has swallowed is given up only after eight of these.
    const Time limit = rig_.timeline.now() + 9 * home().tuning.state.answer_timeout;
    const auto require = [&](const char* trouble, auto succeeds) {
      for (; !succeeds(); rig_.run_for(kSecond)) {
        if (rig_.timeline.now() > limit) sim::violate("no progress", "{}", trouble);
      }
    };
    require("the log is saved no more", [&] { return reopen() && save(); });
    for (sim::Computer& computer : rig_.computers)
      require("the log cannot be read", [&] { return read_on(computer).has_value(); });
  }

 private:
  void edit_segment(std::span<std::byte> record) {
    if (static_cast<Record>(record[0]) != Record::segment) return;
    Reader in(record.subspan(kRecordHeaderBytes));
    std::ignore = in.fixed<SegmentHeader>();
    const Bytes piece = Segment::take(in).piece.data;
    for_each_start(record.last(piece.size()), [&](std::span<std::byte> inner) { edit(inner); });
  }

  // Lengths stay, since the lane's offsets count them.
  void edit(std::span<std::byte> record) {
    if (script_.empty() || std::ranges::count(kPullRecords, static_cast<Record>(record[0])) == 0)
      return;
    const unsigned how = script_.byte();
    const std::span<std::byte> body = record.subspan(kRecordHeaderBytes);
    if (how % 4 == 1) {
      record[0] = static_cast<std::byte>(kPullRecords[how / 4 % kPullRecords.size()]);
    } else if (how % 4 == 2) {
      scribble(body.first(std::min<std::size_t>(body.size(), 48)), script_);
    } else if (how % 4 == 3) {
      scribble(body, script_);
    }
  }

  Reader script_;
};

}  // namespace

void pulls(Bytes input) {
  Pulling pulling(input);
  for (int round = 0; round < 4; ++round) pulling.round();
  pulling.require_no_harm();
}

}  // namespace hearsay::fuzz
