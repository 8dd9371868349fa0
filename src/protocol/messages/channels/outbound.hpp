// The sending end of every channel: decides where messages may go and when, and settles them by
// what receivers say or by time.
#pragma once

#include "protocol/messages/channels/departures.hpp"
#include "protocol/messages/channels/ready_channels.hpp"
#include "protocol/messages/channels/tally.hpp"
#include "protocol/messages/outcomes/fates.hpp"
#include "protocol/residents/pass.hpp"
#include "protocol/routing/extra_links.hpp"

namespace hearsay {

class Outbound final : Requester {
 public:
  Outbound(Context& context, const Residents& residents, const Destinations& destinations,
           Sessions& sessions, Requests& requests, ExtraLinks& extra_links, Departures& departures,
           Fates& fates)
      : context_(context),
        residents_(residents),
        destinations_(destinations),
        sessions_(sessions),
        requests_(requests),
        asks_{requests.enrol(*this), requests.enrol(*this), requests.enrol(*this)},
        extra_links_(extra_links),
        departures_(departures),
        fates_(fates) {}

  // Start loading what `fill` or `on_tally` will need.
  void expect_fill(MachineId machine) const {
    if (machine < work_.size()) prefetch(&work_[machine]);
  }

  // Call these before and after a turn's polls.
  void begin_polls();
  void end_polls();
  // Takes so many of the messages that are due from the worker.
  void poll(Port& sender, std::uint64_t count);
  // The worker waits for all of its outcomes, so the machines that owe any are told.
  void flush(Port& sender);
  // Returns whether anything was left for lack of room.
  bool fill(Session& session);
  // Those that no sender is waiting for are only noted, until `apply_statuses`.
  void on_statuses(MachineId machine, Reader& in);
  void on_tally(MachineId machine, Reader& in);
  // Call each turn, and before any record that must not overtake them.
  void apply_statuses();
  void on_reset(MachineId machine);
  // The machine has no route, so questions for it would only take the room of others.
  void drop_asks(MachineId machine);
  // Has the waiting channels tried again, and messages timed out. Call it each tick, as `periodic`,
  // and when the roster changes.
  void review(bool periodic);
  // Of the machines that reviews have found runs in flight to, since the last call.
  Time take_longest_lag() { return std::exchange(longest_lag_, 0); }
  // Call these each turn, and by `next_due`.
  void go_on_reviewing();
  void record_fates();
  [[nodiscard]] Time next_due() const {
    const Time review = wanted_ != Review::none ? pass_.rests_until() : pass_.next_due();
    return std::min({record_at_, fates_.next_due(), std::max(review, context_.now)});
  }

 private:
  struct alignas(kCacheLine) Work {
    ReadyChannels ready;
    Runs<SentRun, 2> tallied;
    bool is_flushed = false;  // The machine is to be told, once all that is ready has left.
  };
  static_assert(sizeof(Work) == 2 * kCacheLine);

  enum class Review : std::uint8_t { none, of_held, periodic };

  struct Expected {
    Outbox* outbox = nullptr;
    std::uint32_t ahead = 0;
    WorkerId receiver = 0;
  };
  struct Fresh {
    MachineId machine = 0;
    ChannelName name;
  };
  struct Delivered {
    MachineId machine = 0;
    SentRun run;
  };
  struct Noted {
    MachineId machine = 0;
    ChannelStatus status;
  };

  void expect_ends(const Outbox& outbox, WorkerId receiver) const;
  void expect_way(const Outbox& outbox, WorkerId receiver) const;
  [[nodiscard]] MachineId machine_of(const Channel& channel, WorkerId receiver) const;
  [[nodiscard]] bool is_for_another(const Port& sender, const Channel& channel, WorkerId receiver,
                                    Binding binding) const;
  [[nodiscard]] std::optional<Obstacle> obstacle(const Port& sender, const Channel& channel,
                                                 WorkerId receiver) const;
  [[nodiscard]] bool can_send(const Port& sender, const Channel& channel, WorkerId receiver) const;
  [[nodiscard]] bool awaits_room(const Port& sender, const Channel& channel) const;
  void hold(Port& sender, WorkerId receiver);
  bool becomes_ready(Port& sender, WorkerId receiver);
  void enlist(MachineId machine, ChannelName name);
  void send_fresh();
  void schedule(Port& sender, WorkerId receiver);
  bool send_round(Session& session, ReadyChannels& channels, const Lane& lane);
  bool fill_side_tracks(Session& session);
  bool send_some(Session& session, Work& work, ChannelName name, bool& wrote);
  bool ask(Port& sender, WorkerId receiver);
  Written write(const Request& request, Session& session) override;
  static void rest(Port& sender, WorkerId receiver);
  void apply(Port& sender, const ChannelStatus& status);
  void apply(const Delivered& delivered);
  void apply(const Noted& noted);
  void group_by_sender();
  void follow_resets();
  std::size_t review(Port& sender);
  void review(Port& sender, WorkerId receiver);
  bool fail_hopeless(Port& sender, WorkerId receiver);
  [[nodiscard]] Time judged_at() const;
  [[nodiscard]] Time waited_since(Time span) const;
  [[nodiscard]] Time timed_out_before() const {
    return waited_since(context_.fleet.settings.delivery_timeout.count());
  }
  [[nodiscard]] Time watched_since(const Channel& channel, MachineId machine) const;
  [[nodiscard]] bool is_stranded(const Channel& channel, WorkerId receiver) const;
  bool give_up_stranded(Port& sender, WorkerId receiver);
  bool expire(Port& sender, WorkerId receiver, Time since, bool gives_up_bound);

  Context& context_;
  const Residents& residents_;
  const Destinations& destinations_;
  Sessions& sessions_;
  Requests& requests_;
  // For each lane, so that a full one holds up only its own.
  std::array<Requests::Kind, kLanes> asks_;
  ExtraLinks& extra_links_;
  Departures& departures_;
  Fates& fates_;
  Pass pass_{context_, residents_, Service::channels, {7, 4 * kTick}};
  Review wanted_ = Review::none;
  Review under_way_ = Review::none;
  Time longest_lag_ = 0;
  std::size_t reviewed_channels_ = 0;  // That were listed when it began.
  std::uint64_t reviews_ = 0;
  std::size_t most_tallied_ = 0;
  Time record_at_ = kEndOfTime;
  // Some channel has had a message that could not leave, since the last review.
  bool any_held_ = true;
  std::vector<WorkerId> due_;
  std::vector<Port*> submitters_;
  std::vector<Expected> expected_;
  std::vector<Fresh> fresh_;  // Polls have made them ready, and they are on no list of work yet.
  std::vector<Noted> noted_;
  std::vector<Delivered> delivered_;
  std::vector<Delivered> grouped_;
  std::vector<Work> work_;  // For each machine.
  // The side tracks' channels, which never wait behind ordinary ones.
  std::vector<ReadyChannels> side_ready_;
  MachineSet has_side_ready_;
  // Finding a machine's channels takes a look at all, so the resets of a turn share one. It comes
  // before any of those channels is written, or hears a status.
  MachineSet is_reset_;
  bool any_reset_ = false;
};

}  // namespace hearsay
