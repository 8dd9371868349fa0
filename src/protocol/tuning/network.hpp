// The values that tune links, routes and the spending of CPU.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace hearsay {

struct CpuTuning {
  struct Bucket {
    double per_second;
    double burst;
  };

  // The bytes that each class may spend on work that could be left undone.
  Bucket rows{750 << 10, 375 << 10};
  // Differences come in a burst as each interval of events begins, which this must outlast.
  Bucket messages{512 << 10, 4 << 20};

  // The agent's lateness is judged over this long.
  Time lateness_window = 250 * kMillisecond;

  // However busy the machine, the agent may send this many frames a second for each core, up to a
  // limit. Fewer would add more to every wait than they saved in CPU.
  double frames_per_core = 1500;
  double most_assured_frames = 5000;
  // It sends more while the machine is less busy than this, and has a whole core idle.
  double busy_share = 0.75;
  // Nor does it while its own thread is busier than this.
  double own_share = 0.85;
  // As the machine or that thread goes from the first of these shares of its time to the second,
  // wake-ups of workers are held to so many a second, for each core and in all.
  double easy_share = 0.75;
  double strained_share = 0.95;
  double wake_ups_per_core = 2500;
  double most_wake_ups = 12'000;
  // A host that takes this share of a machine's time, and stalls the agent for this long at once,
  // is throttling it. The lower limit then holds for a while, since each new try costs a stall.
  double stolen_share = 0.02;
  Time throttling_stall = 20 * kMillisecond;
  double throttled_busy_share = 0.5;
  Time throttle_memory = 60 * kSecond;
  // A machine's handicap is 1 if this share of its time is stolen or late, and one more for each
  // doubling.
  double handicap_share = 0.08;
  // So it is if its typical link is this much slower than its best, as behind a busy tunnel.
  Time handicap_delay = 8 * kMillisecond;
  // A throttled machine with fewer cores idle than this has rounds, and half of its assured frames.
  double least_idle_cores = 0.45;
  // How long that and a handicap outlast their causes: at first, and if those keep coming back.
  Time shortest_hold = 250 * kMillisecond;
  Time longest_hold = 10 * kSecond;
  // With more cores idle than this, workers are woken promptly even while frames are rationed.
  double idle_cores_for_wake_ups = 2;
  // Frames beyond this many in a link's round trip take little off a wait. Where round trips are
  // long, packets also tend to be dear, and to queue in a tunnel or a hypervisor.
  double frames_per_round_trip = 6;
  // The part of the busy time that is assumed to grow with the number of frames.
  double frame_share = 0.6;
  // The least CPU time that one more frame is assumed to cost, at both ends together. It bounds
  // what an idle machine spends on a new load before it has measured that.
  Time cheapest_frame = 150 * kMicrosecond;
};

struct PaceTuning {
  // Slots are about the shortest times a power of two, so those of different machines nest.
  Time shortest_slot = 100 * kMicrosecond;
  Time longest_slot = 12800 * kMicrosecond;
  // Frames go at once up to this many a second, with a wake-up counting as half of one. Past that
  // the shortest slot adds little to a wait, and saves much.
  double most_at_once = 16'000;
  // The frames that may go at once beyond the steady rate.
  double burst = 96;
  // In slots at least this long, links are also read this share of a slot after sending, or after
  // `latest_read` if that is sooner.
  Time read_between_from = 400 * kMicrosecond;
  double read_after = 0.6;
  Time latest_read = 2 * kMillisecond;
  // How far workers may put off their own deadlines, so as to share timers, while slots are short
  // and long.
  Time finest_grain = 200 * kMicrosecond;
  Time coarsest_grain = 800 * kMicrosecond;
  // A worker whose own timer ends its sleep within half a slot, or this time, is not woken sooner.
  Time least_wake_slack = 50 * kMicrosecond;
  // For ordinary messages on a machine with hardly a core idle, that is two slots, up to this.
  Time most_wake_slack = 3200 * kMicrosecond;
  // Rounds follow slots that are at least this long. Workers then run this share of a slot before
  // the next, and links are read this share before that.
  Time rounds_from = kMillisecond;
  double worker_lead = 0.2;
  double read_lead = 0.2;
  // However few wake-ups the machine can afford, a worker may have one in this time. No deadline is
  // put off for over half of it.
  Time longest_round = 12800 * kMicrosecond;
  // While it must ration them, one whose own timer ends within so many rounds gets none.
  double rounds_left_asleep = 1;
  // So many busy workers may have all that they want.
  std::size_t few_workers = 16;
};

