#include "sim/checks/lives.hpp"

#include "protocol/epochs/floors.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::sim {

Lives::Lives(Timeline& timeline, Tally& tally, std::vector<WorkerId> ids)
    : timeline_(timeline),
      tally_(tally),
      ids_(std::move(ids)),
      lives_(ids_.back() + 1),
      ranked_(lives_.size()),
      best_rows_(lives_.size(), PlainRow(lives_.size())),
      learnings_(lives_.size()),
      hearings_(lives_.size()) {}

Lifetime* Lives::find(WorkerId worker, Incarnation incarnation) const {
  if (worker >= lives_.size()) return nullptr;
  const auto& lives = lives_[worker];
  const auto found =
      std::ranges::find(lives.rbegin(), lives.rend(), incarnation, &Lifetime::incarnation);
  return found == lives.rend() ? nullptr : *found;
}

const Lifetime* Lives::current(WorkerId worker) const {
  const auto& lives = of(worker);
  const auto open = std::find_if(lives.rbegin(), lives.rend(),
                                 [](const Lifetime* life) { return life->endpoint != nullptr; });
  if (open != lives.rend()) return *open;
  return lives.empty() ? nullptr : lives.back();
}

void Lives::notice_permits(Computer& computer) {
  const std::optional<View> view = computer.view();
  if (!view) return;
  for (std::size_t index = 0; index < view->header->residents.load(); ++index) {
    const Permit permit = view->header->permits[index].load();
    const auto file = computer.mailbox_files.find(permit.worker);
    if (permit.incarnation == 0 || file == computer.mailbox_files.end()) continue;
    Lifetime* known = find(permit.worker, permit.incarnation);
    if (known != nullptr && known->mailbox_file == file->second) {
      notice_save(*known);
      if (permit.phase != Phase::running) notice_backlog(*known);
    }
    if (known == nullptr) {
      // A version can be saved in the very step that starts a successor.
      for (Lifetime* earlier : of(file->first)) {
        if (earlier->mailbox_file == file->second) notice_save(*earlier);
      }
      begin(computer, permit);
    } else if (permit.phase == Phase::running &&
               (known->mailbox_file != file->second || known->request != permit.request)) {
      violate("reused", "{} was permitted a second time, on c{}", known->label(), computer.index());
    }
  }
}

void Lives::notice_save(Lifetime& life) {
  const Stamp saved = life.mailbox().header->state.copied.load();
  if (saved.incarnation == life.incarnation && std::exchange(life.saved, saved) != saved)
    note_news(life.worker, *life.computer);
}

// Its agent still sends what an incarnation has left behind, and its kept queue still accepts.
void Lives::notice_backlog(Lifetime& life) {
  const Mailbox mailbox = life.mailbox();
  const Ports ports = ports_of(mailbox);
  const std::size_t columns = life.computer->view()->column_count();
  for (const WorkerId q : ids_) {
    if (q >= columns) break;
    const std::optional<Track> accepted_on = note_traffic(life, ports, q);
    if (accepted_on && mailbox.row_cell(q) > kept_news_[q].stamp)
      kept_news_[q] = {mailbox.row_cell(q), timeline_.now() - time_on_way(life, q, *accepted_on)};
  }
}

// Of the last message that it has accepted from `q` on that track, which was just now.
Time Lives::time_on_way(const Lifetime& life, WorkerId q, Track track) {
  const std::map<Mark, Time>& left = departures_[{q, life.worker, track}];
  const auto run = left.lower_bound(life.accepted.at(q)[index_of(track)]);
  return run != left.end() ? timeline_.now() - run->second : 0;
}

void Lives::begin(Computer& computer, const Permit& permit) {
  Lifetime& life = storage_.emplace_back(Lifetime{
      .worker = permit.worker,
      .incarnation = permit.incarnation,
      .stay = permit.stay,
      .request = permit.request,
      .queue = permit.binding,
      .computer = &computer,
      .mailbox_file = computer.mailbox_files.at(permit.worker),
      .geometry = computer.view()->header->geometry,
      .row = PlainRow(lives_.size()),
      .accepted = std::vector<MarkByTrack>(lives_.size()),
      .released = std::vector<MarkByTrack>(lives_.size()),
      .permitted_at = timeline_.now(),
      .called_at = timeline_.now(),
  });
  timeline_.trace("c{} permits {}", computer.index(), life.label());
  ++tally_.incarnations;
  require_synced(computer, life);
  for (const Lifetime* earlier : of(life.worker)) {
    if (earlier->incarnation > life.incarnation && !outranked(computer, *earlier)) {
      violate("reused", "{} started after {}", life.label(), earlier->label());
    }
  }
  lives_[life.worker].push_back(&life);
  ranked_[life.worker].push_back(&life);
  std::ranges::sort(ranked_[life.worker], {}, &Lifetime::incarnation);
  residents_[computer.index()].push_back(&life);
}

