#include "protocol/links/links.hpp"

#include "base/assert.hpp"
#include "protocol/links/greeting.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMaxLinks = 1536;
// For the queues of all listeners. They are many only where few machines run, and so speak.
constexpr std::size_t kListenersBytes = 2 << 20;
constexpr Time kStageTimeout = 2500 * kMillisecond;
// TCP backs off for longer and longer across a cut, so a new connection heals sooner.
constexpr Time kLongestDown = 2600 * kMillisecond;
// An errand has no frames to show that its link is dead, so one that is not done dials again.
constexpr Time kErrandLifetime = 3 * kSecond;
// So many cost less than the wait for the peer's sums of them.
constexpr std::size_t kFewNames = 256;
constexpr Time kEnrolmentLifetime = 10 * kSecond;
// What the system holds cannot be reordered, so little is given to it at a time.
constexpr std::size_t kMaxUnsent = 64 << 10;
// A frame of bulk is an eighth of the link's window, within these bounds. Only a fast link has a
// large window, and its cost is mostly that of its frames.
constexpr std::size_t kLeastBulkFrame = 96 << 10;
constexpr std::size_t kMostBulkFrame = 224 << 10;
constexpr std::size_t kLargestRecord = 96 << 10;  // Not counting a row in it.

// The length of the whole records at the front of `queue` that first reach `limit`.
std::size_t whole_records(Bytes queue, std::size_t limit) {
  if (queue.size() <= limit) return queue.size();
  std::size_t length = 0;
  while (length < limit) length += record_size(queue.subspan(length));
  return length;
}

// Those of the coming layout and the last may carry others' segments, so they keep to the slots
// too.
unsigned dimension_of(const Link& link, const Topology& topology) {
  if (topology.is_neighbour(link.peer)) return topology.dimension_of(link.peer);
  if (topology.is_coming_neighbour(link.peer))
    return topology.coming()->dimension_of(link.peer) % topology.dimensions();
  return link.is_left_over ? link.dimension % topology.dimensions() : kMaxDimensions;
}

}  // namespace

Links::Links(Context& context, LinkListener& listener)
    : context_(context),
      listener_(listener),
      digest_(context.fleet_digest),
      pauses_(*context.view.header, context.now) {}

Link* Links::find(LinkId id) const {
  const auto found = links_.find(id);
  if (found == links_.end() || found->second->stage == Link::Stage::closed) return nullptr;
  return found->second.get();
}

Link* Links::dial(MachineId machine, bool errand) {
  const MachineEntry* entry = context_.fleet.machine(machine);
  if (entry == nullptr || (entry->retired && !entry->witness)) return nullptr;
  const LinkId id = context_.host.dial(*entry);
  Link& link = *(links_[id] = std::make_unique<Link>(id, context_));
  link.stage = Link::Stage::dialling;
  link.peer = machine;
  link.dialled = true;
  link.errand = errand;
  return &link;
}

void Links::close(Link& link) {
  if (link.stage == Link::Stage::closed) return;
  context_.host.close(link.id);
  on_closed(link.id);
}

void Links::on_closed(LinkId id) {
  Link* link = find(id);
  if (link == nullptr) return;
  link->stage = Link::Stage::closed;
  link->verdict = LinkVerdict::down;
  if (neighbour(link->peer) == link) {
    by_machine_[link->peer] = nullptr;
    --neighbour_count_;
  }
  std::erase(listeners_, link);
  changed_ = true;
  listener_.on_close(*link);
}

