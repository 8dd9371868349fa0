#include "protocol/exchange.hpp"

#include "base/error.hpp"

namespace hearsay {

Exchange::Exchange(Context& context, Network& network)
    : residents(context),
      roster(context),
      matrix(context, roster),
      sessions(context, network.routes, network.relay, network.extra_links, *this),
      requests(context, sessions),
      subscriptions(context, network.links, network.routes),
      holders(context, roster, residents, sessions, clocks),
      repairs(context, requests, clocks),
      signs(context, network.link_states, residents, roster, clocks),
      health(context, residents, roster, repairs),
      piggyback(context, residents, matrix),
      row_answers(context, residents),
      pulls(context, roster, sessions, matrix, repairs, row_answers),
      state(context, network.routes, network.record, residents, roster, sessions, requests,
            repairs),
      gossip(context, network.links, subscriptions, roster, network.relay),
      for_messages(roster, clocks, holders, piggyback),
      messages(context, network, residents, sessions, requests, for_messages, for_messages),
      wait_meter(context, residents, network.routes, clocks),
      status(context, network, residents, roster),
      context_(context),
      network_(network) {
  gossip.carry(Topic::life, signs);
  gossip.carry(Topic::health, health);
  gossip.carry(Topic::keepers, state.bulletin_part());
  network.record_carrier.wake_session = [this](MachineId to) { sessions.wake(to, context_.now); };
}

Result<> Exchange::grow(std::size_t columns) {
  columns = std::max({blocks_for(columns) * kBlockCells, kBlockCells, context_.columns});
  if (columns > context_.plan.max_columns) {
    return fail(Errc::bad_config, "the fleet has outgrown this machine's memory bounds");
  }
  if (Result<> grown = residents.grow(columns); !grown) return grown;
  roster.grow();
  holders.grow();
  state.grow();
  matrix.grow();
  context_.on_columns_grown();
  context_.view.header->columns.store(columns, std::memory_order_release);
  return {};
}

bool Exchange::grow_for_peer(std::size_t columns) {
  context_.columns_wanted = std::max(context_.columns_wanted, columns);
  if (context_.now < grow_again_at_ && columns > held_back_from_) return false;
  const Result<> grown = grow(columns);
  if (grown) return true;
  grow_again_at_ = context_.now + kSecond;
  held_back_from_ = (columns - 1) / kBlockCells * kBlockCells;
  context_.warn("messages that tell of new workers cannot be taken, and will time out: " +
                grown.error().message());
  return false;
}

Result<> Exchange::follow_fleet(const FleetNews& news, bool has_new_plan) {
  if (Result<> followed = residents.follow_fleet(news, has_new_plan); !followed) return followed;
  // First, so that no asker sees a new member of which nothing is said.
  signs.follow_fleet(news);
  roster.follow_fleet(news);
  messages.follow_fleet(news);
  if (Result<> followed = news.is_all_new ? state.follow_fleet() : Result<>(); !followed)
    return followed;
  for (const WorkerEntry& entry : news.workers) {
    if (entry.retired) matrix.forget(entry.id);
  }
  for (const auto& resident : residents) {
    if (!resident->permit().hosted) messages.inbound.tell_all(*resident);
  }
  return {};
}

void Exchange::on_new_owner(WorkerId worker) { matrix.forget(worker); }

void Exchange::report_life(Resident& resident) {
  if (!resident.is_reported_here()) return;
  const auto look = [&] {
    using enum Testimony::Flight;
    Testimony::Flight flight = none;
    for (Port* port : resident.ports_in_use()) {
      for (const WorkerId receiver : port->outbox.listed()) {
        const Channel& channel = port->outbox.channel(receiver);
        if (receiver == resident.id || !channel.in_flight()) continue;
        const MachineId machine = channel.state.machine;
        if (roster.is_reachable(machine) || network_.routes.hops(machine) != 0) return may_arrive;
        flight = cut_off;
      }
    }
    return flight;
  };
  Life report = resident.life();
  resident.testimony.note_saved(resident.mailbox.header->state.copied.live());
  resident.testimony.complete(report, resident.mailbox.header->stamp.load(),
                              resident.permit().hosted, look);
  // It is about to be listed, or has been, so word of its return must not wait.
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  if (report.phase == Phase::running && !report.has_stalled(threshold) &&
      context_.view.life(resident.id).has_stalled(threshold)) {
    gossip.hurry();
  }
  roster.update(resident.id, report);
}

void Exchange::take_interests() {
  std::array<AskId, 1024> asked;
  for (const AskId id : std::span(asked).first(context_.host.take_asked_rows(asked))) {
    if (wait_survey_.take_ask(id)) continue;
    if (id >= kAsksOfAKind) {
      holders.note_ask(id);
      continue;
    }
    if (id < context_.columns) pulls.note_interest(id);
  }
}

void Exchange::follow_stays() {
  for (const auto& resident : residents) residents.follow_stay(*resident);
}

std::uint64_t Exchange::poll(bool look_for_deaths) {
  const bool has_any_moved =
      std::exchange(stays_version_, context_.stays.version()) != context_.stays.version();
  residents.rota.hear(context_.host.take_rings());
  if (has_any_moved) residents.rota.turn_to_all();
  if (look_for_deaths) residents.rota.begin_tick();
  // Each worker has written to these since the last turn.
  for (const Resident* resident : residents.active()) {
    prefetch_line(&resident->mailbox.header->request);
    prefetch_line(&resident->mailbox.header->state.changes);
    prefetch_line(&resident->mailbox.port->submitted);
    prefetch_line(&resident->mailbox.port->letters_settled);
    prefetch_line(&resident->mailbox.port->drops.any);
    prefetch_to_write(&resident->mailbox.port->heard, 2 * kCacheLine);
  }
  for (const Resident* resident : residents.active()) resident->mailbox.port->heard.expect_drain();
  messages.begin_polls(network_.arrivals.delay());
  state.poll();
  clone_doubt_.review(context_, roster);
  const bool was_listening = std::exchange(is_listening_, false);
  for (Resident* resident : residents.active()) {
    if (has_any_moved && residents.follow_stay(*resident)) messages.inbound.tell_all(*resident);
    if (was_listening)
      resident->mailbox.header->agent_waits_for.store(0, std::memory_order_relaxed);
    if (has_any_moved && !resident->permit().hosted) report_life(*resident);
    if (resident->follow_life(look_for_deaths, clone_doubt_.covers(*resident, context_.now))) {
      messages.inbound.tell_all(*resident);
      report_life(*resident);
      gossip.hurry();
    }
    messages.poll(*resident);
  }
  return messages.end_polls([&](Port& port, std::uint64_t count) {
    if (port.track() != Track::reply) wait_sampler_.note_taken(port, count);
  });
}

void Exchange::tick(unsigned phase) {
  if (context_.is_outgrown()) grow_for_peer(context_.columns_wanted);
  residents.rota.glance_at_each([&](Resident& resident) {
    const bool rests = resident.resting_in != nullptr;
    if (!rests) holders.absorb(resident);
    if (!rests || resident.take_sign_of_life()) report_life(resident);
    // A floor alone may be from a copy that was refused. A stamp from that epoch proves that it
    // ran.
    if (resident.knows_of_clone(network_.reservation.own_floor()))
      network_.give_way("one of its workers");
    if (resident.wants_new_range()) network_.reservation.begin(resident.least_era());
  });
  residents.sweep([this](WorkerId sender) {
    return roster.is_retired(sender) || roster.is_heard(roster.machine_of(sender));
  });
  folding_.begin();
  // Side tracks have taken back what the rows had borrowed.
  if (context_.plan.matrix_bytes < context_.view.header->matrix_limit.load()) matrix.grow();
  messages.inbound.status_delay.tick(network_.pacer.batching(), context_.topology.dimensions() > 1,
                                     sessions.timing().ack_delay(false));

  messages.let_go_of_lost_machines(phase);
  sessions.tick();
  messages.tick();
  holders.tick();
  state.tick();
  take_interests();
  subscriptions.tick();
  row_answers.tick();
  requests.tick();
  health.tick();
  pulls.tick();
  roster.review_machines(network_.routes);
  wait_sampler_.tick();
  wait_meter.tick();
  wait_survey_.tick();
  gossip.tick(phase);
  messages.review();
}

void Exchange::serve() {
  messages.serve();
  state.serve();
  context_.turn.begin_slice(Chore::writing, context_.turn.slice());
  sessions.serve();
  subscriptions.update();
  holders.update();
  gossip.update();
  residents.fold_pressed_contacts();
  folding_.advance([](const Resident& resident) {
    std::size_t looks = 0;
    for (Port* port : resident.ports_in_use()) looks += port->tend_contacts();
    return looks;
  });
  row_answers.serve();
  health.serve();
  status.serve();
}

bool Exchange::is_refilling() const {
  return residents.any_active_port(
      [](const Port& one) { return one.inbox.can_advance() || one.sweeper.can_advance(); });
}

Time Exchange::next_due() const {
  if (is_refilling() || network_.record_carrier.is_due()) return context_.now;
  return std::min({sessions.next_due(), messages.next_due(), gossip.next_due(), folding_.next_due(),
                   row_answers.next_due(), health.next_due(), status.next_due()});
}

bool Exchange::has_told_lives() const {
  return !gossip.is_hurried() && std::ranges::none_of(residents, &Resident::life_changed);
}

bool Exchange::has_unread() const {
  return std::ranges::any_of(residents.active(), [](const auto& one) {
    return one->permit().phase == Phase::running && one->unread() != 0;
  });
}

bool Exchange::any_worker_spins(Time now) const {
  return std::ranges::any_of(residents.active(), [&](const Resident* one) {
    const Time until = one->mailbox.header->spins_until.load(std::memory_order_relaxed);
    // A worker that scribbles here must not keep the agent spinning.
    return until > now && until < now + kMillisecond;
  });
}

bool Exchange::listen(std::uint32_t reasons) {
  is_listening_ = true;
  for (const Resident* resident : residents.active()) {
    resident->mailbox.header->agent_waits_for.store(reasons, std::memory_order_relaxed);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return !state.is_behind() && !messages.owes_word_of_awaiting() &&
         std::ranges::none_of(residents.active(),
                              [](const auto& one) {
                                return one->life_changed() ||
                                       one->mailbox.header->flushes.load() != 0;
                              }) &&
         !residents.any_active_port([&](const Port& one) {
           return one.outbox.untaken() != 0 ||
                  ((reasons & kRingForRest) != 0 && one.mailbox.port->heard.any());
         });
}

bool Exchange::fill_messages(Session& session) {
  const bool some_left = messages.outbound.fill(session);
  wait_sampler_.fill(session);
  return some_left;
}

bool Exchange::fill(Session& session, bool only_channels) {
  const bool statuses_left = messages.inbound.fill(session);
  if (only_channels) return fill_messages(session) || statuses_left;
  const bool record_left = network_.record_carrier.fill(session);
  const bool state_left = state.fill(session);
  // Ahead of messages, which would take all the room of a session that is overloaded.
  const bool requests_left = requests.fill(session);
  const bool holders_left = holders.fill(session);
  // Whichever is first can take all the room, so each of the three is first a third of the time.
  const std::uint64_t draw = context_.random();
  const bool pages_first = draw / 2 % 3 == 0;
  const bool versions_first = draw % 2 == 0;
  bool pages_left = pages_first && state.fill_pages(session);
  bool versions_left = versions_first && state.fill_versions(session);
  const bool messages_left = fill_messages(session);
  if (!versions_first) versions_left = state.fill_versions(session);
  if (!pages_first) pages_left = state.fill_pages(session);
  return pages_left || record_left || requests_left || holders_left || statuses_left ||
         state_left || messages_left || versions_left;
}

void Exchange::on_record(Session& session, Lane& lane, Record type, Reader& in) {
  switch (type) {
    case Record::run:
    case Record::statuses:
    case Record::tally:
    case Record::flushing:
    case Record::asks:
    case Record::fate_asks:
    case Record::fates:
    case Record::owed_row:
    case Record::row_taken:
      return messages.on_record(session, lane, type, in);
    case Record::trace:
      return wait_meter.on_trace(session, lane, in);
    case Record::wait_question:
    case Record::wait_answer:
      return wait_survey_.on_record(session.peer, type, in);
    case Record::record_word:
      return network_.record_carrier.on_word(session.peer, in);
    case Record::nomination:
    case Record::claim:
    case Record::canvass:
    case Record::canvass_answer:
    case Record::wishes:
    case Record::standings:
      return holders.on_record(session, type, in);
    case Record::rows:
      return piggyback.on_rows(lane, in);
    case Record::repair_asks:
      return repairs.on_asks(session, in);
    case Record::repair:
      return repairs.on_repair(session, lane, in);
    default:
      return state.on_record(session, type, in);
  }
}

void Exchange::on_reset(MachineId machine) {
  state.on_reset(machine);
  messages.on_reset(machine);
  requests.on_reset(machine);
  holders.on_reset(machine);
  piggyback.on_reset(machine);
  network_.record_carrier.on_reset(machine);
}

}  // namespace hearsay