std::uint64_t Lives::synced_era(const Computer& computer) {
  Floors synced;
  return synced.load(computer.disk.backups().back().incarnations.bytes(), computer.fleet)
             ? synced.of(computer.machine()).era
             : 0;
}

void Lives::note_folder_going(const Computer& computer) {
  std::uint64_t& era = eras_moved_aside_[{computer.index(), computer.boot_id}];
  era = std::max(era, synced_era(computer));
}

void Lives::require_synced(const Computer& computer, const Lifetime& life) const {
  const auto aside = eras_moved_aside_.find({computer.index(), computer.boot_id});
  if (synced_era(computer) < era_of(life.incarnation) &&
      (aside == eras_moved_aside_.end() || aside->second < era_of(life.incarnation))) {
    violate("unsynced", "{} was permitted before a synced record covered it", life.label());
  }
}

void Lives::drop_ended_permits(const Computer& computer) {
  const std::optional<View> view = computer.view();
  std::erase_if(residents_[computer.index()], [&](Lifetime* life) {
    const auto file = computer.mailbox_files.find(life->worker);
    if (!view || file == computer.mailbox_files.end() || file->second != life->mailbox_file) {
      return true;
    }
    const Permit permit = view->permit(life->worker)->load();
    if (permit.incarnation == life->incarnation && permit.phase == Phase::running) return false;
    life->is_forgotten = computer.in_force().worker(life->worker) == nullptr &&
                         view->header->record.load().entry > kLineageSpan;
    return true;
  });
}

void Lives::note_news(WorkerId q, const Computer& where) {
  Hearing& hearing = hearings_[q];
  const Time now = hearing.last_spread_at = timeline_.now();
  if (!hearing.recent.empty() && now - hearing.recent.back().at < 10 * kMillisecond) return;
  hearing.recent.push_back({now, &where});
  while (now - hearing.recent.front().at > kSecond) hearing.recent.pop_front();
}

Lives::Ports Lives::ports_of(const Mailbox& mailbox) {
  Ports ports;
  for (const Track track : std::span(kTracks).first(mailbox.tracks_in_use()))
    ports.push_back(mailbox.on(track));
  return ports;
}

// Returns a track on which it has accepted a message from `q` since the last call.
std::optional<Track> Lives::note_traffic(Lifetime& life, const Ports& ports, WorkerId q) {
  std::optional<Track> accepted_on;
  if (q == life.worker) return accepted_on;
  for (const Mailbox& port : ports) {
    const Contact contact = port.contact(q);
    if (note_acceptance(life, port.track, q, contact.accepted.load().mark))
      accepted_on = port.track;
    note_flights(life, port.track, q, contact.send.load());
  }
  return accepted_on;
}

void Lives::note_flights(Lifetime& life, Track track, WorkerId q, const SendState& sent) {
  const Ends ends{life.worker, q, track};
  const Time now = timeline_.now();
  if (std::exchange(life.released[q][index_of(track)], sent.accepted) != sent.accepted)
    releases_[ends].try_emplace(sent.accepted, now);
  if (sent.left <= sent.accepted) return;
  Hearing& hearing = hearings_[life.worker];
  if (now - std::exchange(hearing.in_flight_at, now) > kLongestLull) hearing.flights_began_at = now;
  departures_[ends].try_emplace(sent.left, now);
}

std::optional<Flight> Lives::flight_of(const MessageId& id) {
  const std::map<Mark, Time>& left = departures_[ends_of(id)];
  const std::map<Mark, Time>& released = releases_[ends_of(id)];
  const auto began = left.lower_bound({id.incarnation, id.number});
  const auto ended = released.lower_bound({id.incarnation, id.number});
  if (began == left.end() || ended == released.end()) return std::nullopt;
  return Flight{began->second, ended->second};
}

bool Lives::note_acceptance(Lifetime& life, Track track, WorkerId q, Mark accepted) {
  if (accepted == Mark{}) return false;
  if (std::exchange(life.accepted[q][index_of(track)], accepted) == accepted) return false;
  hearings_[q].last_spread_at = timeline_.now();
  return life.permitted_at != timeline_.now();
}