void Links::reap() {
  turn_at_ = context_.now;
  if (!std::exchange(changed_, false)) return;
  std::vector<Link*> current;
  std::ranges::copy_if(by_machine_, std::back_inserter(current), [](Link* link) { return link; });
  along_ = {};
  const Topology& topology = context_.topology;
  for (Link* link : current) {
    link->dimension = dimension_of(*link, topology);
    link->leaves_zone = topology.is_in_another_zone(link->peer);
  }
  std::ranges::stable_sort(current, {}, &Link::dimension);
  for (std::size_t place = 0; place < current.size(); ++place) {
    current[place]->bit = bit_of(place);
    along_[current[place]->dimension] |= bit_of(place);
  }
  for (Link* link : listeners_) {
    link->dimension = kMaxDimensions;
    link->control_limit = std::min(kMaxControlBytes, kListenersBytes / listeners_.size());
    current.push_back(link);
  }
  if (current != neighbours_) ++neighbours_version_;
  neighbours_ = std::move(current);
  std::erase_if(links_,
                [](const auto& entry) { return entry.second->stage == Link::Stage::closed; });
}

void Links::on_connected(LinkId id) {
  if (Link* link = find(id)) {
    link->stage = Link::Stage::greeting;
    link->dial_time = context_.now - std::exchange(link->since, context_.now);
    greet(*link);
  } else if (links_.size() < kMaxLinks) {
    links_[id] = std::make_unique<Link>(id, context_);
  } else {
    context_.host.close(id);
  }
}

void Links::write(Link& link, Bytes bytes) {
  if (bytes.empty()) return;
  context_.host.write(link.id, bytes);
  context_.metrics.bytes_sent += bytes.size();
  if (link.leaves_zone) context_.metrics.zone_exit_bytes += bytes.size();
}

void Links::write(Link& link, Buffer& queue, std::size_t count) {
  write(link, queue.bytes().first(count));
  queue.drop_front(count);
}

Time Links::wall_lead() const {
  return std::max<Time>(context_.host.wall_clock(), 0) -
         (context_.now - unproven_time(*context_.view.header));
}

// A neighbour that measured the next boot's wall clock from a stale reading would find a pause.
void Links::tell_wall_lead() {
  constexpr Time kLeastStep = 25 * kMillisecond;
  const Time lead = wall_lead();
  // A stall between the readings of the two clocks looks like a step, but not twice alike.
  if (std::abs(lead - std::exchange(wall_lead_, lead)) >= kLeastStep) return;
  for (const auto& [id, link] : links_) {
    if (link->stage != Link::Stage::open || std::abs(lead - link->told_wall_lead) < kLeastStep)
      continue;
    link->told_wall_lead = lead;
    put_record(link->control, Record::wall_clock, [&, &out = link->control] {
      const Time system_clock = context_.now - unproven_time(*context_.view.header);
      out.fixed(system_clock);
      out.varint(static_cast<std::uint64_t>((system_clock + lead) / kMillisecond));
    });
    link->send_by(context_.now);
  }
}

void Links::handle_wall_clock(const Link& link, Reader& in) {
  const Time system_clock = take_time(in);
  const Time wall_clock = in.below<Time>(kEndOfTime / kMillisecond) * kMillisecond;
  if (in.ok())
    pauses_.note_wall_clock(link.peer, link.identity, system_clock, wall_clock, context_.now);
}

void Links::greet(Link& link) {
  link.told_wall_lead = wall_lead();
  link.told_digest = digest_;
  link.told_rested = context_.view.header->record.live().rested;
  // Listeners come last.
  const auto members = std::ranges::count(neighbours_, false, &Link::to_listener);
  put_hello(preface_, context_, link, digest_, pauses_.running_for(context_.now),
            members != 0 ? neighbours_[++greetings_ % members]->peer : context_.self);
  link.health.note_sent(preface_.size(), false, context_.now);
  write(link, preface_, preface_.size());
  context_.host.flush(link.id);
}

