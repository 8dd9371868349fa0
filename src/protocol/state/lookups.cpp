#include "protocol/state/lookups.hpp"

#include "protocol/state/state_wire.hpp"

namespace hearsay {
namespace {

// Questions from all machines that wait for room in their sessions. Later ones are asked again.
constexpr std::size_t kMostOwed = 8192;
// The machines that a search with no claims to go by asks at a time.
constexpr std::size_t kSweepWidth = 16;

}  // namespace

// A machine that this agent has only just begun to listen for may have no route yet.
bool Lookups::can_ask(MachineId machine) const {
  return machine == context_.self ||
         (placement_.is_present(machine) &&
          (routes_.hops(machine) != 0 || context_.now - context_.awake_since < kHeardWithin));
}

bool Lookups::awaits_route(const Search& search) const {
  const MachineId home = placement_.home_of(search.subject);
  return placement_.is_present(home) && !can_ask(home) &&
         context_.now - search.began_at < tuning_.route_patience;
}

const Keeping* Lookups::best_claim(const Search& search, bool in_reach) const {
  for (const Keeping& copy : tables_.copies(search.subject)) {
    if ((search.incarnation == 0 || copy.stamp.incarnation == search.incarnation) &&
        can_ask(static_cast<MachineId>(copy.keeper)) == in_reach) {
      return &copy;
    }
  }
  return nullptr;
}

void Lookups::begin(std::uint64_t number, WorkerId subject, Incarnation incarnation,
                    std::size_t most_bytes) {
  if (subject >= context_.columns) return user_.on_found(number, {});
  advance(searches_.emplace(number, Search{subject, incarnation, most_bytes, context_.now}).first);
}

// Where to put a version that has been found. Null if it is not wanted.
std::byte* Lookups::make_room(Search& search, MachineId source, Stamp stamp, std::size_t length) {
  if (stamp <= search.reply.stamp) return nullptr;
  search.reply = {.stamp = stamp, .source = source, .length = static_cast<std::uint32_t>(length)};
  search.bytes.resize(length <= search.most_bytes ? length : 0);
  return search.bytes.empty() ? nullptr : search.bytes.data();
}

void Lookups::ask(Searches::value_type& entry, MachineId machine, Stamp above) {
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
bool Lookups::sweep(Searches::value_type& entry) {
  Search& search = entry.second;
  const auto& machines = context_.fleet.machines;
  const Placement::Machines ring = placement_.of(search.subject, [](MachineId) { return true; });
  for (; search.swept < machines.size(); search.swept += kSweepWidth) {
    bool asked = false;
    for (const MachineEntry& machine : std::span(machines).subspan(
             search.swept, std::min(kSweepWidth, machines.size() - search.swept))) {
      if (machine.retired || !can_ask(machine.id) ||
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
bool Lookups::ask_further(Searches::value_type& entry) {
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
    if (!is_open(machine) || !is_new) return;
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

void Lookups::advance(Searches::iterator entry) {
  Search& search = entry->second;
  const auto is_awaited = [](const Inquiry& inquiry) { return inquiry.asked_at != 0; };
  for (;;) {
    if (std::ranges::any_of(search.inquiries, is_awaited)) return;
    if (ask_further(*entry)) continue;
    if (awaits_route(search)) return;
    break;
  }
  auto ended = searches_.extract(entry);
  finish(ended.key(), ended.mapped());
}

void Lookups::finish(std::uint64_t number, Search& search) {
  Found& found = search.reply;
  const Keeping* beyond = best_claim(search, false);
  if (beyond != nullptr && beyond->stamp > found.stamp) found.newer = beyond->stamp;
  if (found.stamp.known()) {
    found.copies.push(found.source);
    for (const Keeping& copy : tables_.copies(search.subject)) {
      const auto machine = static_cast<MachineId>(copy.keeper);
      if (copy.stamp == found.stamp && machine != found.source && can_ask(machine))
        found.copies.push(machine);
    }
  } else {
    const Placement::Machines all = placement_.of(search.subject, [](MachineId) { return true; });
    const auto asked = std::ranges::count_if(all.span(), [&](MachineId machine) {
      return std::ranges::count(search.inquiries, machine, &Inquiry::machine) != 0;
    });
    found.out_of_reach = found.newer.known() || std::cmp_less_equal(2 * asked, all.count);
  }
  found.bytes = search.bytes;
  user_.on_found(number, found);
}

// Forgets the questions that will get no answer. They are asked again if they can be.
void Lookups::tick() {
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

void Lookups::on_reset(MachineId machine) {
  if (machine >= peers_.size()) return;
  owed_ -= peers_[machine].owed.size();
  peers_[machine] = {};
  for (auto& [number, search] : searches_) {
    std::erase_if(search.inquiries, [&](const Inquiry& inquiry) {
      return inquiry.machine == machine && inquiry.asked_at != 0;
    });
  }
}

bool Lookups::fill(Session& session) {
  if (session.peer >= peers_.size()) return false;
  Peer& peer = peers_[session.peer];
  while (!peer.asking.empty() && session.has_room(session.small())) {
    Buffer& out = session.small().out;
    put_record(out, Record::state_questions, [&] {
      for (std::size_t count = 0; count < kDeskPlaces && !peer.asking.empty(); ++count) {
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

void Lookups::on_questions(Session& session, Reader& in) {
  while (!in.empty()) {
    const Question question{in.varint(), take_worker(in), in.varint(), take_stamp(in)};
    if (!in.ok() || owed_ == kMostOwed) continue;
    entry_for(peers_, session.peer).owed.push_back(question);
    ++owed_;
  }
  sessions_.wake(session.peer, context_.now);
}

void Lookups::on_answer(MachineId machine, Reader& in) {
  const auto entry = searches_.find(in.varint());
  const auto [stamp, bytes] = WholeVersion::take(in, context_.plan.geometry.state);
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
