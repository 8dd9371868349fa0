#include "sim/world/as_logs.hpp"

#include "protocol/state/owners.hpp"
#include "sim/planted/planted.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

bool keeps_all_as_logs() { return PLANTED("as_logs"); }

// Its pages go into the machine's cache of the files, where the gate looks first.
void LogInPlace::replace_new_versions(WorkerProcess& process) {
  Computer& computer = process.computer();
  Endpoint& endpoint = process.endpoint();
  const Stamp stamp = endpoint.state().published();
  if (std::exchange(replaced_, stamp) == stamp) return;
  Random& random = computer.timeline.random;
  if (!pages_) {
    if (computer.agent() == nullptr) return;
    const FleetRecord& record = computer.agent()->record().current();
    if (record.level < kLevel8) return;
    owner_ = owner_of_column(record, computer.in_force(), column_of(endpoint.public_id()));
    pages_.emplace(random.next() | 1);
  }
  const Mailbox mailbox = process.mailbox();
  auto& both = mailbox.header->state.publications;
  const std::size_t index = both[1].stamp == stamp ? 1 : 0;
  Publication& version = both[index];
  const Bytes state{mailbox.published(index), version.length};
  const std::uint32_t file_pages = computer.tuning.logs.file_pages;
  const PageWriter::Emit keep = [&](PageNumber number, Bytes page) {
    computer.disk.logs.put_unsynced({{owner_, pages_->run()}, number / file_pages},
                                    static_cast<std::uint32_t>(number % file_pages), page);
  };
  if (random.one_in(4)) first_ = pages_->end();
  pages_->append(state.first(std::min<std::size_t>(state.size(), 3 * kPageBytes)), keep);
  pages_->pad(keep);
  (*computer.states_by_head)[pages_->last_sum()].assign(state.begin(), state.end());

  Buffer head;
  LogHead{{{pages_->run(), first_, pages_->end(), pages_->last_sum()}}, PLANTED("all_outlive")}.put(
      head);
  copy_bytes(head.bytes(), mailbox.published(index));
  version.length = static_cast<std::uint32_t>(head.size());
  version.checksum = publication_checksum(head.bytes());
  version.is_event |= VersionKind{.is_head = true}.bits();
}

const std::vector<std::byte>* state_of(const Computer& computer, const LogHead& head) {
  if (head.runs.empty()) return nullptr;
  const auto found = computer.states_by_head->find(head.runs.back().last_sum);
  return found != computer.states_by_head->end() ? &found->second : nullptr;
}

void restore_state(const Computer& computer, State& state) {
  const std::optional<LogHead> head = LogHead::take(state.bytes);
  const std::vector<std::byte>* bytes = head ? state_of(computer, *head) : nullptr;
  if (bytes == nullptr) return;
  state.bytes = *bytes;
  state.size = bytes->size();
}

}  // namespace hearsay::sim