template <class Handle>
bool Links::feed(Link& link, RecordStream& stream, Bytes bytes, Handle handle) {
  const auto admit = [&](std::size_t size) {
    if (link.stage == Link::Stage::greeting) return size <= 1024;
    return size <= kLargestRecord + max_row_bytes(kMaxWorkers);
  };
  bool malformed = false;
  const std::size_t used = stream.feed(bytes, admit, [&](Record type, Bytes body) {
    Reader in(body);
    handle(type, in);
    malformed = !in.ok();
    return !malformed && link.stage != Link::Stage::closed;
  });
  return link.stage == Link::Stage::closed || (!malformed && used == bytes.size());
}

void Links::on_bytes(LinkId id, Bytes bytes) {
  Link* link = find(id);
  if (link == nullptr) return;
  link->health.note_heard(context_.now);
  link->bytes_read += bytes.size();
  // A large fleet's names may take any time over a narrow link.
  if (link->stage == Link::Stage::comparing_names) link->since = context_.now;
  if (!feed(*link, link->in, bytes, [&](Record type, Reader& in) { handle(*link, type, in); })) {
    ++context_.metrics.malformed_input;
    context_.warn("closed the link to " + context_.machine_name(link->peer) +
                  ": it sent a malformed record");
    close(*link);
  }
}

void Links::note_refusal(const Link& link, const Error& error) {
  ++context_.metrics.peers_refused;
  const bool named = link.dialled || link.identity.copy != 0;
  context_.warn("refused " + (named ? context_.machine_name(link.peer) : "a peer") + ": " +
                error.detail);
}

void Links::make_up_time(Time missed) {
  if (missed == 0) return;
  for (const auto& [id, link] : links_) link->clock.skip(missed);
  context_.make_up_time(missed);
}

// The link's clock must never see a time from after a pause that has not been made up for. The peer
// would be told, and place this machine's earlier instants too late.
void Links::observe_clock(Link& link, Time sent_at, Time hidden_time) {
  make_up_time(pauses_.observe(link.peer, link.identity, sent_at - hidden_time, context_.now));
  pauses_.note_made_up();
  link.clock.observe(sent_at, context_.now);
}

void Links::handle_hello(Link& link, Reader& in) {
  const Result<Hello> hello = take_hello(in, context_, link);
  if (hello) {
    pauses_.greet(link.peer, link.identity, hello->running_for, hello->sent_at - hello->hidden_time,
                  hello->wall_clock, context_.now);
    observe_clock(link, hello->sent_at, hello->hidden_time);
  }
  // Answer even to refuse, so that the other end can say why too.
  if (!link.dialled) greet(link);
  if (!hello) {
    note_refusal(link, hello.error());
    return close(link);
  }
  if (link.dialled) context_.host.confirm_dial(link.id);
  if (hello->acquaintance != link.peer || link.identity.epoch != 0) tip_ = hello->acquaintance;
  if (link.identity.epoch != 0)
    context_.vouched_entry = std::min(context_.vouched_entry, hello->entry);
  // Whoever is dialled must have an era. A dialler without one is a listener.
  if (!link.errand && (link.dialled ? link.identity : context_.identity).epoch == 0) {
    // It may need the dialler's record to learn whom to ask for one.
    const bool carries_record =
        link.dialled ? hello->entry < context_.furthest_entry
                     : hello->entry > context_.furthest_entry && context_.may_lack_members;
    return carries_record ? estrange(link) : close(link);
  }
  link.to_listener = !link.errand && link.identity.epoch == 0;
  // Connecting takes two round trips, unless a packet was lost or the peer stalled.
  link.health.start(std::min(link.dial_time, kStageTimeout) / 2, context_.now);
  if (hello->rested > context_.furthest_entry) link.lacked_entry = hello->rested;
  if (is_removed(link.peer) || hello->entry < link.told_rested || !take_rested(hello->rested))
    return estrange(link);
  if (hello->digest == link.told_digest) return open(link);
  link.stage = Link::Stage::comparing_names;
  link.owes_names = true;
  if (context_.fleet.machines.size() + context_.fleet.workers.size() <= kFewNames)
    return tell_names(link, {});
  put_name_sums(link.control, context_.fleet, context_.has_record);
  send_frame(link);
}

