// Settles a channel on which messages were dropped or rejected.
//
// A status says that all up to its `confirmed` mark was delivered. That holds only past the last
// such message, so a sender that is short of there asks for the fates of the messages between.
// So does one whose messages have expired after they left, but may have found no room.
// The receiver keeps nothing for the question, and a lost or repeated record changes no outcome.
#pragma once

#include <deque>

#include "protocol/messages/channels/channel_wire.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/sessions/requests.hpp"

namespace hearsay {

inline Request::Key key_of(ChannelName name) {
  return {name.sender, name.receiver * kTracks.size() + index_of(name.track)};
}
inline Request::Key key_of(const Port& sender, WorkerId receiver) {
  return key_of(ChannelName{sender.id, receiver, sender.track()});
}
inline ChannelName channel_of(const Request& request) {
  const auto [sender, rest] = request.key;
  return {static_cast<WorkerId>(sender), static_cast<WorkerId>(rest / kTracks.size()),
          kTracks[rest % kTracks.size()]};
}

// The messages since the run before, up to `last`, share a fate.
struct FateRun {
  Mark last;
  Fate fate = Fate::unknown;
};

// The fates of the messages after `settled`, as far as they are final and a gap is among them.
// The list ends before a message that was handed over and not confirmed, unless its reader has
// ended: then that one is `unknown`.
std::vector<FateRun> fates_after(Port& receiver, WorkerId sender, Mark settled, bool has_ended);

class Fates final : Requester {
 public:
  Fates(const Context& context, const Residents& residents, Sessions& sessions, Requests& requests)
      : context_(context),
        residents_(residents),
        sessions_(sessions),
        requests_(requests),
        kind_(requests.enrol(*this)) {}

  // The receiving end.
  void on_asks(Session& session, Reader& in);

  // The sending end.
  void ask(ChannelName name, MachineId machine);
  void drop_asks(MachineId machine) { requests_.close_all(kind_, machine); }
  void on_fates(MachineId machine, Reader& in);
  // Records the fates that the senders' records of outcomes now have room for. Calls
  // `on_recorded(sender, receiver, all)` for each channel that it tried.
  template <class OnRecorded>
  void record(OnRecorded on_recorded) {
    std::erase_if(answers_, [&](Answer& answer) {
      Port* sender = residents_.sender_of(answer.name);
      if (sender == nullptr) return true;
      const bool all = record(*sender, answer);
      on_recorded(*sender, answer.name.receiver, all);
      return all;
    });
  }
  // A sender does not ring when it reads its outcomes, so one that does is watched for a while.
  [[nodiscard]] Time next_due() const {
    const bool is_moving = !answers_.empty() && context_.now - recorded_at_ < kTick;
    return is_moving ? context_.now + kMillisecond : kEndOfTime;
  }

 private:
  struct Answer {
    ChannelName name;
    Binding binding = 0;
    Mark accepted = {};
    Readership readers = {};
    std::deque<FateRun> runs = {};
  };

  void open_ask(ChannelName name, MachineId machine);
  Written write(const Request& request, Session& session) override;
  bool record(Port& sender, Answer& answer);

  const Context& context_;
  const Residents& residents_;
  Sessions& sessions_;
  Requests& requests_;
  Requests::Kind kind_;
  std::vector<Answer> answers_;
  Time recorded_at_ = 0;
};

}  // namespace hearsay
