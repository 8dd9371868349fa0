// A worker's side of `hold` and `publish`: what it writes to its mailbox. No I/O.
#pragma once

#include "ipc/mailbox.hpp"

namespace hearsay {

class StateWriter {
 public:
  StateWriter(const Mailbox& mailbox, Incarnation incarnation)
      : mailbox_(mailbox), incarnation_(incarnation) {}

  // An unknown stamp lets go.
  // `last_track` is that of the last message of `q` that the program received.
  void hold(WorkerId q, Stamp stamp, Track last_track, Time now);
  [[nodiscard]] bool can_publish() const { return mailbox_.header->state.has_buffers.load(); }
  // From now on its versions are the heads of one log. False if it has published, or has one.
  bool begin_log() { return !published_.known() && !std::exchange(has_log_, true); }
  [[nodiscard]] bool has_log() const { return has_log_; }
  // The state must fit.
  void publish(Stamp stamp, bool is_event, std::uint16_t recoveries, Bytes state);
  // This incarnation's last version.
  [[nodiscard]] Stamp published() const { return published_; }
  // Of the fleet record, before that version.
  [[nodiscard]] std::uint16_t recoveries() const { return recoveries_; }
  [[nodiscard]] Impasse impasse() const { return mailbox_.header->state.impasse.load(); }
  [[nodiscard]] Stamp copied() const { return mailbox_.header->state.copied.load(); }
  [[nodiscard]] bool is_copied(Stamp version) const { return copied() >= version; }

 private:
  Mailbox mailbox_;
  Incarnation incarnation_;
  Stamp published_;
  std::uint16_t recoveries_ = 0;
  bool has_log_ = false;
};

}  // namespace hearsay
