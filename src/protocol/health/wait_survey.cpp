#include "protocol/health/wait_survey.hpp"

#include "base/version.hpp"
#include "protocol/gossip/bulletin_part.hpp"

namespace hearsay {
namespace {

constexpr int kLeastSeconds = 3;
// Past so many, places that are new to a survey are left out. Those that matter are named early.
constexpr std::size_t kMostPlaces = 4096;
constexpr std::uint64_t kAmountEnd = std::uint64_t{1} << 50;

void put_amount(Buffer& out, double amount) {
  out.varint(static_cast<std::uint64_t>(std::min<double>(std::round(amount), kAmountEnd - 1)));
}
double take_amount(Reader& in) { return in.below<double>(kAmountEnd); }

Delays take_delays(Reader& in) {
  const auto kind = static_cast<WaitPlace::Kind>(in.below(WaitPlace::kKinds));
  const bool is_worker = kind == WaitPlace::Kind::worker;
  return {.place = {is_worker ? take_public_id(in) : take_machine(in), take_machine(in), kind},
          .stage = static_cast<WaitStage>(in.below(kWaitStages)),
          .band = in.below<std::uint8_t>(kWaitBands),
          .seconds = in.below<std::uint16_t>(1 << kSurveyedSeconds),
          .messages = take_amount(in)};
}

}  // namespace

bool WaitSurvey::take_ask(AskId id) {
  if (id != kAskedAboutWaits && id != ask_for_survey(context_.columns)) return false;
  if (draft_ || context_.now - began_at_ < kSurveyGap) return true;
  draft_ = std::make_unique<Draft>();
  draft_->survey.began_at = began_at_ = context_.now;
  draft_->survey.level = context_.level;
  Buffer own;
  put_answer(own);
  Reader in(own.bytes());
  take_answer(context_.self, in);
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (context_.level >= kLevel8 && machine.id != context_.self && roster_.is_heard(machine.id))
      requests_.open(questions_, {.machine = machine.id}, began_at_ + kSurveyGap);
  }
  return true;
}

// A question has key 0, and its answer key 1.
void WaitSurvey::on_record(MachineId machine, Record type, Reader& in) {
  if (type == Record::wait_question) {
    requests_.open(answers_, {machine, {1, 0}}, context_.now + kSurveyGap);
  } else if (requests_.close(questions_, machine, {}) && draft_) {
    take_answer(machine, in);
  }
}

Requester::Written WaitSurvey::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  const bool answers = request.key.first != 0;
  put_record(lane.out, answers ? Record::wait_answer : Record::wait_question, [&] {
    if (answers) put_answer(lane.out);
  });
  lane.expedite();
  return answers ? Written::finished : Written::awaits_answer;
}

void WaitSurvey::put_answer(Buffer& out) const {
  out.sized(as_bytes(std::string_view(version())));
  put_age(out, context_.now - context_.started_at);
  const WaitTable table = recent_.table();
  for (const WaitTable::Band& band : table.bands) {
    put_amount(out, band.messages);
    if (band.messages == 0) continue;
    for (const double seconds : band.seconds) put_amount(out, seconds * 1e6 / band.messages);
  }
  const std::vector<Delays> all = recent_.delays();
  out.varint(all.size());
  for (const Delays& one : all) {
    out.varint(static_cast<unsigned>(one.place.kind));
    out.varint(one.place.first);
    out.varint(one.place.second);
    out.varint(static_cast<unsigned>(one.stage));
    out.varint(one.band);
    out.varint(one.seconds);
    put_amount(out, one.messages);
  }
}

void WaitSurvey::take_answer(MachineId machine, Reader& in) {
  const std::string_view version = as_text(in.sized());
  const Time running_for = take_age(in);
  WaitTable table;
  for (WaitTable::Band& band : table.bands) {
    band.messages = take_amount(in);
    if (band.messages == 0) continue;
    for (double& seconds : band.seconds) seconds = take_amount(in) * band.messages / 1e6;
  }
  std::vector<Delays> all(in.below(RecentWaits::kMostDelays + 1));
  for (Delays& one : all) one = take_delays(in);
  if (!in.ok()) return;
  draft_->survey.note_answer(machine, place_of(version), running_for < FleetWaits::kLately);
  draft_->survey.table.add(table);
  for (const Delays& one : all) {
    if (draft_->places.size() == kMostPlaces && !draft_->places.contains(one.place)) continue;
    Evidence& evidence = draft_->places[one.place];
    evidence.messages[one.band] += static_cast<float>(one.messages);
    evidence.seconds[one.band] |= one.seconds;
    evidence.weights[one.stage] += static_cast<float>(one.weight());
  }
}

unsigned WaitSurvey::place_of(std::string_view version) {
  FixedList<char, 32> letters{};
  for (const char letter : version) letters.push(letter);
  auto& versions = draft_->survey.versions;
  std::size_t place = 0;
  while (place < versions.count && versions.items[place].items != letters.items) ++place;
  if (place == versions.count) versions.push(letters);
  return std::min(place + 1, FleetWaits::kMostVersions);
}

void WaitSurvey::end() {
  std::vector<Suspect> suspects;
  for (const auto& [place, evidence] : draft_->places) {
    std::uint8_t band = kWaitBands - 1;
    for (unsigned seconds = 0; band > 0; --band) {
      seconds |= evidence.seconds[band];
      if (std::popcount(seconds) >= kLeastSeconds) break;
    }
    const auto stage = std::ranges::max_element(evidence.weights) - evidence.weights.begin();
    if (band > 0)
      suspects.push_back({place, static_cast<WaitStage>(stage), band, evidence.messages});
  }
  // Ways are many, and are named only if nothing else is.
  std::ranges::stable_sort(suspects, std::greater(), [](const Suspect& one) {
    return std::pair(one.lasting_band - (one.place.kind == WaitPlace::Kind::way ? 8 : 0),
                     one.messages[one.lasting_band]);
  });
  for (const Suspect& suspect : suspects) draft_->survey.suspects.push(suspect);
  if (WaitBoard* board = wait_board(context_.view))
    board->survey.edit([&](FleetWaits& shown) { shown = draft_->survey; });
  draft_.reset();
}

void WaitSurvey::tick() {
  if (draft_ && requests_.count(questions_) == 0) end();
}

}  // namespace hearsay