void Links::tell_names(Link& link, const NameSums& peers) {
  if (!std::exchange(link.owes_names, false)) return;
  put_names(link.control, context_.fleet, context_.has_record, peers);
  send_frame(link);
}

void Links::handle_frame(Link& link, Reader& in) {
  const Time sent_at = take_time(in);
  const Time hidden_time = take_hidden_time(in);
  const Time peer_bound = take_time(in);
  const Time shift = take_time(in);
  const std::uint64_t peer_read = in.varint();
  const Time cycle = in.below<Time>(1 << 20) * kMicrosecond;
  const Time echo = take_time(in);
  const bool presses = in.below(2) != 0;
  const Time deaf_for = in.below<Time>(1 << 20) * kMillisecond;
  if (!in.ok()) return;
  ++context_.metrics.frames_received;
  observe_clock(link, sent_at, hidden_time);
  pauses_.bound(link.peer, sent_at - hidden_time - context_.now, peer_bound - hidden_time,
                context_.now);
  link.clock.learn_peer_bound(peer_bound,
                              pauses_.most_ahead(link.peer, context_.now) + hidden_time);
  link.peer_clock_shift = shift;
  link.peer_cycle = cycle;
  link.peer_presses = presses;
  // An agent that sends at once also reads at once, unless it was stalled.
  const bool listened = context_.policy.cycle == 0 && context_.now - turn_at_ < kTick + kTick / 4;
  const Time looked_at = listened ? context_.now : turn_at_;
  link.echo_shift = sent_at - looked_at;
  link.health.note_frame(looked_at - sent_at - link.clock.bound(), deaf_for, context_.now);
  const std::uint64_t unread = link.health.unread();
  link.health.note_peer_read(peer_read, context_.now);
  link.express.note_read(peer_read);
  link.small.note_read(peer_read);
  if (link.health.unread() == unread) return;
  // A starved agent loses its core between reading the clock and writing a frame, so it cannot
  // time the network.
  if (echo != 0) {
    const Time left_at = context_.policy.starved ? looked_at : std::min(echo, looked_at);
    const Time round_trip = std::clamp(looked_at - left_at, kMicrosecond, 60 * kSecond);
    link.health.note_round_trip(round_trip);
    const Time path = std::min(link.clock.least_round_trip(), kStageTimeout);
    link.window.note_round_trip(round_trip, left_at, path, context_.now);
    link.window.note_read(unread - link.health.unread(), round_trip, path, context_.now);
  }
  link.window.note_in_flight(link.health.unread(), link.health.awaits_answer());
  // Asking costs a system call.
  const bool may_wait = link.health.unread() >= LinkWindow::kLeastSlack;
  link.window.note_untransmitted(may_wait ? context_.host.untransmitted(link.id) : 0,
                                 unread - link.health.unread());
  if (link.queued() != 0 && link.can_send()) link.send_by(context_.now);
}

void Links::handle_slice(Link& link, Reader& in) {
  link.answer(context_.now, context_.tuning.network.routes.answer_within);
  const auto handle = [&](Record type, Reader& body) {
    type == Record::segment ? listener_.on_record(link, type, body) : body.fail();
  };
  if (!feed(link, link.slices, in.rest(), handle)) in.fail();
}

void Links::handle_names(Link& link, Reader& in) {
  tell_names(link, {});
  const Result<> agreed = check_names(in, context_.fleet, context_.stays);
  if (!agreed) note_refusal(link, agreed.error());
  if (link.stage != Link::Stage::comparing_names) return agreed ? void() : close(link);
  agreed ? open(link) : estrange(link);
}

bool Links::is_removed(MachineId machine) const {
  const MachineEntry* entry = context_.fleet.machine(machine);
  return entry != nullptr && entry->removed;
}

