#include "protocol/holders/clerk.hpp"

namespace hearsay {
namespace {

// News waits this long for each machine of the fleet, since a subscriber may hear from all of them.
constexpr Time kNewsWaitPerMachine = 20 * kMicrosecond;
// If every machine asks about all, a clerk has as many as there are workers. One with more than its
// share of subjects has more.
constexpr std::size_t kMostExtraItems = 32768;

Time heartbeat_for(const Context& context, const Wish& wish) {
  const Time affordable = std::ssize(context.fleet.machines) * 2 * kMillisecond;
  return wish.is_keen ? std::clamp(affordable, 6 * kTick, kStandingsEvery) : kStandingsEvery;
}

}  // namespace

Clerk::Clerk(Context& context, const Roster& roster, const Residents& residents, Sessions& sessions,
             Tables& tables, Canvasses& canvasses, const Covers& covers)
    : context_(context),
      roster_(roster),
      residents_(residents),
      sessions_(sessions),
      tables_(tables),
      canvasses_(canvasses),
      covers_(covers) {
  tables.on_change = std::bind_front(&Clerk::note_change, this);
  canvasses.on_canvassed = std::bind_front(&Clerk::hurry, this);
  canvasses.on_heard = [this](WorkerId subject, Time at) {
    if (Resident* resident = residents_.find(subject)) resident->testimony.note_recalled(at);
  };
  canvasses.on_recalled = [this](WorkerId subject, Time asked_at) {
    if (Resident* resident = residents_.find(subject)) resident->testimony.end_recall(asked_at);
  };
  context.recall = [this](WorkerId subject) { to_recall_.insert(subject); };
}

void Clerk::take(MachineId machine, Wish wish) {
  if (wish.subject >= context_.columns) return;
  Subscriber& subscriber = subscribers_[machine];
  auto& items = subscriber.items;
  auto item = std::ranges::lower_bound(items, wish.subject, {},
                                       [](const Item& one) { return one.wish.subject; });
  if (item == items.end() || item->wish.subject != wish.subject) {
    if (!wish.is_wanted || items_ >= context_.columns + kMostExtraItems) return;
    item = items.emplace(item);
    ++items_;
    wish.wants_all = true;
  }
  if (wish.wants_all) {
    *item = {};
    subscriber.cover_version = 0;
    send_by(machine, subscriber, context_.now);
  }
  item->wish = wish;
  item->until = wish.is_wanted ? context_.now + Wish::kLasts : 0;
  if (wish.is_wanted) watched_[wish.subject].is_keen |= wish.is_keen;
}

void Clerk::review_wishes() {
  for (auto& [subject, watched] : watched_)
    watched.is_wanted = watched.is_keen = watched.wants_earlier = false;
  for (auto& [machine, subscriber] : subscribers_) {
    items_ -= std::erase_if(subscriber.items,
                            [&](const Item& item) { return context_.now >= item.until; });
    for (const Item& item : subscriber.items) {
      Watched& watched = watched_[item.wish.subject];
      watched.is_wanted = true;
      watched.is_keen |= item.wish.is_keen;
      watched.wants_earlier |= item.wish.wants_earlier;
    }
  }
  std::erase_if(subscribers_, [](const auto& one) { return one.second.items.empty(); });
  std::erase_if(watched_, [](const auto& one) { return !one.second.is_wanted; });
  for (const auto& resident : residents_) {
    const auto found = watched_.find(resident->id);
    resident->trail.is_watched = found != watched_.end();
    resident->trail.is_keen = found != watched_.end() && found->second.is_keen;
  }
}

void Clerk::send_by(MachineId machine, Subscriber& subscriber, Time time) {
  if (machine == context_.self || machine == kListeners || time >= subscriber.due) return;
  subscriber.due = time;
  sessions_.wake(machine, time);
}

void Clerk::hurry(WorkerId subject) {
  const std::size_t crowd = std::max(context_.fleet.machines.size(), 10 * subscribers_.size());
  const Time due =
      context_.now + context_.policy.claims.period(static_cast<Time>(crowd) * kNewsWaitPerMachine);
  // There is little more to tell of one that has stopped, and somebody is about to ask.
  const bool runs_here = residents_.find(subject) != nullptr &&
                         roster_.is_alive(subject, roster_.life(subject).incarnation);
  for (auto& [machine, subscriber] : subscribers_) {
    if (subscriber.due <= due) continue;
    const auto item = std::ranges::lower_bound(subscriber.items, subject, {},
                                               [](const Item& one) { return one.wish.subject; });
    if (item == subscriber.items.end() || item->wish.subject != subject) continue;
    const Time gap =
        context_.policy.claims.period(item->wish.is_keen || !runs_here ? kTick / 2 : 4 * kTick);
    send_by(machine, subscriber, std::max(due, subscriber.sent_at + gap));
  }
}

void Clerk::note_change(WorkerId subject, WorkerId worker, bool leads) {
  const auto found = watched_.find(subject);
  if (found == watched_.end()) return;
  Watched& watched = found->second;
  watched.changed[watched.version % Watched::kLogged] = static_cast<StoredWorker>(worker);
  watched.version += worker == Tables::kAnyChange ? Watched::kLogged + 1 : 1;
  // A busy subject's readers change all the time, and none of them is the last.
  const Resident* resident = residents_.find(subject);
  if (leads || resident == nullptr || resident->trail.is_nominated) hurry(subject);
}

bool Clerk::has_own_canvass(const Standings& standings) const {
  const Canvassed& canvass = standings.canvass;
  return canvass.clerk == context_.self && canvass.cover != 0 &&
         canvass.cover == covers_.name_of_latest(context_.self) &&
         context_.now < canvass.good_until;
}

void Clerk::put(Item& item, Buffer& out) {
  const WorkerId subject = item.wish.subject;
  if (Resident* resident = residents_.find(subject)) vouch(*resident);
  const Watched& watched = watched_[subject];
  const Standings& standings = tables_.load(subject);
  const bool is_proven_anew =
      has_own_canvass(standings) && standings.canvass.at != item.canvassed_at;
  tables_.extract_all(subject, extract_);
  extract_.canvass = standings.canvass;
  if (watched.version - item.version > Watched::kLogged ||
      (is_proven_anew && item.proven_version != watched.version)) {
    if (has_own_canvass(standings)) {
      extract_.kind = Extract::Kind::whole;
      item.proven_version = watched.version;
    }
  } else {
    if (is_proven_anew) extract_.kind = Extract::Kind::renewal;
    extract_.lasting = {};
    extract_.parts.resize(std::min<std::size_t>(extract_.parts.size(), 1));
    for (Extract::Part& part : extract_.parts) {
      for (Proof* proof : {&part.events, &part.sends}) proof->floor = proof->away_floor = 0;
      const auto is_unchanged = [&](const Holding& one) {
        for (std::uint32_t version = item.version; version != watched.version; ++version) {
          if (watched.changed[version % Watched::kLogged] == one.worker) return false;
        }
        return true;
      };
      part.holdings.erase(std::remove_if(part.holdings.begin(), part.holdings.end(), is_unchanged),
                          part.holdings.end());
    }
  }
  extract_.put(context_.now, out);
  item.version = watched.version;
  item.canvassed_at = standings.canvass.at;
  item.sent_at = context_.now;
}

void Clerk::answer_at_once(Reader& wishes, Buffer& out) {
  put_standings_head(context_, canvasses_.cover_version() != 0 ? &canvasses_.cover() : nullptr,
                     out);
  for (std::size_t left = Wish::kMostOfListener; left != 0 && !wishes.empty(); --left) {
    Item item{Wish::take(wishes)};
    if (!wishes.ok() || !item.wish.is_wanted || item.wish.subject >= context_.columns) continue;
    take(kListeners, item.wish);
    put(item, out);
  }
}

bool Clerk::fill(Session& session) {
  const auto found = subscribers_.find(session.peer);
  if (found == subscribers_.end() || found->second.due == kEndOfTime) return false;
  Subscriber& subscriber = found->second;
  const Time now = context_.now;
  // Each fill ends the session's wish for one.
  if (now < subscriber.due) {
    sessions_.wake(session.peer, subscriber.due);
    return false;
  }
  const auto is_due = [&](const Item& item) {
    const WorkerId subject = item.wish.subject;
    return now < item.until &&
           (now - item.sent_at >= heartbeat_for(context_, item.wish) / 2 ||
            item.version != watched_[subject].version ||
            item.canvassed_at != context_.view.stored_standings(subject).peek().head.canvass.at);
  };
  Buffer& out = session.small().out;
  auto next = std::ranges::find_if(subscriber.items, is_due);
  while (next != subscriber.items.end()) {
    if (!session.has_room(session.small())) return true;
    const std::size_t size = put_record(out, Record::standings, [&] {
      const bool has_cover = std::exchange(subscriber.cover_version, canvasses_.cover_version()) ==
                             canvasses_.cover_version();
      put_standings_head(context_, has_cover ? nullptr : &canvasses_.cover(), out);
      const std::size_t limit = out.size() + context_.tuning.answers.repair_page_bytes;
      for (; next != subscriber.items.end() && out.size() < limit;
           next = std::find_if(next + 1, subscriber.items.end(), is_due))
        put(*next, out);
    });
    context_.count_knowledge(&Metrics::bulletin_bytes, size * session.hops);
  }
  subscriber.due = kEndOfTime;
  subscriber.sent_at = now;
  return false;
}

void Clerk::on_reset(MachineId machine) {
  const auto found = subscribers_.find(machine);
  if (found == subscribers_.end()) return;
  for (Item& item : found->second.items) item = {.wish = item.wish, .until = item.until};
  found->second.cover_version = 0;
  found->second.due = kEndOfTime;
}

void Clerk::tick() {
  const Time now = context_.now;
  if (++ticks_ % 4 == 0) {
    review_wishes();
    for (const auto& resident : residents_) {
      const Trail& trail = resident->trail;
      trail.is_watched || trail.ended != 0 ? vouch(*resident) : take_step(*resident);
      // Subscribers wait for a ceiling from after an end.
      if (now - roster_.life(resident->id).last_end_at < 8 * kTick)
        note_change(resident->id, resident->id, true);
    }
  }
  // Word of an end leaves at once, and answers are in doubt until the ceiling has followed it.
  for (const Resident* resident : residents_.active()) {
    if (now - roster_.life(resident->id).last_end_at >= kTick) continue;
    note_change(resident->id, resident->id, true);
    for (auto& [machine, subscriber] : subscribers_) {
      if (subscriber.due != kEndOfTime) send_by(machine, subscriber, now);
    }
  }
  recall();
  plan_exact_canvass();
  if (ticks_ % 2 == 0) {
    plan_canvasses();
    for (auto& [machine, subscriber] : subscribers_) {
      if (std::ranges::any_of(subscriber.items, [&](const Item& one) {
            return now - one.sent_at >= heartbeat_for(context_, one.wish);
          }))
        send_by(machine, subscriber, now);
    }
  }
}

}  // namespace hearsay
