// The figures that an agent keeps. Their order is part of the shared-memory format: add at the end.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

// X(name, is_counter, help)
#define HEARSAY_METRICS(X)                                                                         \
  X(messages_sent, true, "Messages that left for their receiver, first tries only")                \
  X(messages_resent, true, "Messages sent again after a refusal or a new session")                 \
  X(messages_accepted, true, "Messages put in a queue of this machine")                            \
  X(messages_exact, true, "Accepted messages that carried their sender's own row")                 \
  X(messages_urgent, true, "Accepted messages that were urgent, or requests")                      \
  X(replies, true, "Accepted messages that were replies")                                          \
  X(messages_turned_away, true, "Messages left with their sender because a queue was full")        \
  X(message_hops, true, "Links crossed by accepted messages; one for a local message")             \
  X(outcomes_delivered, true, "Messages that ended as delivered")                                  \
  X(outcomes_not_delivered, true, "Messages that ended as not delivered")                          \
  X(outcomes_unknown, true, "Messages that ended as unknown")                                      \
  X(outcomes_merged, true, "Ranges of outcomes that became unknown, since their table was full")   \
  X(knowledge_bytes, true, "Bytes for knowledge of every kind, times the links that they crossed") \
  X(difference_bytes, true, "The part of knowledge_bytes that was senders' own rows")              \
  X(machine_row_bytes, true, "The part of knowledge_bytes that was machine rows")                  \
  X(base_bytes, true, "The part of knowledge_bytes that was the fleet's shared references")        \
  X(bases_cut, true, "Shared references that this machine made for the fleet")                     \
  X(bases_missed, true, "Runs of messages turned away since their shared reference was not here")  \
  X(other_row_bytes, true, "The part of knowledge_bytes that was other workers' rows")             \
  X(bulletin_bytes, true, "The part of knowledge_bytes that was signs of life and best holders")   \
  X(frames_sent, true, "Frames written to links")                                                  \
  X(frames_received, true, "Frames read from links")                                               \
  X(bytes_sent, true, "Bytes written to links, before encryption")                                 \
  X(zone_exit_bytes, true, "The part of bytes_sent that went to another zone")                     \
  X(zone_exit_messages, true, "Those of messages_sent whose receiver is in another zone")          \
  X(zone_exit_payload_bytes, true, "The payloads of those messages")                               \
  X(segments_relayed, true, "Segments passed on for other machines")                               \
  X(segments_dropped, true, "Segments dropped for want of a route or of room")                     \
  X(segments_resent, true, "Segments that a session took for lost, and sent again")                \
  X(resyncs, true, "Sessions started again from absolute values")                                  \
  X(links_opened, true, "Links that completed their greeting")                                     \
  X(links_suspected, true, "Times that a link missed its turns")                                   \
  X(peers_refused, true, "Connections refused for their key, fleet, version or fleet file")        \
  X(malformed_input, true, "Frames, records and shared-memory entries that made no sense")         \
  X(spill_bytes_written, true, "Bytes of queues written to disk")                                  \
  X(spill_failures, true, "Failed writes of a queue to disk")                                      \
  X(spill_stalls, true, "Times that a spilled queue waited seconds for the disk")                  \
  X(spills_damaged, true, "Spilled queues that could not be read back")                            \
  X(rows_coarsened, true, "Rows stored lower than reported, for want of memory")                   \
  X(states_published, true, "Versions taken from this machine's workers")                          \
  X(states_fetched, true, "Versions handed to this machine's workers and observers")               \
  X(copies_kept, false, "Versions of published state that this machine keeps")                     \
  X(copies_sent, true, "Versions sent for another machine to keep")                                \
  X(copies_refused, true, "Versions that this machine had no room or no working disk for")         \
  X(worker_wakeups, true, "Times that the agent woke a worker")                                    \
  X(fleet_reloads, true, "Changed fleet files put in force")                                       \
  X(fleet_reloads_refused, true, "Changed fleet files or key files that were refused")             \
  X(syncs, true, "Syncs of the incarnation record")                                                \
  X(sync_microseconds, true, "Time spent on those syncs")                                          \
  X(stalls, true, "Times that the agent ran over 20 ms late")                                      \
  X(frame_cycle_microseconds, false, "Time between a busy link's frames; 0 while sent at once")    \
  X(resident_bytes, false, "The memory of the agent's process and of its run folder")              \
  X(memory_bound_bytes, false, "The agent's configured memory bound")                              \
  X(messages_repeated, true, "Messages that arrived a second time, and were dropped")              \
  X(segments_rerouted, true,                                                                       \
    "Segments sent another way because their link was late or had closed")                         \
  X(copies_lacking, false, "Sets of this machine or its workers that lack a sound member")         \
  X(copies_awaited, false, "Above 0 while some set cannot count on this machine's disk")           \
  X(copies_unclaimed, false, "Versions on this disk whose workers the fleet does not have")        \
  X(copies_damaged, true, "Synced versions that this machine could not read back")                 \
  X(copy_file_bytes, false, "The length of the file that keeps published state")                   \
  X(copy_syncs, true, "Groups of versions written and synced")                                     \
  X(copy_sync_microseconds, true, "Time spent on those groups")                                    \
  X(copy_disk_failures, true,                                                                      \
    "Failed attempts to open, write or sync the file of published state")                          \
  X(waits, true, "Messages read here, as estimated from those that were timed")                    \
  X(wait_microseconds, true, "The sum of their waits from send to receive")                        \
  X(waits_within_1ms, true, "Those that waited at most 1 ms")                                      \
  X(waits_within_5ms, true, "Those that waited at most 5 ms")                                      \
  X(waits_within_10ms, true, "Those that waited at most 10 ms")                                    \
  X(waits_within_25ms, true, "Those that waited at most 25 ms")                                    \
  X(waits_within_50ms, true, "Those that waited at most 50 ms")                                    \
  X(waits_within_100ms, true, "Those that waited at most 100 ms")                                  \
  X(waits_within_250ms, true, "Those that waited at most 250 ms")                                  \
  X(waits_within_500ms, true, "Those that waited at most 500 ms")                                  \
  X(waits_within_1000ms, true, "Those that waited at most 1000 ms")                                \
  X(waits_within_2500ms, true, "Those that waited at most 2500 ms")                                \
  X(waits_within_10000ms, true, "Those that waited at most 10000 ms")                              \
  X(slow_for_reader, true, "Those over 250 ms, mostly for their reader")                           \
  X(slow_for_room, true, "Those over 250 ms, mostly for room in a queue")                          \
  X(slow_for_window, true, "Those over 250 ms, mostly for a window")                               \
  X(slow_for_route, true, "Those over 250 ms, mostly for a route")                                 \
  X(slow_for_starved_machine, true, "Those over 250 ms, mostly for a starved machine")             \
  X(sets_changed, true, "Changes that this agent has made to the sets that keep state")            \
  X(record_entry, false, "The last entry of the fleet record that this agent has")                 \
  X(record_can_change, false, "1 if enough witnesses are in reach to decide an entry")             \
  X(record_life_admitted, false, "1 once the fleet record has this boot and disk of the machine")  \
  X(record_witnesses_in_doubt, false, "Witnesses that are out of reach, or not yet admitted")      \
  X(record_seated, false, "1 while this machine votes on the fleet record, even if retired")       \
  X(record_rivals, false, "Neighbours whose fleet records have another history")                   \
  X(rows_without_message, true, "Rows taken in for messages that expired before they were queued") \
  X(witnesses_too_few, false, "1 if the other machines could not change the fleet record")         \
  X(peer_disks_failing, false, "Other machines that are heard, and whose disks refuse or hang")    \
  X(slow_keepers, false, "Other machines that are left out of sets for being slow")                \
  X(sets_unanchored, false, "Sets of the whole fleet whose members are all short-lived")           \
  X(files_refused, false, "Of the fleet file and the key file now in place, how many are refused") \
  X(fleet_level, false, "The level whose formats this agent writes")                               \
  X(newest_level, false, "The highest level that this agent could write")                          \
  X(longest_turn_microseconds, false, "The longest that the agent has worked without a wait")      \
  X(turns_cut_short, true, "Turns that left messages for the next, for lack of time")              \
  X(logs_open, false, "Workers of this machine that have a ring for their log")                    \
  X(log_desks_used, false, "Desks through which logs are being read here")                         \
  X(log_room_refusals, true, "Times that there was no memory for such a ring or desk")             \
  X(log_file_bytes, false, "The length of the files that keep logs")                               \
  X(log_bytes_synced, true, "Bytes of logs written to this disk and synced")                       \
  X(log_bytes_pulled, true, "Bytes of logs got from other machines, to keep or for readers")       \
  X(logs_damaged, false, "Commits on this disk that have lost pages, and are not yet mended")      \
  X(service_looks, true, "Channels, contacts, claims and blocks of rows that housekeeping visited")