// The most machines for each number of dimensions. One more costs a hop, and saves links, whose
// number sets the length of a slot.
struct ShapeTuning {
  std::size_t largest_mesh = 16;
  std::size_t largest_square = 64;
  std::size_t largest_cube = 512;
  // The links of a new layout are made in the course of this time, before routes take them.
  Time reshaping = 10 * kSecond;
};

// The bytes that a link may have sent and its peer not read.
struct LinkTuning {
  std::size_t first_window = 64 << 10;
  std::size_t least_window = 2 << 10;
  std::size_t most_window = 8 << 20;
  // Whatever its window, it has no more than it has ever carried in good time, or this much.
  std::size_t first_capacity = 8 << 10;
  // The window shrinks once frames wait longer than this in the kernel and the network.
  // It is above a router's usual queue, so that the link still gets its share beside other TCP.
  Time queueing_target = 100 * kMillisecond;
  // What frames wait with no more than so many bytes in flight is not put down to the link's own
  // queue, up to this round trip.
  std::size_t unloaded_bytes = 16 << 10;
  Time longest_unloaded = 300 * kMillisecond;
  // A link is queueing once segments have waited for it this much longer than it takes to answer.
  Time standing_time = 30 * kMillisecond;
  // Round trips that exceed the best by less than this are no sign of a queue.
  Time harmless_delay = 10 * kMillisecond;
  // A link that has lately held a frame up for longer than this, as TCP does after a loss, may be
  // silent for up to `longest_stall` more before it is down.
  Time harmless_stall = 150 * kMillisecond;
  Time longest_stall = 3 * kSecond;
  // How long such a stall is remembered. No links outside the grid are dialled for as long after a
  // way was queueing.
  Time congestion_memory = 5 * kSecond;
};

struct RouteTuning {
  // Whether a segment takes whichever of its dimensions sends next, or the lowest.
  bool rotate = true;
  // A neighbour answers a segment within this time. A link is late soon after that.
  Time answer_within = 20 * kMillisecond;
  // A machine tells the fleet to shun its links that have owed an answer for this long, if there
  // are several. Steps aside get round one dead machine, but not round many.
  Time shun_after = 60 * kMillisecond;
  // How much of what a link has sent it keeps until the peer has read it, to send another way.
  std::size_t kept_bytes = 256 << 10;
  // What a segment may spend, up to 7, on copies and on steps round late links, which cost 1 each.
  // A late last link has more often lost its machine than its wire, so a step round it costs more.
  unsigned detours = 7;
  unsigned last_hop_detour = 3;
  // An agent that has just started has a backlog to work off, and relays only as a last resort.
  Time warm_up = 3 * kSecond;
  // A link with this round trip costs as much as four near ones, and so on by factors of four.
  Time far_round_trip = 8 * kMillisecond;
  // A machine with CPU to spare dials those to which it sends this many segments a second.
  double direct_segments = 20;
  // Any machine dials up to two to which it sends this many bytes a second. A relay carries about
  // 20 MB a second at the reference load.
  double heavy_bytes = 4 << 20;
};

struct TurnTuning {
  // A turn has up to four slices between two looks at its links. After 200 ms without one, an agent
  // takes itself to have been paused.
  Time shortest_slice = 12 * kMillisecond;
  Time longest_slice = 36 * kMillisecond;
};

struct NetworkTuning {
  TurnTuning turn;
  CpuTuning cpu;
  PaceTuning pace;
  ShapeTuning shape;
  LinkTuning links;
  RouteTuning routes;
};

}  // namespace hearsay
