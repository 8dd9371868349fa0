// The receiving end of every channel: merges knowledge, queues payloads, and tells senders.
#pragma once

#include "protocol/messages/channels/channel_wire.hpp"
#include "protocol/messages/channels/expiry.hpp"
#include "protocol/messages/channels/named_news.hpp"
#include "protocol/messages/channels/status_delay.hpp"
#include "protocol/messages/channels/tally.hpp"
#include "protocol/messages/seam.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

class Inbound {
 public:
  Inbound(Context& context, const Residents& residents, const Destinations& destinations,
          MessageEvents& events, Sessions& sessions, const Expiry& expiry)
      : context_(context),
        residents_(residents),
        destinations_(destinations),
        events_(events),
        sessions_(sessions),
        expiry_(expiry) {}

  void on_run(Session& session, Lane& lane, Reader& in);
  // See `OwedRows`.
  void on_owed_row(Session& session, Lane& lane, Reader& in);
  void on_asks(Session& session, Reader& in);
  // A worker of that machine waits for outcomes.
  void on_awaiting(MachineId machine);
  // One can do nothing until it has them. So for a while they leave as soon as they are known.
  void on_flushing(MachineId machine);
  // Call each turn, after `poll`.
  void answer_flushes();
  [[nodiscard]] bool owes_flushes() const { return !flushes_.empty(); }
  // The agent is stopping. Returns whether it still owes any machine that has a route a status.
  bool hurry();
  // Returns whether statuses were left for lack of room.
  bool fill(Session& session);
  void on_reset(MachineId machine);
  // Senders whose machines have no route give up their turns at room.
  void drop_grants(const std::function<bool(MachineId)>& is_lost);
  // Start loading what `on_run` and `fill` will need.
  void expect_run(MachineId machine, Reader in);
  void expect_fill(MachineId machine);

  // Follows what the worker has read and confirmed, and moves its spilled letters along.
  void poll(Port& port);
  // The worker has stopped receiving or ended, so all who wait on it must be told.
  void tell_all(const Resident& resident);

  // Whether some sender waits for a worker to read.
  [[nodiscard]] bool awaits_reading() const {
    return residents_.any_active_port([](const Port& port) { return port.grants.has_waiters(); });
  }
  // Whether any worker has read or confirmed since the last call.
  bool take_heard() { return std::exchange(heard_, false); }
  // Whether any message has been queued since the last call.
  bool take_queued() { return std::exchange(queued_, false); }

  StatusDelay status_delay;

 private:
  struct alignas(kCacheLine) Owed {
    ChannelList<2> statuses;
    Runs<ArrivedRun, 3> tallied;
  };

  static_assert(sizeof(Owed) == 2 * kCacheLine);

  void expect(ChannelName name);
  void load_expected();
  void expect_slot(ChannelName name) const;
  void expect_contact(ChannelName name, bool with_correspondent) const;
  [[nodiscard]] Time delay_for(MachineId machine) const {
    return machine == context_.self ? 0 : status_delay.get(context_.now);
  }
  void list_tallied(ArrivedRun run, MachineId machine, Reader& in);
  void on_tallied_run(const RunHeader& run, const CodedRow* row, Session& session, Reader& in);
  void hand_over(Port& receiver, WorkerId sender, MachineId machine);
  [[nodiscard]] bool needs_contact(const ArrivedRun& run) const;
  void put_statuses(Session& session, Lane& lane, std::size_t kept);
  void put_tally(Session& session, Owed& owed);
  void follow(Port& receiver, WorkerId sender, MachineId machine, Binding binding);
  bool read_knowledge(const RunHeader& run, Lane& lane, Reader& in, const CodedRow*& row);
  bool can_hold(const RunHeader& run, const CodedRow*& row);
  News merge(Port& receiver, const RunHeader& run, const CodedRow* row);
  News merge_unnamed(Port& receiver, const RunHeader& run, const CodedRow* row);
  void merge_for(Letterhead& letter, Bytes body, Port& receiver, const RunHeader& run,
                 const CodedRow* row);
  std::uint32_t queue(Port& receiver, const RunHeader& run, const CodedRow* row, Session& session,
                      Reader& in);
  [[nodiscard]] bool can_ever_fit(RoomRequest request, Track track) const;
  [[nodiscard]] Port* addressee(MachineId machine, ChannelName name, Binding binding,
                                bool brings_messages = true) const;
  Port* address(Session& session, ChannelName name, Binding binding, bool brings_messages = true);
  Time call_back(Port& receiver, WorkerId sender, MachineId machine);
  void owe_status(Port& receiver, WorkerId sender);
  [[nodiscard]] static bool has_room(Port& receiver, std::size_t kept, std::size_t payload_bytes);
  void grant_room(Port& receiver);
  [[nodiscard]] Gaps::Senders senders_to(Port& port) const;
  [[nodiscard]] bool was_sent_to_present_reader(const RunHeader& run, MachineId machine,
                                                Reader in) const;
  [[nodiscard]] Time gathering_time(Port& receiver) const;
  [[nodiscard]] ChannelStatus status_of(Port* receiver, ChannelName name, Binding binding) const;

  Context& context_;
  const Residents& residents_;
  const Destinations& destinations_;
  MessageEvents& events_;
  Sessions& sessions_;
  Expiry expiry_;
  std::vector<Owed> owed_;   // For each machine.
  MachineSet is_owed_side_;  // Some of its statuses may be of side tracks.
  std::vector<ChannelName> expected_;
  std::vector<MachineId> expected_fills_;
  std::vector<Cell> cells_;
  NamedNews named_;
  std::optional<CodedRow> coded_row_;  // Of the run in hand.
  Row fitted_row_{context_.highs};
  std::vector<WorkerId> senders_;
  std::vector<std::pair<MachineId, Time>> flushes_;  // And until when.
  bool heard_ = false;
  bool heard_in_turn_ = false;
  bool queued_ = false;
};

}  // namespace hearsay