// Two histories may each have used a count of moves, so the stamps, rolls and copies of one mean
// nothing in the other.
bool Links::is_foreign(const Link& link) const {
  return (link.founding && context_.founding && link.founding != context_.founding) ||
         link.branch.is_rival_of(context_.branch);
}

bool Links::take_rested(std::uint64_t rested) {
  RecordInventory& own = context_.view.header->record.live();
  if (rested > context_.furthest_entry) return false;
  own.rested = std::max(own.rested, rested);
  return true;
}

// The other end may have found no fault, and must not take the link for a way.
void Links::estrange(Link& link) {
  put_record(link.control, Record::estranged, [] {});
  send_frame(link);
  link.stage = Link::Stage::estranged;
  listener_.on_estranged(link);
}

void Links::handle(Link& link, Record type, Reader& in) {
  if (link.stage == Link::Stage::enrolling) return in.fail();
  if (link.stage == Link::Stage::greeting && type == Record::enrolment && !link.dialled) {
    link.stage = Link::Stage::enrolling;
    return listener_.on_enrolment(link, in);
  }
  if (link.stage <= Link::Stage::greeting) {
    return type == Record::hello ? handle_hello(link, in) : in.fail();
  }
  if (type == Record::frame) return handle_frame(link, in);
  if (link.stage == Link::Stage::estranged)
    return type == Record::record_tidings ? listener_.on_record(link, type, in) : void();
  if (type == Record::name_sums) return tell_names(link, take_name_sums(in));
  if (type == Record::names) return handle_names(link, in);
  if (type == Record::estranged)
    return link.stage == Link::Stage::open ? close(link) : estrange(link);
  if (link.stage != Link::Stage::open) return in.fail();
  if (is_foreign(link)) return close(link);
  if (type == Record::rested) return take_rested(in.varint()) ? void() : close(link);
  if (type == Record::wall_clock) return handle_wall_clock(link, in);
  if (type == Record::slice && !link.errand) return handle_slice(link, in);
  listener_.on_record(link, type, in);
}

// Both ends may dial at once, and each must keep the same one of the two links.
bool Links::displaces(const Link& fresh, const Link& old) const {
  if (fresh.identity != old.identity) return fresh.identity > old.identity;
  if (!old.answers() || fresh.dialled == old.dialled) return true;
  return fresh.dialled == (context_.self < fresh.peer);
}

// However many others dial this machine, its own neighbours find a place. A listener takes any that
// is free, until a machine with an era needs it.
bool Links::make_place_for(const Link& link) {
  HEARSAY_ASSERT(neighbour_count_ + listeners_.size() <= kMaxNeighbours);
  const bool is_full = neighbour_count_ + listeners_.size() == kMaxNeighbours;
  if (link.to_listener) return !is_full;
  const Topology& topology = context_.topology;
  const auto absent = std::ranges::count_if(topology.neighbours(),
                                            [&](MachineId other) { return !neighbour(other); });
  if (neighbour_count_ + (topology.is_neighbour(link.peer) ? 0 : absent) >= kMaxNeighbours)
    return false;
  if (is_full) close(*listeners_.back());
  return true;
}

void Links::open(Link& link) {
  if (is_foreign(link)) return estrange(link);
  link.stage = Link::Stage::open;
  link.verdict = LinkVerdict::clear;
  link.since = context_.now;
  listener_.on_open(link);
  if (link.stage == Link::Stage::closed || link.errand) return;
  if (Link* old = neighbour(link.peer); old != nullptr && !link.to_listener)
    close(displaces(link, *old) ? *old : link);
  if (!make_place_for(link)) close(link);
  if (link.stage == Link::Stage::closed) return;
  (link.to_listener ? listeners_.emplace_back() : entry_for(by_machine_, link.peer)) = &link;
  if (!link.to_listener) ++neighbour_count_;
  ++context_.metrics.links_opened;
  changed_ = true;
  link.send_by(context_.now);
}

