// The truth about every incarnation: which events it reached and what it knew. Holds the workers'
// own rows to promise 1, and their incarnations to promise 3.
#pragma once

#include <deque>
#include <map>

#include "client/endpoint.hpp"
#include "sim/checks/tally.hpp"
#include "sim/world/computer.hpp"

template <>
struct fmt::formatter<hearsay::Stamp> : fmt::formatter<std::string_view> {
  auto format(hearsay::Stamp stamp, fmt::format_context& out) const {
    return fmt::format_to(out.out(), "{:x}.{}", stamp.incarnation, stamp.event);
  }
};

namespace hearsay::sim {

using PlainRow = std::vector<Stamp>;  // By worker id.

// No worker may be called stalled for a shorter gap between two calls.
inline constexpr Time kLongPause = 500 * kMillisecond;

// Long enough for every machine to list a worker whose state is not heard.
inline constexpr Time kLongestLull = 1600 * kMillisecond;

// A channel.
struct Ends {
  WorkerId sender = 0;
  WorkerId receiver = 0;
  Track track = Track::ordinary;

  friend auto operator<=>(const Ends&, const Ends&) = default;
};
inline Ends ends_of(const MessageId& id) { return {id.sender, id.receiver, id.track}; }

using MarkByTrack = std::array<Mark, kTracks.size()>;

// One incarnation, from the moment that its agent permits it.
struct Lifetime {
  WorkerId worker = 0;
  Incarnation incarnation = 0;
  Moves stay = 0;
  std::uint64_t request = 0;
  Binding queue = 0;
  Computer* computer = nullptr;
  std::shared_ptr<Mapping> mailbox_file;
  Geometry geometry;
  const Endpoint* endpoint = nullptr;  // While its process has it open.
  PlainRow row;
  std::uint64_t letters = 0;  // Ever put in its mailbox.
  std::pair<std::uint32_t, Mark> last_letter;
  std::uint64_t side_letters = 0;
  std::vector<MarkByTrack> accepted;  // By sender.
  std::vector<MarkByTrack> released;  // By receiver: how far its agent knows them to be accepted.
  Stamp saved;                        // The newest of its versions that it was told is.

  // True times.
  Time permitted_at = 0;
  Time opened_at = kEndOfTime;
  Time called_at = 0;
  Time resumed_at = kLongAgo;      // Its last call after a `kLongPause` without one.
  Time lively_since = kEndOfTime;  // With no long pause, and not ended.
  Time stopped_receiving_at = kEndOfTime;
  Time ended_at = kEndOfTime;
  // Its queue must wait so long after it has stopped reading, by what its program asked for.
  Time queue_grace = 0;
  Time stopped_reading_at = kEndOfTime;
  bool wanted_fresh_queue = false;
  bool closed = false;
  bool is_forgotten = false;           // A recovery of the record left its worker out while it ran.
  bool told_of_lost_outcomes = false;  // And it lived on.

  // For each incarnation of a sender, the send count of the last ordinary message that it read.
  std::map<const Lifetime*, std::uint64_t> read;

  [[nodiscard]] Mailbox mailbox() const { return {mailbox_file->base(), geometry}; }
  // Whether that has memory for the worker id. Its agent may take back what it had allocated ahead.
  [[nodiscard]] bool has_column(std::size_t id) const {
    const std::size_t end = Mailbox::bytes(geometry, id + 1);
    return end <= mailbox_file->size() && !mailbox_file->is_hole(mailbox_file->base() + end - 1);
  }
  [[nodiscard]] Stamp stamp() const { return row[worker]; }
  [[nodiscard]] std::string label() const { return fmt::format("w{}/{:x}", worker, incarnation); }
};

// The first time that any other worker knew a subject's newest known event.
struct Learning {
  Stamp stamp;
  Time at = 0;
  const Lifetime* by = nullptr;
  std::optional<Time> on_its_way;  // For how long the message that brought it was, if one did.
  Time heard_after = kEndOfTime;   // If a kept queue had it before: when its message left.
};

// When a worker's state reached anyone else.
struct Hearing {
  struct Moment {
    Time at = 0;
    const Computer* where = nullptr;
  };
  // Another worker learnt an event that was new to it or accepted a message, or a version was
  // saved.
  Time last_spread_at = 0;
  Time in_flight_at = 0;  // It last had a message that had left and was not known to be accepted.
  Time flights_began_at = 0;  // When it first had one after `kLongestLull` without.
  // Of the last second: a message brought an event that no other knew, or a version was saved.
  std::deque<Moment> recent;
};

// From a message's first departure until its sender's agent knew that it was accepted.
struct Flight {
  Time began_at = 0;
  Time ended_at = 0;
};

class Lives {
 public:
  // `ids` are those of all the workers that the fleet will ever have, in order.
  Lives(Timeline& timeline, Tally& tally, std::vector<WorkerId> ids);