// A row lives in the mailbox, so an incarnation has one for as long as its permit is in force,
// whatever its process is doing.
void Lives::refresh(Lifetime& life) {
  const Mailbox mailbox = life.mailbox();
  const Ports ports = ports_of(mailbox);
  PlainRow& best = best_rows_[life.worker];
  if (const std::optional<View> view = life.computer->view())
    longest_interval_ = std::max(longest_interval_, view->header->event_resolution.load());
  if (life.endpoint != nullptr) life.row[life.worker] = life.endpoint->knows(life.worker);
  for (const WorkerId q : ids_) {
    if (!life.has_column(q)) break;
    const std::optional<Track> accepted_on = note_traffic(life, ports, q);
    Stamp stamp = life.row[q];
    if (life.endpoint != nullptr) {
      stamp = life.endpoint->knows(q);
    } else if (q != life.worker || life.opened_at == kEndOfTime) {
      stamp = std::max({stamp, mailbox.row_cell(q), mailbox.learnt(q).load()});
    }
    best[q] = std::max(best[q], stamp);
    if (stamp == life.row[q]) continue;
    if (stamp < life.row[q]) {
      violate("fell", "{} knew w{} at {}, and now at {}", life.label(), q, life.row[q], stamp);
    }
    require_reached(q, stamp, "a worker's own row");
    life.row[q] = stamp;
    if (q == life.worker) continue;
    hearings_[q].last_spread_at = timeline_.now();
    // Its agent dates an event by its worker's first message with it, even if that is overtaken.
    if (Learning& last = learnings_[q];
        stamp == last.stamp && accepted_on && !last.on_its_way && last.heard_after == kEndOfTime)
      last.heard_after = timeline_.now() - time_on_way(life, q, *accepted_on);
    if (stamp <= learnings_[q].stamp) continue;
    learnings_[q] = {stamp, timeline_.now(), &life};
    if (accepted_on) {
      note_news(q, *life.computer);
      learnings_[q].on_its_way = time_on_way(life, q, *accepted_on);
    } else if (const KeptNews& kept = kept_news_[q]; stamp <= kept.stamp) {
      // A kept queue counts as its worker, so the event was heard when that took it.
      learnings_[q].heard_after = kept.left_at;
    }
  }
}

Lifetime& Lives::opened(const Endpoint& endpoint) {
  Lifetime* life = find(endpoint.id(), endpoint.incarnation());
  if (life == nullptr || life->opened_at != kEndOfTime) {
    violate("reused", "w{} opened as {:x}, which is not new", endpoint.id(),
            endpoint.incarnation());
  }
  life->endpoint = &endpoint;
  if (timeline_.now() - life->called_at >= kLongPause) life->resumed_at = timeline_.now();
  life->opened_at = life->called_at = life->lively_since = timeline_.now();
  refresh(*life);
  timeline_.trace("{} opens", life->label());
  return *life;
}

void Lives::ended(Lifetime& life, bool closed) {
  timeline_.trace("{} {}", life.label(), closed ? "has closed" : "dies");
  life.endpoint = nullptr;
  life.closed = closed;
  life.ended_at = timeline_.now();
  life.stopped_receiving_at = std::min(life.stopped_receiving_at, life.ended_at);
  life.stopped_reading_at = std::min(life.stopped_reading_at, life.ended_at);
  life.lively_since = kEndOfTime;
}

void Lives::require_reached(WorkerId q, Stamp stamp, std::string_view where) const {
  if (stamp == Stamp{}) return;
  const Lifetime* subject = find(q, stamp.incarnation);
  if (subject == nullptr || stamp.event == 0 || stamp > subject->stamp()) {
    violate("overstated", "{} has w{} at {}, but it reached {}", where, q, stamp,
            subject == nullptr ? Stamp{} : subject->stamp());
  }
}

const Lifetime& Lives::require_knew(WorkerId p, Incarnation incarnation, WorkerId q, Stamp stamp,
                                    std::string_view where) const {
  require_reached(q, stamp, where);
  const Lifetime* knower = find(p, incarnation);
  // One that has been moved can hear of its own successor before it is stopped.
  if (knower == nullptr ||
      stamp > (p == q ? std::max(knower->row[q], knower->mailbox().row_cell(q)) : knower->row[q])) {
    violate("overstated", "{} says that w{}/{:x} knew w{} at {}, but it knew {}", where, p,
            incarnation, q, stamp, knower == nullptr ? Stamp{} : knower->row[q]);
  }
  return *knower;
}

}  // namespace hearsay::sim