void Links::follow_fleet(const FleetNews& news) {
  const std::uint64_t before = std::exchange(digest_, context_.fleet_digest);
  if (news.machines.empty()) return;
  changed_ = true;
  for (const auto& [id, link] : links_) {
    if (link->stage == Link::Stage::enrolling) continue;
    // A retired machine keeps its links, and dials new ones itself, so that it can hand its copies
    // on. Greetings must get through however often the record changes.
    const bool is_peer_known = link->dialled || link->stage > Link::Stage::greeting;
    if (link->stage == Link::Stage::estranged
            ? !is_removed(link->peer)
            : (is_peer_known && is_removed(link->peer)) ||
                  (link->stage != Link::Stage::open && !context_.has_record)) {
      close(*link);
    } else if (before != digest_ && !context_.has_record) {
      put_names(link->control, context_.fleet, context_.has_record);
      link->send_by(context_.now);
    }
  }
}

void Links::tick() {
  const Time now = context_.now;
  tell_wall_lead();
  Time held = 0;
  for (const Link* link : neighbours_) {
    if (link->verdict != LinkVerdict::down) held = std::max(held, link->health.longest_held());
  }
  for (const auto& [id, link] : links_) {
    link->health.note_held_nearby(held);
    const Time age = context_.awake.time_since(link->since, now);
    if (link->stage == Link::Stage::enrolling) {
      if (age > kEnrolmentLifetime) close(*link);
    } else if (link->stage != Link::Stage::open) {
      // A dial takes two round trips, and each may have the whole time.
      const bool is_dialling = link->stage == Link::Stage::dialling;
      const Time first_trip = is_dialling ? context_.host.dial_answered_in(id) : 0;
      // With what it lacked, the next greeting opens a link.
      const bool has_caught_up =
          link->lacked_entry != 0 && context_.furthest_entry >= link->lacked_entry;
      if (has_caught_up || age > kStageTimeout + first_trip) close(*link);
    } else if (link->errand) {
      if (age > kErrandLifetime) close(*link);
    } else if (link->health.down_for(now) > kLongestDown) {
      close(*link);
    }
    if (link->stage == Link::Stage::closed) continue;
    if (link->errand && !link->control.empty()) send_frame(*link);
    const bool sweep = (now / kTick + id) % 16 == 0;
    if (!sweep && !link->errand) continue;
    const std::size_t keep = link->errand ? 0 : 32 << 10;
    for (Buffer* queue : {&link->control, &link->bulk, &link->sliced}) queue->trim(keep);
    link->express.trim(keep / 8);
    link->small.trim(2 * keep);
    for (RecordStream* stream : {&link->in, &link->slices}) stream->trim(keep);
  }
}

Links::Load Links::choose_load(Link& link) const {
  if (!link.can_send()) return {};
  // Each kind gets a segment into every frame that has room for any, so that none starves another.
  const auto after = [](std::size_t room, std::size_t used) {
    return room == 0 ? 0 : room - std::min(used, room - 1);
  };
  const std::size_t half = context_.plan.comforts.half_frame_bytes;
  const std::size_t limit = link.window.limit();
  std::size_t express =
      whole_records(link.express.unsent(), std::min(link.window.express_room(), half) / 2 + 1);
  // Express segments alone can keep the others' part of the window full, so those then get a share.
  const bool are_shut_out =
      link.window.room() == 0 && express != 0 && link.small.size() + link.bulk.size() != 0;
  const bool is_their_turn =
      are_shut_out && link.turns.next([](std::size_t) { return true; }) == Link::kOthers;
  const std::size_t room = is_their_turn ? 1 : after(link.window.room(), express);
  if (link.sliced.empty()) {
    const std::size_t small =
        whole_records(link.small.unsent(), std::min(room, after(half, express)));
    const std::size_t bulk_frame =
        std::min(std::clamp(link.window.express_room() / 8, kLeastBulkFrame, kMostBulkFrame), half);
    const std::size_t bulk =
        whole_records(link.bulk.bytes(), std::min(after(room, small), bulk_frame));
    if (are_shut_out) link.turns.charge(Link::kExpress, express);
    if (is_their_turn) link.turns.charge(Link::kOthers, small + bulk);
    if (express + small + bulk <= limit) return {.express = express, .small = small, .bulk = bulk};
    // On a narrow link one segment can take seconds, and signs of life must not wait that long.
    const auto slice = [&](SegmentQueue& queue, std::size_t count) {
      link.sliced.append(queue.unsent().first(count));
      queue.note_sent(count, link.health.sent() + link.sliced.size(),
                      context_.tuning.network.routes.kept_bytes);
    };
    slice(link.express, std::exchange(express, 0));
    slice(link.small, small);
    link.sliced.append(link.bulk.bytes().first(bulk));
    link.bulk.drop_front(bulk);
  }
  if (express > limit / 2) express = 0;
  return {.express = express,
          .sliced = std::min({link.sliced.size(), after(link.window.express_room(), express),
                              limit - express, kLargestRecord})};
}

