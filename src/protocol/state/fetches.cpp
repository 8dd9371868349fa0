#include "protocol/state/fetches.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {
namespace {

// Questions from all machines that wait for room in their sessions. Later ones are asked again.
constexpr std::size_t kMostOwed = 8192;
// The machines that a search with no claims to go by asks at a time.
constexpr std::size_t kSweepWidth = 16;

}  // namespace

Result<> Fetches::open() {
  const StateGeometry& geometry = context_.plan.geometry.state;
  const Result<std::byte*> memory = context_.host.map_state(geometry.desks_bytes());
  if (!memory) return tl::unexpected(memory.error());
  desks_ = {*memory, geometry};
  return {};
}

void Fetches::follow_plan() {
  const std::size_t count = context_.plan.keeps_state ? desks_.geometry.desks : 1;
  if (count == counters_.size()) return;
  const std::span further(reinterpret_cast<std::byte*>(&desks_.desk(1)),
                          desks_.base + desks_.geometry.desks_bytes());
  if (count > 1 && !context_.host.allocate(further)) return;
  desks_.header().open_desks.store(static_cast<std::uint32_t>(count));
  if (count == 1) {
    desks_.header().closings.fetch_add(1);
    context_.host.release(further);
  }
  std::erase_if(searches_, [&](const auto& entry) { return entry.second.desk >= count; });
  counters_.resize(count);
  for (std::size_t index = 0; index < count; ++index) desks_.header().posted.mark(index);
}

// A machine that this agent has only just begun to listen for may have no route yet.
bool Fetches::can_ask(MachineId machine) const {
  return machine == context_.self ||
         (placement_.is_present(machine) &&
          (routes_.hops(machine) != 0 || context_.now - context_.awake_since < kHeardWithin));
}

bool Fetches::awaits_route(const Search& search) const {
  const MachineId home = placement_.home_of(search.subject);
  return placement_.is_present(home) && !can_ask(home) &&
         context_.now - search.began_at < tuning_.route_patience;
}

const Keeping* Fetches::best_claim(const Search& search, bool in_reach) const {
  for (const Keeping& copy : tables_.copies(search.subject)) {
    if ((search.incarnation == 0 || copy.stamp.incarnation == search.incarnation) &&
        can_ask(static_cast<MachineId>(copy.keeper)) == in_reach) {
      return &copy;
    }
  }
  return nullptr;
}

void Fetches::take_batch(std::size_t index) {
  const Desk& desk = desks_.desk(index);
  const std::uint64_t ticket = desk.ticket.load(std::memory_order_acquire);
  const Batch batch = desk.batch;
  std::atomic_thread_fence(std::memory_order_acquire);
  Counter& counter = counters_[index];
  if (ticket % 2 != 0 || ticket == counter.ticket || desk.ticket.load() != ticket) return;
  std::erase_if(searches_, [&](const auto& entry) { return entry.second.desk == index; });
  counter = {ticket, 0};

  const std::size_t area = desks_.geometry.area_bytes();
  const std::size_t count = std::min<std::size_t>(batch.count, kBatchSubjects);
  // The last agent may have answered some.
  const auto is_answered = [&](std::size_t place) { return desk.answered[place].load() == ticket; };
  for (std::size_t place = 0; place < count; ++place) {
    const Reply reply = desk.replies[place];
    if (is_answered(place))
      counter.used = std::clamp(std::size_t{reply.offset} + reply.length, counter.used, area);
  }
  std::size_t expected = counter.used;
  for (std::size_t place = 0; place < count; ++place) {
    if (is_answered(place)) continue;
    Search search{index, place, ticket, batch.subjects[place], batch.incarnation, {}, {}};
    search.began_at = context_.now;
    if (search.subject >= context_.columns) {
      finish(search);
      continue;
    }
    const Keeping* claim = best_claim(search, true);
    const std::size_t length = claim != nullptr ? std::min<std::size_t>(claim->detail, area) : 0;
    // Bytes that will not fit are not worth their way here.
    if (expected + length > area) search.reply.kind = Reply::Kind::no_room;
    if (search.reply.kind != Reply::Kind::no_room) expected += length;
    advance(searches_.emplace(next_number_++, std::move(search)).first);
  }
}

void Fetches::poll() {
  desks_.header().posted.drain([&](std::size_t index) {
    if (index < counters_.size()) take_batch(index);
  });
}

void Fetches::wake_clients() {
  if (!std::exchange(has_replied_, false)) return;
  desks_.header().futex.fetch_add(1);
  context_.host.wake_desks();
}

// Where to put a version that has been found. Null if it is not wanted, or does not fit.
std::byte* Fetches::make_room(Search& search, MachineId source, Stamp stamp, std::size_t length) {
  Reply& reply = search.reply;
  if (stamp <= reply.stamp || desks_.desk(search.desk).ticket.load() != search.ticket)
    return nullptr;
  std::size_t& used = counters_[search.desk].used;
  if (reply.offset + reply.length == used) used = reply.offset;
  if (used + length > desks_.geometry.area_bytes()) {
    reply = {.stamp = {}, .newer = {}, .kind = Reply::Kind::no_room};
    return nullptr;
  }
  reply.stamp = stamp;
  reply.source = source;
  reply.offset = static_cast<std::uint32_t>(std::exchange(used, used + length));
  reply.length = static_cast<std::uint32_t>(length);
  return desks_.area(search.desk).data() + reply.offset;
}