namespace hearsay {

struct Metrics {
#define HEARSAY_FIELD(name, is_counter, help) std::uint64_t name = 0;
  HEARSAY_METRICS(HEARSAY_FIELD)
#undef HEARSAY_FIELD
};

// The histogram of waits: each bound in milliseconds, with its counter.
inline constexpr auto kWaitBuckets = std::to_array<std::pair<int, std::uint64_t Metrics::*>>(
    {{1, &Metrics::waits_within_1ms},
     {5, &Metrics::waits_within_5ms},
     {10, &Metrics::waits_within_10ms},
     {25, &Metrics::waits_within_25ms},
     {50, &Metrics::waits_within_50ms},
     {100, &Metrics::waits_within_100ms},
     {250, &Metrics::waits_within_250ms},
     {500, &Metrics::waits_within_500ms},
     {1000, &Metrics::waits_within_1000ms},
     {2500, &Metrics::waits_within_2500ms},
     {10000, &Metrics::waits_within_10000ms}});
// By `Holdup`.
inline constexpr std::array kSlowCounters{&Metrics::slow_for_reader, &Metrics::slow_for_room,
                                          &Metrics::slow_for_window, &Metrics::slow_for_route,
                                          &Metrics::slow_for_starved_machine};

}  // namespace hearsay