std::size_t Links::send_frame(Link& link) {
  if (link.stage == Link::Stage::closed) {
    link.due = kEndOfTime;
    return 0;
  }
  link.kernel_full = context_.host.unsent(link.id) > kMaxUnsent;
  if (link.kernel_full) {
    link.health.note_blocked(context_.now);
    return 0;
  }
  if (link.stage == Link::Stage::open && !link.errand) listener_.on_frame(link);

  const Load load = choose_load(link);
  put_record(preface_, Record::frame, [&] {
    preface_.fixed(context_.now);
    preface_.varint(static_cast<std::uint64_t>(unproven_time(*context_.view.header)));
    preface_.fixed(link.clock.bound());
    preface_.fixed(context_.clock_shift);
    preface_.varint(link.bytes_read);
    preface_.varint(context_.policy.has_spare_cpu ? 0 : context_.policy.cycle / kMicrosecond);
    preface_.fixed(link.clock.is_known() ? context_.now + link.echo_shift : 0);
    preface_.byte(link.window.presses(load.total()) ? 1 : 0);
    preface_.varint(
        std::min<std::uint64_t>(link.health.deaf_for(context_.now) / kMillisecond, 60'000));
  });
  // Ahead of all that could tell of an id's next owner.
  if (const std::uint64_t rested = context_.view.header->record.live().rested;
      link.stage == Link::Stage::open && std::exchange(link.told_rested, rested) < rested)
    put_record(preface_, Record::rested, [&] { preface_.varint(rested); });
  if (load.sliced != 0) {
    put_record(link.control, Record::slice,
               [&] { link.control.append(link.sliced.bytes().first(load.sliced)); });
    link.sliced.drop_front(load.sliced);
  }
  const std::size_t size =
      preface_.size() + link.control.size() + load.express + load.small + load.bulk;
  link.health.note_sent(size, load.total() != 0, context_.now);
  link.window.note_in_flight(link.health.unread(), link.health.awaits_answer());
  write(link, preface_, preface_.size());
  write(link, link.control, link.control.size());
  const auto write_kept = [&](SegmentQueue& queue, std::size_t count) {
    write(link, queue.unsent().first(count));
    queue.note_sent(count, link.health.sent(), context_.tuning.network.routes.kept_bytes);
  };
  write_kept(link.express, load.express);
  write_kept(link.small, load.small);
  write(link, link.bulk, load.bulk);
  context_.host.flush(link.id);

  ++context_.metrics.frames_sent;
  link.sent_at = context_.now;
  link.queued() == 0 ? link.health.note_drained() : link.health.note_blocked(context_.now);
  link.due = link.queued() == 0 || !link.can_send() ? kEndOfTime : context_.now;
  return size;
}

}  // namespace hearsay