void Fetches::ask(Searches::value_type& entry, MachineId machine, Stamp above) {
  Search& search = entry.second;
  auto inquiry = std::ranges::find(search.inquiries, machine, &Inquiry::machine);
  if (inquiry == search.inquiries.end()) inquiry = search.inquiries.emplace(inquiry);
  *inquiry = {machine, above, machine == context_.self ? 0 : context_.now};
  if (machine != context_.self) {
    entry_for(peers_, machine)
        .asking.push_back({entry.first, search.subject, search.incarnation, above});
    return sessions_.wake(machine, context_.now);
  }
  inquiry->above = {};
  const Store::Version* version = store_.find(search.subject, search.incarnation);
  if (version == nullptr) return;
  if (std::byte* place = make_room(search, machine, version->stamp, version->length))
    store_.read(*version, place);
}

// A machine with no room for state has no table of copies, and the ring does not say where they are
// once machines have lost their room. So it asks them all. Returns whether it asked anyone.
bool Fetches::sweep(Searches::value_type& entry) {
  Search& search = entry.second;
  const auto& machines = context_.fleet.machines;
  const Placement::Machines ring = placement_.of(search.subject, [](MachineId) { return true; });
  for (; search.swept < machines.size(); search.swept += kSweepWidth) {
    bool asked = false;
    for (const MachineEntry& machine : std::span(machines).subspan(
             search.swept, std::min(kSweepWidth, machines.size() - search.swept))) {
      if (machine.retired || !can_ask(machine.id) || search.reply.kind == Reply::Kind::no_room ||
          std::ranges::count(search.inquiries, machine.id, &Inquiry::machine) != 0) {
        continue;
      }
      ask(entry, machine.id, search.reply.stamp);
      asked = true;
    }
    if (asked) return true;
    std::erase_if(search.inquiries, [&](const Inquiry& inquiry) {
      return inquiry.machine != placement_.home_of(search.subject) &&
             std::ranges::count(ring.span(), inquiry.machine) == 0;
    });
  }
  return false;
}

// Returns whether it asked anyone. Call it only when no answer is awaited.
bool Fetches::ask_further(Searches::value_type& entry) {
  const Search& search = entry.second;
  const Stamp found = search.reply.stamp;
  // A machine that was asked only for something newer may still have what is wanted now.
  const auto is_open = [&](MachineId machine) {
    const auto inquiry = std::ranges::find(search.inquiries, machine, &Inquiry::machine);
    return can_ask(machine) && (inquiry == search.inquiries.end() || inquiry->above > found);
  };
  const MachineId home = placement_.home_of(search.subject);
  if (is_open(home)) {
    ask(entry, home, found);
    return true;
  }
  const Keeping* best = best_claim(search, true);
  if (!context_.plan.keeps_state) {
    const bool is_newest = found.known() && search.reply.source == home &&
                           found.incarnation == placement_.incarnation_of(search.subject);
    return !is_newest && sweep(entry);
  }
  if (found.known() && search.reply.source == home && (best == nullptr || best->stamp <= found))
    return false;

  Stamp above = found;
  bool asked = false;
  const auto consider = [&](MachineId machine, Stamp claimed) {
    const bool is_new =
        std::ranges::count(search.inquiries, machine, &Inquiry::machine) == 0 || !asked;
    if (!is_open(machine) || !is_new || search.reply.kind == Reply::Kind::no_room) return;
    ask(entry, machine, above);
    above = std::max(above, claimed);
    asked = true;
  };
  for (const Keeping& copy : tables_.copies(search.subject)) {
    if (search.incarnation == 0 || copy.stamp.incarnation == search.incarnation)
      consider(static_cast<MachineId>(copy.keeper), copy.stamp);
  }
  const Placement::Machines machines =
      placement_.of(search.subject, [&](MachineId machine) { return can_ask(machine); });
  for (const MachineId machine : machines.span()) consider(machine, {});
  return asked;
}

void Fetches::advance(Searches::iterator entry) {
  Search& search = entry->second;
  const auto is_awaited = [](const Inquiry& inquiry) { return inquiry.asked_at != 0; };
  while (search.reply.kind != Reply::Kind::no_room &&
         desks_.desk(search.desk).ticket.load() == search.ticket) {
    if (std::ranges::any_of(search.inquiries, is_awaited)) return;
    if (ask_further(*entry)) continue;
    if (awaits_route(search)) return;
    break;
  }
  finish(search);
  searches_.erase(entry);
}

