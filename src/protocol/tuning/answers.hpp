// The values that tune bulletins, claims, their repair, and pulls of rows.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct AnswerTuning {
  // ---- When answers stop being reliable.

  // Most machines must have been heard within this, or this one is on the lesser side of a cut.
  Time late_news = 700 * kMillisecond;

  // ---- Bulletins.

  // The least time between two that tell of a worker's start or end.
  Time hurried_bulletin_gap = 5 * kMillisecond;
  // Once a machine's last beat is older than this and a tick, a later roll of it is asked for.
  Time beat_overdue = 225 * kMillisecond;
  // A roll that still holds is written again for its exact ages and counts. The whole fleet
  // restates so many workers a second, with a machine counting as two.
  Time restated_per_second = 640;

  // ---- Claims.

  // Up to this many worker ids, every machine follows all standings.
  std::size_t most_columns_in_full = 256;
  // A clerk's budget pays for asking one machine in this time.
  Time canvass_time_per_ask = 2 * kMillisecond;
  // A machine with more workers notes whose readings a canvass has outranked, and skips those.
  std::size_t most_workers_read_whole = 16;

  // ---- Repair.

  // For each topic. More would only queue, and be lost together.
  std::size_t most_open_asks = 64;
  Time ask_timeout = kSecond;
  // An answer that would be longer is split, so that it does not hold up messages.
  std::size_t repair_page_bytes = 8 << 10;
  // For one round of rolls from all machines, which have equal shares.
  std::size_t recap_bytes = 64 << 10;

  // ---- Rows.

  // Up to this many worker ids, rows are small enough to send whole whenever they change,
  std::size_t most_columns_unshared = 256;
  // and up to this many, a machine keeps even those that nobody asks about.
  std::size_t most_columns_kept = 1024;
  // For the rows that go ahead of messages in a small fleet.
  double piggyback_bytes_per_second = 128 << 10;
  // The least time between two lists from one machine, unless someone keeps asking about its rows.
  Time row_list_gap = 500 * kMillisecond;
  // A list, and the ask for it, each wait about this long for a message to ride with.
  Time row_list_patience = 50 * kMillisecond;
  // A base stands for a worker's row until it lacks what the worker knew this long ago.
  Time passed_base_lasts = 1500 * kMillisecond;
  // A row, or `freshest`, counts as asked about for this long after the last word of a question.
  // That is the manual's 10 s, and the round in which a handle does not repeat itself.
  Time interest_lasts = 13 * kSecond;
  // It is then pulled at an age between these two, which rises with the number of such rows.
  Time least_pull_age = 200 * kMillisecond;
  Time most_pull_age = 750 * kMillisecond;
  // What a machine may spend on pulling rows, and as much again on answering pulls.
  double pull_bytes_per_second = 1 << 20;
  // With no room for rows, those that nobody asks about are not repaired for this long.
  Time full_arena_hold_down = 2 * kSecond;
  // A cap on the arena that the memory plan gives, for each 64 worker ids. It only lets tests fill
  // the arena of a small fleet, so by default there is none (journal/answers-at-scale.md).
  std::size_t most_arena_bytes = 0;
};

}  // namespace hearsay
