#include "client/log_access.hpp"

namespace hearsay {

Error error_of(LogTrouble trouble) {
  switch (trouble) {
    case LogTrouble::too_early:
      return {Errc::incompatible,
              "the fleet keeps no logs yet: upgrade every agent, and run `hearsay fleet finalize`"};
    case LogTrouble::no_memory:
      return {Errc::no_room,
              "this machine has no room for another open log: raise agent_memory or worker_memory, "
              "or make room in the run folder"};
    case LogTrouble::disk_full:
      return {Errc::no_room,
              "this machine's disk is full, or has under the 256 MiB that logs leave free: make "
              "room, or lower spill_quota"};
    case LogTrouble::disk_fails:
      return {Errc::no_room, "this machine's disk fails: its agent's log says how"};
    case LogTrouble::pages_lost:
      return {Errc::io,
              "no machine has some pages of this version of the log, so it was never saved or has "
              "been replaced: read the log again, or if it is this worker's own, open the worker "
              "again"};
    case LogTrouble::ring_spoilt:
      return {Errc::io,
              "the log's pages were overwritten before they reached the disk, so no later commit "
              "can be saved: open the worker again"};
    case LogTrouble::out_of_reach:
      return {Errc::out_of_reach,
              "the machines that keep the log's pages are out of reach, or have lost them"};
    case LogTrouble::none:
      break;
  }
  return {Errc::no_room, "the agent has yet to take what came before"};
}

}  // namespace hearsay