  [[nodiscard]] const std::vector<WorkerId>& ids() const { return ids_; }
  // In the order in which they were permitted.
  [[nodiscard]] const std::vector<Lifetime*>& of(WorkerId worker) const { return lives_[worker]; }
  // The last that is open, or else the last permitted. Null if there is none.
  [[nodiscard]] const Lifetime* current(WorkerId worker) const;
  // By incarnation. The order differs if one started on a computer that had been outranked.
  [[nodiscard]] const std::vector<Lifetime*>& ranked(WorkerId worker) const {
    return ranked_[worker];
  }
  [[nodiscard]] Lifetime* find(WorkerId worker, Incarnation incarnation) const;
  // The most that any incarnation of the worker has known.
  [[nodiscard]] const PlainRow& best_row(WorkerId worker) const { return best_rows_[worker]; }
  [[nodiscard]] const Learning& last_learnt(WorkerId q) const { return learnings_[q]; }
  [[nodiscard]] Time longest_interval() const { return longest_interval_; }
  [[nodiscard]] const Hearing& hearing(WorkerId q) const { return hearings_[q]; }
  [[nodiscard]] std::optional<Flight> flight_of(const MessageId& id);
  // The incarnations whose permits are in force on the computer.
  [[nodiscard]] const std::vector<Lifetime*>& residents(const Computer& computer) {
    return residents_[computer.index()];
  }

  // After each step of the computer's agent.
  void notice_permits(Computer& computer);
  void drop_ended_permits(const Computer& computer);
  // Reads and checks the row, after anything that may have changed it.
  void refresh(Lifetime& life);

  Lifetime& opened(const Endpoint& endpoint);
  void ended(Lifetime& life, bool closed);

  // Promise 1.
  void require_reached(WorkerId q, Stamp stamp, std::string_view where) const;
  const Lifetime& require_knew(WorkerId p, Incarnation incarnation, WorkerId q, Stamp stamp,
                               std::string_view where) const;

  // Says whether a worker of this computer may start below one of its earlier incarnations,
  // because another computer has taken the worker over and this one cannot know.
  std::function<bool(const Computer&, const Lifetime& higher)> outranked;
  // Its state folder is about to be moved aside. The boot keeps the era that it had synced there.
  void note_folder_going(const Computer& computer);

 private:
  // The newest event that a message has brought to a queue with no reader.
  struct KeptNews {
    Stamp stamp;
    Time left_at = 0;
  };

  // Those that are in use. Finding them costs more than reading a contact.
  using Ports = boost::container::static_vector<Mailbox, kTracks.size()>;

  static Ports ports_of(const Mailbox& mailbox);
  Time time_on_way(const Lifetime& life, WorkerId q, Track track);
  void begin(Computer& computer, const Permit& permit);
  void notice_save(Lifetime& life);
  void notice_backlog(Lifetime& life);
  void note_news(WorkerId q, const Computer& where);
  std::optional<Track> note_traffic(Lifetime& life, const Ports& ports, WorkerId q);
  void note_flights(Lifetime& life, Track track, WorkerId q, const SendState& sent);
  bool note_acceptance(Lifetime& life, Track track, WorkerId q, Mark accepted);
  static std::uint64_t synced_era(const Computer& computer);
  void require_synced(const Computer& computer, const Lifetime& life) const;

  Timeline& timeline_;
  Tally& tally_;
  std::vector<WorkerId> ids_;
  std::deque<Lifetime> storage_;
  std::vector<std::vector<Lifetime*>> lives_;
  std::vector<std::vector<Lifetime*>> ranked_;
  std::vector<PlainRow> best_rows_;
  std::vector<Learning> learnings_;
  std::map<WorkerId, KeptNews> kept_news_;
  // For each channel, when the messages up to each mark had first left, and were known to be
  // accepted.
  std::map<Ends, std::map<Mark, Time>> departures_;
  std::map<Ends, std::map<Mark, Time>> releases_;
  Time longest_interval_ = 0;  // Of events, in any view so far.
  std::vector<Hearing> hearings_;
  std::map<std::size_t, std::vector<Lifetime*>> residents_;
  // By computer and boot.
  std::map<std::pair<std::size_t, std::uint64_t>, std::uint64_t> eras_moved_aside_;
};

}  // namespace hearsay::sim
