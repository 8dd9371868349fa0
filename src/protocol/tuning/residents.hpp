// The values that tune the agent's side of its workers' mailboxes.
#pragma once

#include "base/time.hpp"

namespace hearsay {

struct ResidentTuning {
  // With fewer places for contacts left than this, those of retired workers are taken back.
  std::size_t spare_contacts = 32;
  // On, this exercises that in small fleets. It is off since a retired worker's last messages can
  // then be refused (journal/mailbox-memory.md).
  bool always_take_back_contacts = false;
  // The same for folding those at rest. It is off since that costs time, and can make a failure
  // `unknown`.
  bool always_fold_contacts = false;
  // A cap on the contacts that the memory plan gives. It only lets tests fill a small fleet's pool.
  std::size_t most_contacts = SIZE_MAX;
  // And lets them lend so many to such pools.
  std::size_t more_contacts_to_lend = 0;
  // Places that can be taken back are looked for this often.
  Time contacts_look_gap = 100 * kMillisecond;
  // Up to so many workers that rest are visited in every tick. See `Rota`.
  std::size_t most_resting_in_ticks = 64;
  // How often to look whether a spilled queue's files are still there.
  Time spill_check_gap = kSecond;
  // Once letters are lost, the reader has this long for those ahead of them. The rest are then
  // voided, since senders hear of outcomes in order and would otherwise wait for the reader.
  Time damaged_queue_grace = kSecond;
  // A spill's files are cut back each time that this many more bytes have been read from them.
  std::uint64_t spill_discard_step = 32 << 20;
  // The least time between two sweeps of a queue for expired letters.
  Time sweep_gap = 100 * kMillisecond;
  // A sweep that finds little to free is followed by a rest in proportion to what it read. This
  // holds such reading to 20 MB a second.
  Time sweep_rest_per_byte = 50;
  // The bytes that a sweep looks at in one turn of the agent.
  std::uint64_t sweep_step = 128 << 10;
  // Of a table of outcomes, if the memory plan allows so many.
  std::size_t most_ranges = 35'000;
  // A reader whose table is full waits this long for a sender that cannot learn of its gaps, or
  // that holds up others. For any other it waits `delivery_timeout` more.
  Time time_to_learn = 2 * kSecond;
  // A disk that has not answered for this long is reported as hung.
  Time hung_disk_after = 2 * kSecond;
};

}  // namespace hearsay