void Fetches::finish(Search& search) {
  Reply& reply = search.reply;
  if (reply.kind == Reply::Kind::answered && search.subject < context_.columns) {
    const Keeping* beyond = best_claim(search, false);
    if (beyond != nullptr && beyond->stamp > reply.stamp) reply.newer = beyond->stamp;
    const auto others = std::ranges::count_if(tables_.copies(search.subject), [&](const auto& one) {
      return one.stamp == reply.stamp && one.keeper != reply.source &&
             can_ask(static_cast<MachineId>(one.keeper));
    });
    if (reply.stamp.known()) {
      reply.copies = static_cast<std::uint8_t>(1 + others);
    } else {
      const Placement::Machines all = placement_.of(search.subject, [](MachineId) { return true; });
      const auto asked = std::ranges::count_if(all.span(), [&](MachineId machine) {
        return std::ranges::count(search.inquiries, machine, &Inquiry::machine) != 0;
      });
      if (reply.newer.known() || std::cmp_less_equal(2 * asked, all.count))
        reply.kind = Reply::Kind::out_of_reach;
    }
  }
  Desk& desk = desks_.desk(search.desk);
  if (desk.ticket.load() != search.ticket) return;
  desk.replies[search.place] = reply;
  desk.answered[search.place].store(search.ticket, std::memory_order_release);
  context_.metrics.states_fetched += reply.stamp.known() ? 1 : 0;
  has_replied_ = true;
}

// Forgets the questions that will get no answer. They are asked again if they can be.
void Fetches::tick() {
  for (auto next = searches_.begin(); next != searches_.end();) {
    const auto entry = next++;
    std::erase_if(entry->second.inquiries, [&](const Inquiry& inquiry) {
      return inquiry.asked_at != 0 &&
             (!can_ask(inquiry.machine) || context_.now - inquiry.asked_at >= tuning_.resend_after);
    });
    advance(entry);
  }
  for (Peer& peer : peers_) {
    std::erase_if(peer.asking,
                  [&](const Question& one) { return !searches_.contains(one.number); });
  }
}

void Fetches::on_reset(MachineId machine) {
  if (machine >= peers_.size()) return;
  owed_ -= peers_[machine].owed.size();
  peers_[machine] = {};
  for (auto& [number, search] : searches_) {
    std::erase_if(search.inquiries, [&](const Inquiry& inquiry) {
      return inquiry.machine == machine && inquiry.asked_at != 0;
    });
  }
}

bool Fetches::fill(Session& session) {
  if (session.peer >= peers_.size()) return false;
  Peer& peer = peers_[session.peer];
  while (!peer.asking.empty() && session.has_room(session.small())) {
    Buffer& out = session.small().out;
    put_record(out, Record::state_questions, [&] {
      for (std::size_t count = 0; count < kBatchSubjects && !peer.asking.empty(); ++count) {
        const Question& question = peer.asking.back();
        out.varint(question.number);
        out.varint(question.subject);
        out.varint(question.incarnation);
        put_stamp(out, question.above);
        peer.asking.pop_back();
      }
    });
    session.small().expedite();
  }
  owed_ -= std::erase_if(peer.owed, [&](const Question& question) {
    const Store::Version* version = store_.find(question.subject, question.incarnation);
    if (version != nullptr && version->stamp <= question.above) version = nullptr;
    Lane& lane = version != nullptr && version->length > tuning_.largest_small_reply
                     ? session.bulk()
                     : session.small();
    if (!session.has_room(lane)) return false;
    put_record(lane.out, Record::state_answer, [&] {
      lane.out.varint(question.number);
      version != nullptr ? put_version(lane.out, store_, *version) : put_stamp(lane.out, {});
    });
    lane.expedite();
    return true;
  });
  if (!peer.asking.empty() || !peer.owed.empty()) return true;
  // A burst from each machine in turn must not leave its memory behind.
  if (peer.asking.capacity() + peer.owed.capacity() > 16) peer = {};
  return false;
}

void Fetches::on_questions(Session& session, Reader& in) {
  while (!in.empty()) {
    const Question question{in.varint(), take_worker(in), in.varint(), take_stamp(in)};
    if (!in.ok() || owed_ == kMostOwed) continue;
    entry_for(peers_, session.peer).owed.push_back(question);
    ++owed_;
  }
  sessions_.wake(session.peer, context_.now);
}

void Fetches::on_answer(MachineId machine, Reader& in) {
  const auto entry = searches_.find(in.varint());
  const auto [stamp, bytes] = WholeVersion::take(in, desks_.geometry);
  if (!in.ok() || entry == searches_.end()) return;
  Search& search = entry->second;
  if (search.incarnation != 0 && stamp.known() && stamp.incarnation != search.incarnation)
    return in.fail();
  auto inquiry = std::ranges::find(search.inquiries, machine, &Inquiry::machine);
  if (inquiry != search.inquiries.end()) inquiry->asked_at = 0;
  if (std::byte* place = make_room(search, machine, stamp, bytes.size())) copy_bytes(bytes, place);
  advance(entry);
}

}  // namespace hearsay
