#include "protocol/state/log_clients.hpp"

namespace hearsay {

void LogClients::open(DesksHeader& desks) {
  calls_ = &desks.log_calls;
  if (calls_->load() != 0) map_room();
}

// If the run folder is full, the next call tries again.
void LogClients::map_room() {
  const Result<std::byte*> memory = context_.host.map_log_room(LogRoom::kHeaderBytes);
  if (!memory) return context_.warn("no log can be opened: " + memory.error().message());
  areas_.room = {*memory, context_.tuning.logs.area_pages};
  rings_.open();
  desks_.open();
  post_terms();
  areas_.has_news = true;
}

// Again and again, since the setting may change, and any worker may write over them.
void LogClients::post_terms() {
  LogRoomHeader& header = areas_.room.header();
  header.quota_pages.store(context_.fleet.settings.log_quota / kPageBytes);
  header.area_pages.store(areas_.room.area_pages);
}

bool LogClients::poll() {
  const std::uint64_t calls = calls_ != nullptr ? calls_->load() : 0;
  if (std::exchange(calls_seen_, calls) == calls) return false;
  if (!has_room()) map_room();
  if (!has_room()) return false;
  rings_.review();
  desks_.take_asks();
  return true;
}

void LogClients::serve() {
  if (!has_room()) return;
  rings_.drain();
  desks_.pull();
}

void LogClients::tick() {
  if (!has_room()) return;
  post_terms();
  rings_.review();
  desks_.tick();
}

}  // namespace hearsay
