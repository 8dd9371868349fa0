#include "protocol/state/fetches.hpp"

#include "base/assert.hpp"

namespace hearsay {
namespace {

// A fetch that gave a log's head would pass it off as the state, and one that gave nothing would
// have its caller start empty.
Found without_head(const Found& found) {
  if (!found.kind.is_head) return found;
  return {.stamp = {},
          .newer = std::max(found.stamp, found.newer),
          .source = found.source,
          .copies = found.copies,
          .impasse = found.impasse ? found.impasse : Impasse{StateObstacle::set_out_of_reach},
          .incarnations = found.incarnations};
}

}  // namespace

Result<> Fetches::open() {
  const StateGeometry& geometry = context_.plan.geometry.state;
  const Result<std::byte*> memory = context_.host.map_state(geometry.desks_bytes());
  if (!memory) return tl::unexpected(memory.error());
  desks_ = {*memory, geometry};
  taken_.resize(geometry.desks * kDeskPlaces);
  open_count_ = geometry.desks;
  close_desks();
  for (std::size_t index = 0; index < open_count_; ++index) desks_.header().posted.mark(index);
  return {};
}

// Only the areas are released, since a client may yet write to a desk itself.
void Fetches::close_desks() {
  const std::size_t count = std::min(context_.plan.open_desks, desks_.open_count());
  if (count >= open_count_) return;
  open_count_ = count;
  desks_.header().closed.store(static_cast<std::uint32_t>(desks_.geometry.desks - count));
  context_.host.release(desks_.areas().subspan(count * kDeskPlaces * desks_.geometry.unit_bytes()));
}

// Whether the client still wants what was taken, and its room is still its own.
bool Fetches::stands(std::size_t slot) const {
  const Desk& desk = desks_.desk(slot / kDeskPlaces);
  const DeskRequest request = taken_[slot].request;
  return slot / kDeskPlaces < open_count_ &&
         desk.places[slot % kDeskPlaces].request.load() == request &&
         desk.lease.load().number == request.lease;
}

std::span<std::byte> Fetches::room(std::size_t slot) const {
  return desks_.room(slot / kDeskPlaces, slot % kDeskPlaces, taken_[slot].request);
}

void Fetches::cancel(Taken& taken) {
  if (taken.lookup == 0) return;
  lookups_.cancel(std::exchange(taken.lookup, 0));
  --under_way_;
}

void Fetches::take_requests(std::size_t index) {
  for (std::size_t place = 0; place < kDeskPlaces; ++place) {
    const DeskPlace& posted = desks_.desk(index).places[place];
    const std::size_t slot = index * kDeskPlaces + place;
    Taken& taken = taken_[slot];
    const DeskRequest request = posted.request.load();
    if (request == taken.request) continue;
    cancel(taken);
    if (under_way_ == kMostLookups) return desks_.header().posted.mark(index);
    taken = {request, posted.incarnation.load()};
    // The last agent may have answered it.
    if (posted.answered.load() == request || !stands(slot)) continue;
    taken.lookup = ++lookups_begun_ * taken_.size() + slot;
    ++under_way_;
    lookups_.begin(*this, taken.lookup, static_cast<WorkerId>(request.subject), taken.incarnation,
                   room(slot).size());
  }
}

// The client reads them only once the reply is there.
void Fetches::on_bytes(std::uint64_t number, Bytes bytes) {
  const std::size_t slot = number % taken_.size();
  if (taken_[slot].lookup != number || !stands(slot)) return;
  HEARSAY_ASSERT(bytes.size() <= room(slot).size());
  copy_bytes(bytes, room(slot).data());
}

void Fetches::on_found(std::uint64_t number, const Found& version) {
  const Found found = without_head(version);
  const std::size_t slot = number % taken_.size();
  Taken& taken = taken_[slot];
  if (taken.lookup != number) return;
  taken.lookup = 0;
  --under_way_;
  if (!stands(slot)) return;

  if (taken.request.subject != kRecordSubject && found.stamp.known() &&
      found.length <= room(slot).size())
    ++context_.metrics.states_fetched;
  DeskPlace& posted = desks_.desk(slot / kDeskPlaces).places[slot % kDeskPlaces];
  posted.reply = {.asked_for = taken.incarnation,
                  .stamp = found.stamp,
                  .newer = found.newer,
                  .length = found.length,
                  .source = found.source,
                  .copies = static_cast<std::uint8_t>(found.copies.count),
                  .is_event = found.kind.is_event,
                  .incarnations = found.incarnations,
                  .impasse = found.impasse};
  if (version.kind.is_head && !version.impasse && !version.newer.known())
    posted.reply.is_event = DeskReply::kSureHead;
  static_assert(sizeof found.copies.items <= sizeof posted.reply.kept_on);
  std::ranges::copy(found.copies.span(), posted.reply.kept_on.begin());
  posted.answered.store(taken.request, std::memory_order_release);
  has_replied_ = true;
}

bool Fetches::poll() {
  bool any = false;
  desks_.header().posted.drain([&](std::size_t index) {
    any = true;
    if (index < open_count_) take_requests(index);
  });
  return any;
}

void Fetches::wake_clients(bool has_other_news) {
  if (!std::exchange(has_replied_, false) && !has_other_news) return;
  desks_.header().futex.fetch_add(1);
  context_.host.wake_desks();
}

void Fetches::tick() {
  close_desks();
  for (std::size_t slot = 0; slot < taken_.size() && under_way_ != 0; ++slot) {
    if (taken_[slot].lookup != 0 && !stands(slot)) cancel(taken_[slot]);
  }
}

}  // namespace hearsay
