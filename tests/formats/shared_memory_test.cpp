// Workers and agents of different builds share these files, so every size and offset is pinned.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "formats/golden.hpp"
#include "ipc/log_room.hpp"
#include "ipc/view.hpp"

namespace hearsay::test {
namespace {

// A worker of any version finds these, and so can tell that the rest is not for it.
static_assert(offsetof(ViewHeader, magic) == 0 && offsetof(ViewHeader, fleet_id) == 8 &&
              offsetof(ViewHeader, boot_id) == 16);

#define AT(field) \
  fmt::format("  {:>6} {:>6}  " #field "\n", offsetof(Type, field), sizeof(Type::field))
#define STRUCTURE(type, ...)                                      \
  {                                                               \
    using Type = type;                                            \
    text += fmt::format("\n" #type ": {} bytes\n", sizeof(Type)); \
    for (const std::string& line : {__VA_ARGS__}) text += line;   \
  }

std::string describe_mailbox() {
  std::string text;
  STRUCTURE(Stamp, AT(incarnation), AT(event));
  STRUCTURE(Mark, AT(incarnation), AT(number));
  STRUCTURE(Geometry, AT(send_blocks), AT(inbox_bytes), AT(overflow_bytes), AT(matrix_bytes),
            AT(max_message_bytes), AT(state), AT(failure_places), AT(gap_places), AT(contact_slots),
            AT(label_bytes), AT(has_side_tracks));
  STRUCTURE(MailboxHeader, AT(magic), AT(request), AT(closed), AT(stopping), AT(done_reading),
            AT(refusals), AT(busy_until), AT(send_lag), AT(uses_side_tracks), AT(wants_names),
            AT(awaits_outcomes), AT(flushes), AT(only_sends), AT(fresh_queue), AT(life),
            AT(spins_until), AT(stamp), AT(sends), AT(queue_grace), AT(takes_over),
            AT(urgent_stopping), AT(stop_seen), AT(urgent_stop_seen), AT(row_frozen),
            AT(admitted_at), AT(worker_waits_for), AT(futex), AT(sleeps_until), AT(agent_waits_for),
            AT(learnt), AT(state), AT(news_subjects), AT(subjects_changed_at), AT(failures),
            AT(jumps), AT(recent_calls));
  STRUCTURE(PortHeader, AT(send_extent), AT(send_growth), AT(contacts_seen), AT(refused_groups),
            AT(refused_since), AT(unsettled_places), AT(submitted), AT(inbox_head),
            AT(letters_taken), AT(letters_settled), AT(inbox_taken), AT(inbox_read), AT(inbox),
            AT(spilled_since), AT(start), AT(releases), AT(send_limit), AT(send_reserved),
            AT(send_ring), AT(contacts_used), AT(contacts_version), AT(fates_logged),
            AT(gaps_logged), AT(contact_awaited_at), AT(agent_redo), AT(worker_redo),
            AT(failures_settled), AT(heard), AT(settled), AT(drops));
  STRUCTURE(ConfirmedRuns, AT(used), AT(places));
  STRUCTURE(ConfirmedRun, AT(through), AT(count), AT(sender));
  STRUCTURE(QueueStart, AT(position), AT(letters_before));
  STRUCTURE(Envelope, AT(receiver), AT(mark), AT(event), AT(send_count), AT(sent_at),
            AT(expires_at));
  STRUCTURE(Letterhead, AT(checksum), AT(length), AT(sender), AT(news_count), AT(way), AT(flags),
            AT(counted), AT(mark), AT(event), AT(arrived_at), AT(ordinal), AT(lifetime));
  STRUCTURE(InboxState, AT(tail), AT(overflow_tail), AT(written), AT(refilled), AT(letters),
            AT(spilled_letters), AT(binding), AT(last), AT(last_sender), AT(damaged), AT(staged));
  STRUCTURE(FailureLog, AT(lost), AT(overflowed), AT(records_from), AT(used));
  STRUCTURE(LoggedFailure, AT(holder), AT(outcome));
  STRUCTURE(Outcome, AT(first), AT(last), AT(fate));
  STRUCTURE(MessageId, AT(sender), AT(receiver), AT(incarnation), AT(number), AT(track));
  STRUCTURE(Accepted, AT(binding), AT(mark), AT(letters), AT(of_binding), AT(of_owner));
  STRUCTURE(SendState, AT(settled), AT(accepted), AT(left), AT(binding), AT(machine));
  STRUCTURE(OutcomeRuns, AT(after), AT(fates));
  STRUCTURE(Redo, AT(target), AT(size), AT(value));
  STRUCTURE(Reading, AT(reader), AT(mark), AT(event), AT(send_count), AT(ordinal), AT(reuses),
            AT(began_after));
  STRUCTURE(Readership, AT(last), AT(through), AT(began_after));
  STRUCTURE(Unlogged, AT(through), AT(count));
  STRUCTURE(UnsettledRange, AT(reader), AT(after), AT(last), AT(sender));
  STRUCTURE(EarlierReading, AT(reader), AT(of), AT(event), AT(send_count));
  STRUCTURE(Remembered, AT(incarnation), AT(dropped_from));
  STRUCTURE(SendRecord, AT(send));
  STRUCTURE(ArrivalRecord, AT(accepted), AT(confirmed), AT(read));
  STRUCTURE(RareRecord, AT(read_earlier), AT(of_track), AT(voided), AT(skipped), AT(unlogged),
            AT(forgotten), AT(stuck), AT(runs));
  STRUCTURE(RowBlock, AT(lows), AT(highs));
  STRUCTURE(PeerGroup, AT(slots), AT(reported), AT(addressed), AT(refused));
  STRUCTURE(IdGroup, AT(row), AT(ordinary), AT(learnt), AT(holds), AT(newly_learnt),
            AT(newly_held));
  return text;
}

std::string describe_view() {
  std::string text;
  STRUCTURE(ViewHeader, AT(magic), AT(fleet_id), AT(boot_id), AT(machine), AT(geometry), AT(tenure),
            AT(columns), AT(matrix_limit), AT(groups_limit), AT(superseded), AT(event_resolution),
            AT(clock_shift), AT(silence_threshold), AT(delivery_timeout), AT(fleet_digest),
            AT(file_judged_at), AT(members), AT(optional), AT(retired), AT(left_out),
            AT(deadline_grain), AT(hidden_time), AT(unsure_time), AT(unsure_before),
            AT(arena_round), AT(namespace_offset), AT(deadline_lead), AT(pulse),
            AT(changes_written), AT(residents), AT(permits), AT(changes), AT(status),
            AT(machines_behind), AT(feeds_cut_short), AT(covers_from), AT(returned_at),
            AT(exact_canvasses), AT(feeds), AT(beats), AT(least_transits), AT(served), AT(dealings),
            AT(offsets), AT(record), AT(reuses_ids), AT(superseded_blocks), AT(has_wait_board),
            AT(clock_check), AT(refusing_logs), AT(evidence_until), AT(evidence_beat),
            AT(evidence_doubt_beat), AT(proven_time), AT(outnumbered_at));
  STRUCTURE(SharedColumnOwner, AT(predecessor_word), AT(own_word), AT(successor_word));
  STRUCTURE(RecordInventory, AT(renewals), AT(disk), AT(writer), AT(writes), AT(entry),
            AT(renewals_then), AT(rested), AT(founding), AT(has_founding));
  STRUCTURE(Dealings, AT(inventory), AT(impasse), AT(may_versions_lead), AT(recoveries),
            AT(ownerless_end));
  STRUCTURE(Inventory, AT(first_blocks), AT(label_sum), AT(is_complete));
  STRUCTURE(Impasse, AT(obstacle), AT(count), AT(awaited));
  STRUCTURE(ClockOffset, AT(copy), AT(least), AT(most), AT(at), AT(wall_lead), AT(machine),
            AT(is_known));
  STRUCTURE(ExactCanvass, AT(began_at), AT(has_ended), AT(count), AT(subjects), AT(unanswered));
  STRUCTURE(FeedTimes, AT(keepers));
  STRUCTURE(Identity, AT(epoch), AT(run), AT(copy));
  STRUCTURE(Tenure, AT(identity), AT(range));
  STRUCTURE(SerialRange, AT(first), AT(renew_at), AT(end));
  STRUCTURE(Pulse, AT(beat), AT(listened_until), AT(machines_heard), AT(machines), AT(pid),
            AT(state), AT(hears_most), AT(hears_any), AT(has_later_doubt));
  STRUCTURE(QueueRecord, AT(left_at), AT(grace), AT(idle_since), AT(phase), AT(had_letters),
            AT(idle_readers));
  STRUCTURE(Permit, AT(request), AT(incarnation), AT(binding), AT(first_binding), AT(queue),
            AT(restarts), AT(worker), AT(phase), AT(hosted), AT(moves), AT(stay));
  STRUCTURE(ChangeEntry, AT(index), AT(incarnation), AT(at), AT(worker), AT(kind), AT(cause));
  STRUCTURE(ColumnGroup, AT(vitals), AT(heard), AT(heard_reuses), AT(leads), AT(rows), AT(columns),
            AT(keepers), AT(set_marks), AT(owners), AT(standings));
  STRUCTURE(Vitals, AT(running), AT(alive_at), AT(machine_heard_at), AT(unread), AT(machine),
            AT(quiet), AT(steady));
  STRUCTURE(HeardBounds, AT(after), AT(before));
  STRUCTURE(Lead, AT(best), AT(learnt_at));
  STRUCTURE(Column, AT(life), AT(homes), AT(lasting), AT(awaited_start));
  STRUCTURE(Superseded, AT(of), AT(floor), AT(best));
  STRUCTURE(LastingLives, AT(incarnations), AT(lived_ms), AT(timed), AT(began_at));
  STRUCTURE(LifeRecord, AT(incarnation), AT(binding), AT(awaits_successor), AT(machine_epoch),
            AT(restarts), AT(machine), AT(phase), AT(last_end_at), AT(stay));
  STRUCTURE(RowEntry, AT(incarnation), AT(own_event), AT(offset), AT(blocks), AT(as_of));
  STRUCTURE(MatrixBlock, AT(lows), AT(known), AT(from_second), AT(highs_offsets));
  STRUCTURE(StoredStandings, AT(head), AT(earlier), AT(seats), AT(newest));
  STRUCTURE(EarlierPlace, AT(generations), AT(owners));
  STRUCTURE(StandingsHead, AT(newest), AT(newest_at), AT(canvass));
  STRUCTURE(Canvassed, AT(at), AT(good_until), AT(cover), AT(omissions), AT(clerk),
            AT(has_dropped_away));
  STRUCTURE(Generation, AT(incarnation), AT(successor), AT(best_event), AT(events), AT(sends),
            AT(lost_reader), AT(holdings));
  STRUCTURE(Proof, AT(ceilings), AT(floor), AT(away_floor));
  return text;
}

std::string describe_state() {
  std::string text;
  STRUCTURE(StateGeometry, AT(max_state_bytes), AT(desks), AT(snapshot_desks), AT(has_buffers));
  STRUCTURE(StateHeader, AT(changes), AT(publications), AT(held), AT(copied), AT(has_buffers),
            AT(impasse), AT(overtaken_end));
  STRUCTURE(Publication, AT(sequence), AT(stamp), AT(length), AT(is_event), AT(recoveries),
            AT(checksum));
  STRUCTURE(Hold, AT(keeper), AT(stamp), AT(send_count), AT(at));
  STRUCTURE(Keeping, AT(stamp), AT(incarnation), AT(detail));
  STRUCTURE(KeeperTable, AT(left_out), AT(left_out_earlier), AT(left_out_before), AT(ranked));
  STRUCTURE(DesksHeader, AT(futex), AT(closed), AT(posted), AT(applications), AT(log_calls));
  STRUCTURE(ApplicationForm, AT(wish), AT(name), AT(incarnation), AT(group), AT(until));
  STRUCTURE(ApplicationPlace, AT(leased_until), AT(answered), AT(refusal), AT(reason));
  STRUCTURE(Desk, AT(lease), AT(places));
  STRUCTURE(DeskPlace, AT(request), AT(incarnation), AT(answered), AT(reply));
  STRUCTURE(DeskReply, AT(asked_for), AT(stamp), AT(newer), AT(length), AT(source), AT(copies),
            AT(kept_on), AT(is_event), AT(incarnations), AT(impasse));
  STRUCTURE(LogRoomHeader, AT(area_pages), AT(quota_pages), AT(desk_wanted_at), AT(desks),
            AT(rings));
  STRUCTURE(LogRing, AT(claim), AT(written), AT(synced), AT(owner), AT(incarnation), AT(run),
            AT(trouble));
  STRUCTURE(LogDesk, AT(lease), AT(places));
  STRUCTURE(LogAsk, AT(lease), AT(serial), AT(subject), AT(hint), AT(pages), AT(following), AT(run),
            AT(first));
  STRUCTURE(LogAnswer, AT(ask), AT(trouble), AT(kind), AT(source), AT(length), AT(stamp), AT(newer),
            AT(impasse), AT(checksum));
  return text;
}

std::string describe_health_and_drops() {
  std::string text;
  STRUCTURE(SlownessRecord, AT(wait_ms), AT(sender), AT(machine), AT(holdup), AT(percent));
  STRUCTURE(HealthRecord, AT(incarnation), AT(reported_at), AT(busy_until), AT(backlog),
            AT(crashes), AT(slowness), AT(unread), AT(saving));
  STRUCTURE(BacklogRecord, AT(oldest_at), AT(growth), AT(counts), AT(feeders), AT(senders));
  STRUCTURE(CrashRecord, AT(incarnation), AT(first_at), AT(last_at), AT(streak), AT(total));
  STRUCTURE(IncidentEntry, AT(index), AT(times), AT(first_at), AT(at), AT(turn), AT(subject),
            AT(kind));
  STRUCTURE(Drops, AT(any), AT(may_expire), AT(entries_dropped), AT(void_letters), AT(purges),
            AT(log));
  STRUCTURE(GapLog, AT(written), AT(taken));
  STRUCTURE(NumberJumps, AT(listed_from), AT(newest));
  STRUCTURE(Place, AT(mark), AT(ordinal));
  STRUCTURE(FateRange, AT(after), AT(through), AT(peer), AT(fate));
  STRUCTURE(StoredRange, AT(after), AT(through), AT(peer_and_fate));
  return text;
}

std::string describe_status() {
  std::string text;
  STRUCTURE(StatusBoard, AT(metrics), AT(waiting_for), AT(links), AT(stuck), AT(queues),
            AT(machines));
  STRUCTURE(LinkStatus, AT(machine), AT(state), AT(round_trip), AT(queued_bytes));
  STRUCTURE(StuckChannel, AT(sender), AT(receiver), AT(obstacle), AT(stuck_for), AT(waiting));
  STRUCTURE(QueueStatus, AT(worker), AT(unread), AT(oldest_unread), AT(spilled_bytes),
            AT(send_buffer_bytes), AT(refusals));
  STRUCTURE(MachineStatus, AT(machine), AT(witness), AT(heard), AT(unheard_for), AT(hops),
            AT(next_hop), AT(serves_metrics), AT(stopping));
  return text;
}

std::string describe_files() {
  constexpr Geometry kGeometry{64, 8192, 4096, 12288, 1024};
  constexpr std::size_t kColumns = 128;
  alignas(64) static std::array<std::byte, View::bytes(kGeometry, kColumns)> view_memory;
  alignas(64) static std::array<std::byte, Mailbox::bytes(kGeometry, kColumns)> mailbox_memory;
  reinterpret_cast<ViewHeader*>(view_memory.data())->geometry = kGeometry;
  const View view(view_memory.data());
  const Mailbox box(mailbox_memory.data(), kGeometry);
  const auto in = [](const auto& memory, const void* part) {
    return static_cast<const std::byte*>(part) - memory.data();
  };
  const auto at = [&](const void* part) { return in(mailbox_memory, part); };
  return fmt::format(
      "\nWith 64 send blocks, an inbox of 8192, an overflow of 4096, an arena of 12288 and 128 "
      "ids\n"
      "  mailbox: tickets {}, submissions {}, chain {}, blocks {}, inbox {}, overflow {}, "
      "contacts {}, {} and {}, groups {}, end {}\n  view: arena {}, groups {}, end {}\n",
      at(box.tickets), at(box.submissions), at(box.chain), at(box.blocks), at(box.inbox),
      at(box.overflow), at(box.contacts), at(&box.arrivals[0]), at(&box.rarities[0]),
      at(box.groups), mailbox_memory.size(), in(view_memory, view.arena),
      in(view_memory, view.groups), view_memory.size());
}

std::string describe_side_tracks() {
  Geometry geometry{64, 8192, 4096, 12288, 1024};
  geometry.has_side_tracks = true;
  std::vector<std::byte> memory(Mailbox::bytes(geometry, 0));
  std::string text = "With side tracks too\n";
  for (const Track track : {Track::urgent, Track::reply}) {
    const Mailbox box(memory.data(), geometry, track);
    const auto at = [&](const void* part) {
      return static_cast<const std::byte*>(part) - memory.data();
    };
    text += fmt::format("  {}: port {}, blocks {}, inbox {}, contacts {}, groups {}, marks {}\n",
                        name(track), at(box.port), at(box.blocks), at(box.inbox), at(box.contacts),
                        at(&box.peers(0)), at(box.marks));
  }
  return text;
}

template <class T>
std::string dump_value(std::string_view title, const T& value) {
  return dump(title, std::as_bytes(std::span(&value, 1)));
}

// What offsets cannot show.
std::string describe_values() {
  Latch<std::uint64_t> latch{};
  latch.store(0xaa);
  Seqlock<std::uint64_t> seqlock{};
  seqlock.edit([](std::uint64_t& value) { value = 0xbb; });
  const auto bytes = [](auto... values) { return std::array{static_cast<std::byte>(values)...}; };
  return "\n" + dump_value("the magics", std::array{kMailboxMagic, kViewMagic}) +
         dump_value("a latch, after storing aa", latch) +
         dump_value("a seqlock, after storing bb", seqlock) +
         dump_value("an envelope of copy 3 and label 2", Envelope{.copy = 3, .label = 2}) +
         dump_value("a letterhead of send count 3 and reuses 2",
                    Letterhead{.send_count = 3, .reuses = 2}) +
         dump_value("flags of newer, with entries and label 2",
                    Letterhead::Flags{News::Verdict::newer, false, true, 2}) +
         dump_value("spans of 1 ms, 1 s and unknown",
                    std::array{ShortSpan(kMillisecond), ShortSpan(kSecond), ShortSpan()}) +
         dump_value("a holding of 1, 2, 3, 4, 5", Holding{1, 2, 3, 4, 5}) +
         dump("fates: delivered, not_delivered, unknown",
              bytes(Fate::delivered, Fate::not_delivered, Fate::unknown)) +
         dump("phases: never_started, running, closed, crashed",
              bytes(Phase::never_started, Phase::running, Phase::closed, Phase::crashed)) +
         dump("wake for messages, outcomes, room, control; the bell's shift; ring for sends, rest",
              bytes(kMessages, kOutcomes, kRoom, kWakeControl, kWakeByBell, kRingForSends,
                    kRingForRest));
}

std::string describe_metrics() {
  std::string text = "\nMetrics, in order\n";
#define HEARSAY_NAME(name, is_counter, help) text += "  " #name "\n";
  HEARSAY_METRICS(HEARSAY_NAME)
#undef HEARSAY_NAME
  return text;
}

TEST(SharedMemoryFormat, TheLayoutIsUnchanged) {
  expect_golden("shared-memory.txt", "Each field's offset and size.\n" + describe_mailbox() +
                                         describe_view() + describe_state() +
                                         describe_health_and_drops() + describe_status() +
                                         describe_files() + describe_side_tracks() +
                                         describe_values() + describe_metrics());
}

TEST(SharedMemoryFormat, ALaterReleaseCanMakeThisOneDoubt) {
  Pulse pulse{.state = AgentState::running, .hears_most = true};
  EXPECT_TRUE(pulse.is_reliable(0));
  pulse.has_later_doubt = true;
  EXPECT_FALSE(pulse.is_reliable(0) || pulse.is_reliable_in_view(0));
}

}  // namespace
}  // namespace hearsay::test
