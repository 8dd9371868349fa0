#include "protocol/membership/applicants.hpp"

namespace hearsay {
namespace {

// Between its ruling and its mailbox's lock, an applicant is out of sight for a moment.
constexpr Time kGoneAfter = 2 * kSecond;

}  // namespace

Applicants::Applicants(const Context& context, RecordService& record, const Roster& roster)
    : context_(context), record_(record), roster_(roster) {
  follow({.is_all_new = true});
  record.listen([this](const RecordNews& news) { follow(news); });
}

void Applicants::follow(const RecordNews& news) {
  const FleetRecord& record = record_.current();
  const auto note = [&](const RecordedWorker& worker) {
    awaited_.erase(worker.id);
    if (worker.is_awaited && worker.machine == context_.self && !worker.retired)
      awaited_[worker.id] = {worker.moves, context_.now};
  };
  if (news.is_all_new) {
    awaited_.clear();
    std::ranges::for_each(record.workers, note);
  }
  for (const WorkerId id : news.workers) note(*record.workers.find(id));
}

bool Applicants::is_in_sight(const RecordedWorker& worker, const ApplicationBoard& board) const {
  // One that does not take over waits for the release without the lock.
  if (record_.current().is_held(worker) && roster_.is_reachable(*worker.held_by)) return true;
  const auto is_its = [&](const ApplicationPlace& place) {
    return place.leased_until.load() > context_.now && place.form.name.text() == worker.name;
  };
  return std::ranges::any_of(board.places, is_its) ||
         (context_.view.permit(worker.id) != nullptr && context_.host.is_open(worker.id));
}

void Applicants::review(const ApplicationBoard& board) {
  // Once it has started, its signs of life speak for it.
  std::erase_if(awaited_, [&](const auto& one) {
    const Latch<Permit>* place = context_.view.permit(one.first);
    const Permit permit = place != nullptr ? place->load() : Permit();
    return !record_.current().workers.find(one.first)->is_awaited ||
           (permit.incarnation != 0 && permit.stay == one.second.stay);
  });
  for (auto& [id, awaited] : awaited_) {
    // A proposal that has to wait would be made whoever had applied meanwhile.
    if (!context_.ready() || !record_.hears_enough_witnesses() ||
        is_in_sight(*record_.current().workers.find(id), board))
      awaited.seen_at = context_.now;
    if (context_.now - awaited.seen_at < kGoneAfter) continue;
    awaited.seen_at = context_.now;
    record_.propose(AbandonStay{id, awaited.stay}, context_.now + kGoneAfter, {});
  }
}

}  // namespace hearsay
